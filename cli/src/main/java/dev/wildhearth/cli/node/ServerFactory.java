package dev.wildhearth.cli.node;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.cli.plugin.JarRuleSource;
import dev.wildhearth.gateway.websocket.WebSocketServer;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.tls.TlsContexts;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a real node's server, with its database, plug-ins, keys and player sockets. */
record ServerFactory(
        ClusterDirectory directory,
        ClusterSettings settings,
        NodeContext context,
        FileMonitor fileMonitor,
        ProcessReplacement replacement) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerFactory.class);

    /** Must be called on the node's event loop. */
    Server createServer() throws IOException, ExecutionException, InterruptedException {
        requireHeap();
        var directoryCheck = new DataDirectoryCheck(directory, context.nodeId(), settings.world());
        directoryCheck.requireOwnDirectory();
        directoryCheck.discardInitialState();
        var assembly = new ServerAssembly(context, settings.world());
        return switch (context.nodeId().role()) {
            case LOCK -> assembly.createLockServer(settings.lock(), settings.consensus());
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

    /** The retained records count twice, since the last snapshot may hold as many truncated ones. */
    private void requireHeap() {
        switch (context.nodeId().role()) {
            case COMMITLOG ->
                HeapBudget.requireFit(
                        "commitlog.retention_budget_bytes", settings.commitlog().retentionBudgetBytes(), 35);
            case CHUNKSTORE ->
                HeapBudget.requireFit(
                        "chunkstore.cache_bytes", settings.chunkstore().cacheBytes(), 70);
            case WORKER ->
                HeapBudget.requireFit("worker.cache_bytes", settings.worker().cacheBytes(), 70);
            case GATEWAY ->
                HeapBudget.requireFit(
                        "gateway.views.cache_bytes", settings.gateway().views().cacheBytes(), 70);
            case LOCK, ADMIN -> {}
        }
    }

    private Server createWorker(ServerAssembly assembly) throws IOException {
        RulePreloader.runActions();
        var plugins = PluginSnapshot.copyInstalledJars(
                directory, directory.getTemporaryDirectory(context.nodeId()).resolve("plugins"));
        var ruleSource = new JarRuleSource(
                context, new PluginStore(context, directory, plugins), replacement.getBlockingRuleIds(), replacement);
        LOGGER.info("loading plug-ins: jars={}", plugins.getJars());
        return assembly.createWorker(settings.worker(), ruleSource.loadInstalledRules(), ruleSource);
    }

    private Server createChunkStore(ServerAssembly assembly)
            throws IOException, ExecutionException, InterruptedException {
        // RocksDB's flush and compaction threads inherit the priority of the thread that opens it. Its own option sets
        // a nice value of 19, at which a busy machine would stall writes.
        var rows = new FutureTask<>(() -> new RocksRowStore(
                directory.getDataDirectory(context.nodeId()),
                settings.world().partitionCount(),
                settings.chunkstore().databaseMemoryBytes()));
        BackgroundThreads.startThread("store-open", rows);
        return assembly.createChunkStore(settings.chunkstore(), rows.get());
    }

    private Server createGateway(ServerAssembly assembly) throws IOException {
        TokenVerifier verifier = new TokenVerifierFactory(directory, fileMonitor)
                .createVerifier(settings.tokens(), settings.world().instanceId());
        var gateway = assembly.createGateway(settings.gateway(), verifier);
        var tlsContexts = TlsContexts.createForPlayers(directory, context.nodeId(), fileMonitor);
        Supplier<SslContext> sslContexts = tlsContexts.createPlayerContexts();
        InetSocketAddress address =
                directory.loadConfig().getNode(context.nodeId()).resolvePlayerBindAddress();
        return new ListeningGateway(
                context.loop(),
                gateway,
                address,
                () -> WebSocketServer.start(
                        address, sslContexts, context.loop(), settings.gateway(), gateway::acceptPlayer));
    }
}
