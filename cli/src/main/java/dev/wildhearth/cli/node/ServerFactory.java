package dev.wildhearth.cli.node;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.cli.plugin.PluginLoader;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.gateway.websocket.WebSocketServer;
import dev.wildhearth.protocol.auth.JwtVerifier;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.tls.TlsContexts;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** Creates a real node's server, with its database, plug-ins, keys and player sockets. */
record ServerFactory(ClusterDirectory directory, ClusterSettings settings, NodeContext context) {
    /** Stops only once the gateway's last frames have left its socket threads. */
    private record ListeningGateway(Gateway gateway, WebSocketServer sockets, BlockingExecutor executor)
            implements Server {
        @Override
        public State getState() {
            return gateway.getState();
        }

        @Override
        public void stop(Runnable onStopped) {
            gateway.stop(() -> executor.submit(Executors.callable((Runnable) sockets::close), _ -> onStopped.run()));
        }
    }

    /** Must be called on the node's event loop. */
    Server createServer() throws IOException, ExecutionException, InterruptedException {
        var assembly = new ServerAssembly(context, settings.world());
        return switch (context.nodeId().role()) {
            case LOCK -> assembly.createLockServer(settings.lock(), settings.consensus());
            case COMMITLOG -> assembly.createCommitLog(settings.commitlog(), settings.consensus());
            case CHUNKSTORE -> createChunkStore(assembly);
            case WORKER -> createWorker(assembly);
            case GATEWAY -> createGateway(assembly);
            case ADMIN -> throw new IllegalArgumentException("role has no server: id=" + context.nodeId());
        };
    }

    private Server createWorker(ServerAssembly assembly) throws IOException {
        RulePreloader.runActions();
        return assembly.createWorker(settings.worker(), new RuleRegistry(loadPlugins()));
    }

    private Server createChunkStore(ServerAssembly assembly)
            throws IOException, ExecutionException, InterruptedException {
        // RocksDB's flush and compaction threads inherit the priority of the thread that opens it. Its own option sets
        // a nice value of 19, at which a busy machine would stall writes.
        var rows = new FutureTask<>(() -> new RocksRowStore(
                directory.getDataDirectory(context.nodeId()),
                settings.chunkstore().databaseMemoryBytes()));
        BackgroundThreads.startThread("store-open", rows);
        return assembly.createChunkStore(settings.chunkstore(), rows.get());
    }

    private Server createGateway(ServerAssembly assembly) throws IOException {
        var keySetFiles = new HashMap<String, Path>();
        settings.tokens()
                .issuers()
                .forEach((issuer, file) ->
                        keySetFiles.put(issuer, directory.root().resolve(file)));
        keySetFiles.put(TokenIssuer.ISSUER, directory.getTokenPublicKeysFile());
        var gateway = assembly.createGateway(
                settings.gateway(), new JwtVerifier(settings.world().instanceId(), keySetFiles));
        var tlsContexts = new TlsContexts(
                directory.getPlayerCredentialFile(context.nodeId()), directory.getTrustedCertificatesFile());
        WebSocketServer sockets = WebSocketServer.start(
                directory.loadConfig().getNode(context.nodeId()).resolvePlayerBindAddress(),
                tlsContexts.createServerContexts(ClientAuth.NONE),
                context.loop(),
                settings.gateway(),
                gateway::acceptPlayer);
        return new ListeningGateway(gateway, sockets, context.loop().createBlockingExecutor("shutdown", 1));
    }

    private Iterable<GamePlugin> loadPlugins() throws IOException {
        var jars = new ArrayList<URL>();
        for (Path jar : directory.listPluginJars()) {
            jars.add(jar.toUri().toURL());
        }
        return PluginLoader.loadPlugins(jars);
    }
}
