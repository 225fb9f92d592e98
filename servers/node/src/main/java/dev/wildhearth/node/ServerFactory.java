package dev.wildhearth.node;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.gateway.websocket.SocketLimits;
import dev.wildhearth.gateway.websocket.WebSocketServer;
import dev.wildhearth.launcher.plugin.InitialDeployment;
import dev.wildhearth.launcher.plugin.PluginReplica;
import dev.wildhearth.node.plugin.JarRuleSource;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.os.LiveHeapMonitor;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.world.Terrain;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.function.Supplier;

/** Creates a real node's server, with its database, plug-ins, keys and player sockets. */
record ServerFactory(
        ClusterDirectory directory,
        ClusterConfig config,
        ClusterSettings settings,
        NodeContext context,
        FileMonitor fileMonitor,
        ProcessReplacement replacement) {
    /** Must be called on the node's event loop. */
    Server createServer() throws IOException {
        new HeapCheck(config, context.nodeId()).requireFitInProcess(settings);
        if (Set.of(Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY)
                .contains(context.nodeId().role())) {
            Terrain.loadCompressionLibrary();
        }
        var directoryCheck = new DataDirectoryCheck(directory, context.nodeId(), settings.world());
        directoryCheck.requireOwnDirectory();
        directoryCheck.discardInitialState();
        var assembly = new ServerAssembly(context, settings.world());
        return switch (context.nodeId().role()) {
            case LOCK -> createLockServer(assembly);
            case COMMITLOG -> assembly.createCommitLog(settings.commitlog(), settings.consensus());
            case CHUNKSTORE -> {
                Server store = createChunkStore(assembly);
                directoryCheck.markStoreDirectory();
                yield store;
            }
            case WORKER -> createWorker(assembly);
            case GATEWAY -> createGateway(assembly);
            case ADMIN -> throw new IllegalArgumentException("role has no server: id=" + context.nodeId());
        };
    }

    private Server createLockServer(ServerAssembly assembly) {
        var server = assembly.createLockServer(settings.lock(), settings.consensus());
        new InitialDeployment(directory).findVersion(context.nodeId()).ifPresent(server::setInitialPlugins);
        new PluginReplica(context, directory, server::getRollout, server::hasWorkerSession).startReplication();
        return server;
    }

    private Server createWorker(ServerAssembly assembly) throws IOException {
        RulePreloader.runActions();
        var ruleSource = new JarRuleSource(context, directory, replacement.getBlockingRuleIds(), replacement);
        return assembly.createWorker(settings.worker(), settings.lock(), ruleSource.getInitialRules(), ruleSource);
    }

    private Server createChunkStore(ServerAssembly assembly) throws IOException {
        var rows = new RocksRowStore(
                directory.getDataDirectory(context.nodeId()),
                settings.world().partitionCount(),
                settings.chunkstore().databaseMemoryBytes());
        // RocksDB's own option sets a nice value of 19, at which a busy machine would stall writes.
        BackgroundThreads.lowerNativePriority("rocksdb:", BackgroundThreads.NICE_VALUE);
        return assembly.createChunkStore(settings.chunkstore(), rows);
    }

    private Server createGateway(ServerAssembly assembly) throws IOException {
        TokenVerifier verifier = new TokenVerifierFactory(directory, fileMonitor)
                .createVerifier(settings.tokens(), settings.world().instanceId());
        SocketLimits limits = OpenFileLimit.readLimit()
                .computeSocketLimits(
                        settings.gateway().maxConnections(),
                        directory.loadConfig().getAllNodes().size());
        var gateway = assembly.createGateway(settings.gateway().withMaxConnections(limits.maxConnections()), verifier);
        long heapBytes = Runtime.getRuntime().maxMemory();
        LiveHeapMonitor.startMonitor(
                liveBytes -> context.loop().execute(() -> gateway.recordLiveHeap(liveBytes, heapBytes)));
        var tlsContexts = TlsContexts.createForPlayers(directory, context.nodeId(), fileMonitor);
        Supplier<SslContext> sslContexts = tlsContexts.createPlayerContexts();
        InetSocketAddress address = config.getNode(context.nodeId()).resolvePlayerBindAddress();
        return new ListeningGateway(
                context.loop(),
                gateway,
                address,
                () -> WebSocketServer.start(
                        address,
                        sslContexts,
                        context.loop(),
                        settings.gateway(),
                        limits,
                        gateway.getHandshakeLimit(),
                        gateway::acceptPlayer));
    }
}
