package dev.wildhearth.cli.node;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.chunkstore.ChunkStoreServer;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.cluster.lock.LockClient;
import dev.wildhearth.cluster.log.CommitStreamClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.log.RecordFeedClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.cluster.store.StoreViewClient;
import dev.wildhearth.commitlog.CommitLogServer;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.gateway.websocket.WebSocketServer;
import dev.wildhearth.lock.LockServer;
import dev.wildhearth.protocol.auth.JwtVerifier;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.worker.Worker;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.WorldSettings;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.ServiceLoader;
import java.util.concurrent.Executors;

/** Connects each role's server to its clients of the other roles. */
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
    Server createServer() throws IOException {
        WorldSettings world = settings.world();
        var replicas = new RaftReplicaFactory(context, settings.consensus());
        return switch (context.nodeId().role()) {
            case LOCK -> new LockServer(context, world, settings.lock(), replicas);
            case COMMITLOG ->
                new CommitLogServer(context, world, settings.commitlog(), replicas, new PlacementClient(context));
            case CHUNKSTORE -> createChunkStore();
            case WORKER -> createWorker();
            case GATEWAY -> createGateway();
            case ADMIN -> throw new IllegalArgumentException("role has no server: id=" + context.nodeId());
        };
    }

    private Server createChunkStore() throws IOException {
        var rows = new RocksRowStore(
                directory.getDataDirectory(context.nodeId()),
                settings.chunkstore().databaseMemoryBytes());
        return new ChunkStoreServer(
                context,
                settings.world(),
                settings.chunkstore(),
                rows,
                new PartitionViewClient(context),
                listener -> new RecordFeedClient(context, listener));
    }

    private Server createWorker() throws IOException {
        var stores = new StoreReadClient(context, settings.world(), new PartitionViewClient(context));
        var clients = new WorkerClients(
                listener -> new LockClient(context, listener),
                listener -> new CommitStreamClient(context, listener),
                stores,
                stores,
                new PlacementClient(context));
        return new Worker(context, settings.worker(), settings.world(), new RuleRegistry(loadPlugins()), clients);
    }

    private Server createGateway() throws IOException {
        var keySetFiles = new HashMap<String, Path>();
        settings.tokens()
                .issuers()
                .forEach((issuer, file) ->
                        keySetFiles.put(issuer, directory.root().resolve(file)));
        keySetFiles.put(TokenIssuer.ISSUER, directory.getTokenPublicKeysFile());
        var gateway = new Gateway(
                context,
                settings.gateway(),
                settings.world(),
                new PlacementClient(context),
                listener -> new StoreViewClient(context, settings.world(), new PartitionViewClient(context), listener),
                new JwtVerifier(settings.world().instanceId(), keySetFiles));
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
        return ServiceLoader.load(
                GamePlugin.class, new URLClassLoader(jars.toArray(URL[]::new), GamePlugin.class.getClassLoader()));
    }
}
