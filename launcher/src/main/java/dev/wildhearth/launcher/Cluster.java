package dev.wildhearth.launcher;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.config.ReloadingValue;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.world.WorldSettings;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Controls the nodes of a cluster directory on this machine, and observes all of them. Thread-safe and blocking. */
public final class Cluster implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Cluster.class);
    private static final int LOG_STATUS_TIMEOUT_SECONDS = 10;

    private final ClusterDirectory directory;
    private final boolean isTemporary;
    private final NodeProcesses processes;
    private final Map<String, Boolean> isLocalByAddress = new ConcurrentHashMap<>();
    private @Nullable Supplier<ClusterConfig> configFile;
    private @Nullable Supplier<OperationsClient> operationsClients;
    private @Nullable NodeRuntime adminRuntime;
    private @Nullable FaultController faults;

    /** Used only on the administrator's event loop. */
    private @Nullable LogAdminClient logClient;

    /** Opens a cluster whose nodes outlive this process. */
    public Cluster(ClusterDirectory directory) {
        this(directory, false);
    }

    private Cluster(ClusterDirectory directory, boolean isTemporary) {
        this.directory = directory;
        this.isTemporary = isTemporary;
        processes = new NodeProcesses(directory);
    }

    /** Opens a cluster whose nodes are killed by {@link #close}, and stop by themselves if this process dies. */
    public static Cluster openTemporary(ClusterDirectory directory) {
        return new Cluster(directory, true);
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Returns the current version of the cluster file. */
    public synchronized ClusterConfig getConfig() {
        if (configFile == null) {
            configFile = new ReloadingValue<>(List.of(directory.getConfigFile()), directory::loadConfig);
        }
        return configFile.get();
    }

    public WorldSettings getWorldSettings() {
        return WorldSection.readSettings(directory, getConfig());
    }

    public TokenIssuer createTokenIssuer() {
        return new TokenIssuer(
                new ClusterKeys(directory).loadTokenKeys(), getWorldSettings().instanceId());
    }

    /** Returns the listed nodes whose key is in the directory and whose address belongs to this machine. */
    public List<NodeId> getLocalNodes() {
        ClusterConfig config = getConfig();
        return config.getAllNodes().stream()
                .filter(nodeId -> isLocal(config.getNode(nodeId)))
                .toList();
    }

    /** Returns the nodes that have a process on this machine. It works even if the cluster file is invalid. */
    public List<NodeId> findRunningNodes() {
        return processes.findRunningNodes();
    }

    public OptionalLong findPid(NodeId nodeId) {
        return processes.findPid(nodeId);
    }

    /** Starts those of {@code nodeIds} that have no process, without waiting for them. */
    public void startNodes(Collection<NodeId> nodeIds) {
        for (NodeId nodeId : nodeIds) {
            if (findPid(nodeId).isEmpty()) {
                processes.startNode(nodeId, prepareNode(nodeId), isTemporary);
            }
        }
    }

    /** Prepares the directories of a stopped node, and returns the command that runs it. */
    public List<String> prepareNode(NodeId nodeId) {
        ClusterConfig config = getConfig();
        var machineNodes = new TreeSet<>(getLocalNodes());
        machineNodes.addAll(config.getNode(nodeId).host().getNodeIds());
        Path temporaryDirectory = directory.getTemporaryDirectory(nodeId);
        try (var _ = directory.lockDataDirectory(nodeId)) {
            DurableFiles.deleteRecursively(temporaryDirectory);
            DurableFiles.createDirectories(temporaryDirectory);
        }
        JvmSettings settings = config.getSettings(JvmSettings.SECTION, JvmSettings.DEFAULTS);
        return new NodeCommandLine(directory, settings, machineNodes).createCommand(nodeId);
    }

    /** Returns when all {@code nodeIds} serve, and fails at once if one of this machine has no process. */
    public void waitUntilServing(Collection<NodeId> nodeIds, Duration timeout) {
        var remainingNodes = new TreeSet<>(nodeIds);
        Polling.waitUntil(
                () -> {
                    for (NodeStatus status : fetchStatuses(remainingNodes)) {
                        if (status.state() == NodeStatus.State.DOWN) {
                            throw new ClusterException("node is down: id=%s log=%s%n%s"
                                    .formatted(
                                            status.id(),
                                            directory.getLogFile(status.id()),
                                            processes.readOutput(status.id())));
                        }
                        if (status.state().isSettled()) {
                            remainingNodes.remove(status.id());
                        }
                    }
                    return remainingNodes.isEmpty();
                },
                timeout,
                () -> "nodes are not serving: ids=%s log=%s"
                        .formatted(remainingNodes, directory.getLogFile(remainingNodes.first())));
    }

    /** Sends SIGTERM and waits, role by role, so that each node can hand over to the services that it uses. */
    public void stopNodes(Collection<NodeId> nodeIds) {
        for (Set<Role> roles : List.of(
                Set.of(Role.GATEWAY),
                Set.of(Role.WORKER),
                Set.of(Role.CHUNKSTORE),
                Set.of(Role.COMMITLOG, Role.LOCK))) {
            processes.stopNodes(nodeIds.stream()
                    .filter(nodeId -> roles.contains(nodeId.role()))
                    .toList());
        }
    }

    /** Sends SIGKILL and waits. */
    public void killNodes(Collection<NodeId> nodeIds) {
        processes.killNodes(nodeIds);
    }

    public void pauseNodes(Collection<NodeId> nodeIds) {
        processes.sendSignal(nodeIds, "STOP");
    }

    public void resumeNodes(Collection<NodeId> nodeIds) {
        processes.sendSignal(nodeIds, "CONT");
    }

    public NodeStatus fetchStatus(NodeId nodeId) {
        return fetchStatuses(List.of(nodeId)).getFirst();
    }

    /** Queries the nodes concurrently, and returns their statuses in the order of {@code nodeIds}. */
    public List<NodeStatus> fetchStatuses(Collection<NodeId> nodeIds) {
        var requests = nodeIds.stream()
                .map(getConfig()::getNode)
                .map(this::requestStatus)
                .toList();
        return requests.stream().map(CompletableFuture::join).toList();
    }

    /** Returns empty if the node is down, unreachable or no longer listed. */
    public Optional<MetricSamples> scrapeMetrics(NodeId nodeId) {
        return getConfig()
                .findNode(nodeId)
                .filter(node -> !isDown(node))
                .flatMap(node -> getOperationsClient().scrapeMetrics(node).join());
    }

    /** Returns empty if no commit log leader answers in time. */
    public Optional<LogStatus> fetchLogStatus() {
        var status = new CompletableFuture<Optional<LogStatus>>();
        NodeContext context = getAdminContext();
        context.loop().execute(() -> {
            if (logClient == null) {
                logClient = new LogAdminClient(context);
            }
            logClient.fetchStatus(result -> status.complete(Optional.of(result)));
        });
        return status.completeOnTimeout(Optional.empty(), LOG_STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Returns a context with the administrator's credential. Its objects must be used on its event loop. */
    public NodeContext getAdminContext() {
        return getAdminRuntime().getContext();
    }

    public synchronized NodeRuntime getAdminRuntime() {
        if (adminRuntime == null) {
            adminRuntime = new NodeRuntime(directory, NodeRuntime.ADMIN_ID, failure -> {
                LOGGER.error("the administration client failed", failure);
                Thread.ofPlatform().start(() -> Runtime.getRuntime().exit(1));
            });
        }
        return adminRuntime;
    }

    public synchronized FaultController getFaults() {
        if (faults == null) {
            faults = new FaultController(getAdminContext());
        }
        return faults;
    }

    @Override
    public synchronized void close() {
        if (isTemporary) {
            killNodes(findRunningNodes());
        }
        if (operationsClients != null) {
            operationsClients.get().close();
        }
        if (adminRuntime != null) {
            adminRuntime.close();
        }
    }

    private CompletableFuture<NodeStatus> requestStatus(NodeConfig node) {
        if (isDown(node)) {
            return CompletableFuture.completedFuture(
                    new NodeStatus(node.id(), OptionalLong.empty(), NodeStatus.State.DOWN, false));
        }
        var unreachable = new NodeStatus(node.id(), findPid(node.id()), NodeStatus.State.UNREACHABLE, false);
        return getOperationsClient().fetchStatus(node).thenApply(status -> status.orElse(unreachable));
    }

    private synchronized OperationsClient getOperationsClient() {
        if (operationsClients == null) {
            // An exported directory holds only the credentials of its own nodes.
            Path credentialFile = Stream.concat(
                            Stream.of(
                                    directory.getMonitorCredentialFile(),
                                    directory.getCredentialFile(NodeRuntime.ADMIN_ID)),
                            getConfig().getAllNodes().stream().map(directory::getCredentialFile))
                    .filter(Files::exists)
                    .findFirst()
                    .orElse(directory.getMonitorCredentialFile());
            var tlsContexts = new TlsContexts(credentialFile, directory.getTrustedCertificatesFile());
            operationsClients = new ReloadingValue<>(
                    List.of(credentialFile, tlsContexts.trustedCertificatesFile()),
                    () -> new OperationsClient(tlsContexts));
        }
        return operationsClients.get();
    }

    private boolean isDown(NodeConfig node) {
        return findPid(node.id()).isEmpty() && isLocal(node);
    }

    private boolean isLocal(NodeConfig node) {
        boolean runsFromExport = Files.exists(directory.getExportMarkerFile(node.host()))
                && !Files.exists(directory.getLockFile(node.id()));
        return !runsFromExport
                && Files.exists(directory.getCredentialFile(node.id()))
                && isLocalByAddress.computeIfAbsent(node.host().address(), Cluster::isLocalAddress);
    }

    private static boolean isLocalAddress(String host) {
        try {
            InetAddress address = InetAddress.getAllByName(host)[0];
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (IOException _) {
            return false;
        }
    }
}
