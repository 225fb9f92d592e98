package dev.wildhearth.launcher;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ReloadingValue;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.world.WorldSettings;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Controls the nodes of a cluster directory on this machine, and observes all of them. Thread-safe and blocking. */
public final class Cluster implements Closeable {

    private static final Duration LOG_STATUS_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final boolean isTemporary;
    private final NodeProcesses processes;
    private final SystemdUnits units;
    private final NodeLocator locator;
    private final NodeObserver observer;
    private final AdminConnection admin;
    private @Nullable Supplier<ClusterConfig> configFile;

    /** Opens a cluster whose nodes outlive this process. */
    public Cluster(ClusterDirectory directory) {
        this(directory, false);
    }

    private Cluster(ClusterDirectory directory, boolean isTemporary) {
        this.directory = directory;
        this.isTemporary = isTemporary;
        processes = new NodeProcesses(directory);
        units = new SystemdUnits(directory);
        locator = new NodeLocator(directory);
        observer = new NodeObserver(directory, this::getConfig, processes, locator);
        admin = new AdminConnection(directory);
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
                .filter(nodeId -> locator.isLocal(config.getNode(nodeId)))
                .toList();
    }

    /** Returns the nodes that have a process on this machine. It works even if the cluster file is invalid. */
    public List<NodeId> findRunningNodes() {
        return processes.findRunningNodes();
    }

    /** Returns the nodes that have a process on this machine, or that systemd may start at any time. */
    public List<NodeId> findRunningOrSupervisedNodes() {
        return Stream.concat(
                        findRunningNodes().stream(),
                        directory.findStartedNodes().stream().filter(units::isSupervised))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns empty for a node that is stopped, or whose process this one cannot signal. */
    public OptionalLong findPid(NodeId nodeId) {
        return processes.findPid(nodeId);
    }

    /** Starts those of {@code nodeIds} that have no process, without waiting for them. */
    public void startNodes(Collection<NodeId> nodeIds) {
        List<NodeId> stoppedNodes = processes.findStoppedNodes(nodeIds);
        units.controlUnits("start", stoppedNodes);
        for (NodeId nodeId : stoppedNodes) {
            if (!units.isSupervised(nodeId)) {
                processes.startNode(nodeId, prepareNode(nodeId), isTemporary);
            }
        }
    }

    /** Returns when each process that {@link #startNodes} has spawned has exited, or can be found by other commands. */
    public void waitUntilStarted(Collection<NodeId> nodeIds, Duration timeout) {
        Polling.waitUntil(
                () -> nodeIds.stream().noneMatch(processes::isStarting),
                timeout,
                () -> "nodes have not locked their data directories: ids="
                        + nodeIds.stream().filter(processes::isStarting).toList());
    }

    /** Prepares the directories of a stopped node, and returns the command that runs it. */
    public List<String> prepareNode(NodeId nodeId) {
        var commandLine = NodeCommandLine.createForNode(directory, getConfig(), locator, nodeId);
        Path temporaryDirectory = directory.getTemporaryDirectory(nodeId);
        try (var _ = directory.lockDataDirectory(nodeId)) {
            DurableFiles.deleteRecursively(temporaryDirectory);
            DurableFiles.createDirectories(temporaryDirectory);
            // Created later, this file could belong to another user, or find the disk full.
            ProcessLock.tryAcquire(directory.getRestartLockFile(nodeId)).ifPresent(ProcessLock::close);
        }
        return commandLine.createCommand(nodeId);
    }

    /** Returns when all {@code nodeIds} serve, and fails at once if one of this machine has no process. */
    public void waitUntilServing(Collection<NodeId> nodeIds, Duration timeout) {
        waitUntilServing(nodeIds, timeout, () -> {});
    }

    /** Runs {@code onWaiting} after each poll that finds a node which does not serve. */
    public void waitUntilServing(Collection<NodeId> nodeIds, Duration timeout, Runnable onWaiting) {
        var remainingNodes = new TreeSet<>(nodeIds);
        var latestStatuses = new HashMap<NodeId, NodeStatus>();
        Polling.waitUntil(
                () -> {
                    for (NodeStatus status : fetchStatuses(remainingNodes)) {
                        latestStatuses.put(status.id(), status);
                        boolean isDown = status.state() == NodeStatus.State.DOWN
                                || (!status.hasAnswered() && processes.hasExited(status.id()));
                        if (isDown && !units.isSupervised(status.id())) {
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
                    if (!remainingNodes.isEmpty()) {
                        onWaiting.run();
                    }
                    return remainingNodes.isEmpty();
                },
                timeout,
                () -> "nodes are not serving: ids=%s log=%s%n%s"
                        .formatted(
                                remainingNodes,
                                directory.getLogFile(remainingNodes.first()),
                                requireNonNull(latestStatuses.get(remainingNodes.first()))
                                        .describeState()));
    }

    /** Sends SIGTERM and waits, role by role, so that each node can hand over to the services that it uses. */
    public void stopNodes(Collection<NodeId> nodeIds) {
        processes.requireStoppable(nodeIds);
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
        return observer.fetchStatuses(nodeIds);
    }

    /** Returns empty if the node is down, unreachable or no longer listed. */
    public Optional<MetricSamples> scrapeMetrics(NodeId nodeId) {
        return observer.scrapeMetrics(nodeId);
    }

    /** Reads the metrics of the commit log's {@code leaderId}, which need no administrator's credential and name no store. */
    Optional<Double> fetchUnderReplicatedCount(NodeId leaderId) {
        return scrapeMetrics(leaderId).map(samples -> samples.getSum("wildhearth_log_under_replicated_partitions"));
    }

    /** Returns empty if no commit log leader answers in time. */
    public Optional<LogStatus> fetchLogStatus() {
        return admin.fetchLogStatus(LOG_STATUS_TIMEOUT);
    }

    /** Returns the latest state of the lock service that the commit log has stored, if its leader answers. */
    public Optional<LockWitness> fetchLockWitness() {
        return admin.fetchLockWitness(LOG_STATUS_TIMEOUT);
    }

    /** Asks all nodes and, if the directory has the administrator's credential, the commit log's leader. */
    public ClusterHealth fetchHealth(Duration logTimeout) {
        return fetchHealth(logTimeout, _ -> true);
    }

    /** Like {@link #fetchHealth}, but asks the log only about stores of a release that does not report its copies. */
    ClusterHealth fetchHealthForTurn() {
        return fetchHealth(
                LOG_STATUS_TIMEOUT,
                status -> status.id().role() == Role.CHUNKSTORE
                        && status.hasAnswered()
                        && status.reachability().isEmpty());
    }

    /** Returns whether the directory has the administrator's credential. A host's exported directory does not. */
    public boolean hasAdminCredential() {
        return admin.hasCredential();
    }

    private ClusterHealth fetchHealth(Duration logTimeout, Predicate<NodeStatus> needsLog) {
        ClusterConfig config = getConfig();
        List<NodeStatus> statuses = fetchStatuses(config.getAllNodes());
        boolean canAskLog = statuses.stream().anyMatch(needsLog)
                && statuses.stream().anyMatch(status -> status.id().role() == Role.COMMITLOG && status.leader())
                && admin.hasCredential()
                && !new ClusterVersions(statuses).isOwnReleaseRefused();
        return new ClusterHealth(config, statuses, canAskLog ? admin.fetchLogStatus(logTimeout) : Optional.empty());
    }

    /** Returns a context with the administrator's credential. Its objects must be used on its event loop. */
    public NodeContext getAdminContext() {
        return getAdminRuntime().getContext();
    }

    public NodeRuntime getAdminRuntime() {
        return admin.getRuntime();
    }

    public FaultController getFaults() {
        return admin.getFaults();
    }

    @Override
    public void close() {
        if (isTemporary) {
            killNodes(findRunningNodes());
        }
        observer.close();
        admin.close();
    }
}
