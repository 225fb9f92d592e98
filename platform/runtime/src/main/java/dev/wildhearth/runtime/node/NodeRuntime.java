package dev.wildhearth.runtime.node;

import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.runtime.fault.FaultInjector;
import dev.wildhearth.runtime.fault.NetworkPartition;
import dev.wildhearth.runtime.fault.TestingSettings;
import dev.wildhearth.runtime.operations.OperationsServer;
import dev.wildhearth.runtime.operations.PrometheusMetrics;
import dev.wildhearth.runtime.operations.StatusReporter;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.runtime.transport.NettyEventLoop;
import dev.wildhearth.runtime.transport.NettyNetwork;
import dev.wildhearth.runtime.transport.TrafficGate;
import dev.wildhearth.runtime.upgrade.VersionService;
import java.io.Closeable;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles the real clock, network, disk and metrics of a node or of an administration tool. */
public final class NodeRuntime implements Closeable {
    public static final NodeId ADMIN_ID = new NodeId(Role.ADMIN, 0);

    private static final Duration FILE_POLL_PERIOD = Duration.ofMillis(500);

    private final ClusterDirectory directory;
    private final FileMonitor fileMonitor = new FileMonitor();
    private final FileTopology topology;
    private final TlsContexts tlsContexts;
    private final PrometheusMetrics metrics = new PrometheusMetrics();
    private final Consumer<Throwable> failureHandler;
    private final NettyEventLoop loop;
    private final NettyNetwork network;
    private final NodeContext context;
    private @Nullable NettyEventLoop operationsLoop;

    /** Creates a tool's runtime, which accepts every cluster file that parses and stores no cluster version. */
    public NodeRuntime(ClusterDirectory directory, NodeId nodeId, Consumer<Throwable> failureHandler) {
        this(directory, nodeId, ClusterVersion.createForTool(Release.CURRENT), Duration.ZERO, _ -> {}, failureHandler);
    }

    /**
     * Creates a context that can connect but does not listen yet. A server's caller must hold its data directory.
     *
     * @param readInterval how long a busy event loop may defer its input, to wake up less often
     * @param configValidator throws for a version of the cluster file that the node must not use
     * @param failureHandler receives an exception that escapes a callback; no callback runs afterwards
     */
    public NodeRuntime(
            ClusterDirectory directory,
            NodeId nodeId,
            Duration readInterval,
            Consumer<ClusterConfig> configValidator,
            Consumer<Throwable> failureHandler) {
        this(
                directory,
                nodeId,
                ClusterVersion.loadFromDisk(Release.CURRENT, new FileDisk(directory.getDataDirectory(nodeId))),
                readInterval,
                configValidator,
                failureHandler);
    }

    NodeRuntime(
            ClusterDirectory directory,
            NodeId nodeId,
            ClusterVersion clusterVersion,
            Duration readInterval,
            Consumer<ClusterConfig> configValidator,
            Consumer<Throwable> failureHandler) {
        this.directory = directory;
        this.failureHandler = failureHandler;
        topology = new FileTopology(directory, fileMonitor, configValidator);
        tlsContexts = new TlsContexts(
                directory.getCredentialFile(nodeId),
                Optional.empty(),
                directory.getTrustedCertificatesFile(),
                fileMonitor);
        TestingSettings testing = nodeId.role() == Role.ADMIN
                ? TestingSettings.DEFAULTS
                : topology.getConfig().getSettings(TestingSettings.SECTION, TestingSettings.DEFAULTS);
        var disk = new FileDisk(directory.getDataDirectory(nodeId), metrics.getDiskWriteCounter());
        loop = new NettyEventLoop(nodeId.toString(), readInterval, failureHandler);
        NetworkPartition partition = testing.interceptsTraffic()
                ? new NetworkPartition(
                        loop, peer -> testing.computeLinkDelay(topology.findNode(nodeId), topology.findNode(peer)))
                : null;
        network = new NettyNetwork(
                loop,
                topology.getConfig().getWorldInstanceId(),
                clusterVersion,
                tlsContexts,
                topology::findNode,
                metrics,
                partition == null ? _ -> TrafficGate.OPEN : partition);
        var random = new SplittableRandom(new SecureRandom().nextLong());
        var realContext = new NodeContext(nodeId, loop, network, topology, disk, random, metrics);
        context = partition != null && testing.faultInjection()
                ? FaultInjector.decorateContext(realContext, partition)
                : realContext;
        loop.execute(() -> VersionGate.setThreadPolicy(clusterVersion));
        loop.execute(() -> pollFiles(loop.createBlockingExecutor("config", 1)));
    }

    public FileMonitor getFileMonitor() {
        return fileMonitor;
    }

    public NodeContext getContext() {
        return context;
    }

    /** Runs {@code task} on the event loop. Its exception fails the result instead of the node. */
    public <T> CompletableFuture<T> submitTask(Callable<T> task) {
        var result = new CompletableFuture<T>();
        loop.execute(() -> {
            try {
                result.complete(task.call());
            } catch (Exception | LinkageError e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Opens the node's port and its operations port, which reports the state of {@code server}. */
    public void bindPorts(Server server) {
        NodeConfig node = topology.getConfig().getNode(context.nodeId());
        loop.execute(() -> VersionService.startListening(network));
        network.bindPort(node.resolveBindAddress(node.getPort()));
        operationsLoop = new NettyEventLoop("operations", failureHandler);
        var reporter = new StatusReporter(context, server, fileMonitor, directory.getRestartLockFile(node.id()));
        loop.execute(() -> reporter.startPublishingMetrics(loop));
        new OperationsServer(metrics, () -> reporter.fetchReport(loop))
                .bindPort(operationsLoop, node.resolveBindAddress(node.getOperationsPort()), tlsContexts);
    }

    @Override
    public void close() {
        if (operationsLoop != null) {
            operationsLoop.close();
        }
        loop.close();
    }

    private void pollFiles(BlockingExecutor executor) {
        loop.schedule(
                FILE_POLL_PERIOD,
                () -> executor.submit(Executors.callable(fileMonitor::pollFiles), _ -> {
                    topology.adoptLoadedVersion();
                    pollFiles(executor);
                }));
    }
}
