package dev.wildhearth.bench.fault;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.cluster.Installation;
import dev.wildhearth.bench.cluster.NodeRestarter;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.cluster.ServerMonitor;
import dev.wildhearth.bench.layout.Seeds;
import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.RunStart;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.runtime.fault.TestingSettings;
import dev.wildhearth.runtime.operations.VersionStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Injects faults at their times, reverts them and times the repair of lost data. */
public final class FaultRunner implements TargetSelector.ClusterView {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final ServerMonitor monitor;
    private final RunLog log;
    private final double runSeconds;
    private final TargetSelector selector;
    private final FaultTimeline timeline = new FaultTimeline();
    private final Map<NodeId, NodeFaults> faultsByNode = new TreeMap<>();
    private final List<FaultEvent> events = Collections.synchronizedList(new ArrayList<>());

    public FaultRunner(Cluster cluster, ServerMonitor monitor, RunLog log, Scenario scenario) {
        this.cluster = cluster;
        this.monitor = monitor;
        this.log = log;
        runSeconds = scenario.getDurationSeconds();
        var seeds = new Seeds(scenario.seed());
        selector = new TargetSelector(this, seeds.createRandom("faults", 0));
        var corrupter = new FileCorrupter(seeds.createRandom("corruption", 0), log);
        cluster.getLocalNodes()
                .forEach(nodeId -> faultsByNode.put(nodeId, new NodeFaults(cluster, nodeId, timeline, corrupter)));
    }

    /** Returns whether {@code fault} needs {@code testing.fault_injection} in the cluster file. */
    public static boolean needsFaultInjection(Fault fault) {
        return switch (fault.type()) {
            case POWER_LOSS, DISK_FULL, SLOW_DISK, WALL_CLOCK_STEP, PARTITION, SLOW_NETWORK -> true;
            case KILL, PAUSE, DISK_LOSS, DISK_ROLLBACK, DISK_CORRUPTION, ROLLING_RESTART, CPU_THROTTLE, UPGRADE ->
                false;
        };
    }

    /** Copies the disk of every node that one of {@code faults} may roll back. */
    public void saveDiskCopies(List<Fault> faults) {
        faultsByNode.forEach((nodeId, node) -> {
            if (faults.stream()
                    .anyMatch(fault -> fault.type() == Fault.Type.DISK_ROLLBACK
                            && fault.target().roles().contains(nodeId.role()))) {
                node.saveDiskCopy();
            }
        });
    }

    /** Returns when all are reverted. Each of {@code serialFaults} also waits until the previous one is repaired. */
    public void runFaults(List<Fault> timedFaults, List<Fault> serialFaults, RunStart start) {
        Parallel.awaitAll(List.of(
                Parallel.startTask(() -> runTimedFaults(timedFaults, start)),
                Parallel.startTask(() -> serialFaults.stream()
                        .takeWhile(_ -> start.getElapsedSeconds() < runSeconds)
                        .forEach(fault -> startFault(fault, start).join()))));
        faultsByNode.values().forEach(NodeFaults::deleteDiskCopy);
    }

    public List<FaultEvent> listEvents() {
        return events.stream()
                .sorted(Comparator.comparingDouble(FaultEvent::startSeconds))
                .toList();
    }

    public FaultTimeline getTimeline() {
        return timeline;
    }

    @Override
    public Topology getTopology() {
        return cluster.getConfig();
    }

    @Override
    public boolean isStopped(NodeId nodeId) {
        NodeFaults node = faultsByNode.get(nodeId);
        return node != null && node.isStopped();
    }

    @Override
    public NodeId awaitLeader(Role role) {
        var leaders = new ArrayList<NodeId>();
        Polling.waitUntil(() -> leaders.addAll(listLeaders(role)), LEADER_TIMEOUT, () -> "no leader: role=" + role);
        return leaders.getFirst();
    }

    @Override
    public List<List<NodeId>> fetchStoresByPartition() {
        return cluster
                .fetchLogStatus()
                .orElseThrow(() -> new ClusterException("no leader: role=" + Role.COMMITLOG))
                .partitionMap()
                .assignments()
                .stream()
                .map(PartitionMap.Assignment::servingStores)
                .toList();
    }

    @Override
    public double getLoad(NodeId nodeId) {
        return monitor.getLatestRate(
                List.of(nodeId),
                nodeId.role() == Role.WORKER ? ServerSample.Series.WORKER_EDITS : ServerSample.Series.CPU_SECONDS);
    }

    private List<NodeId> listLeaders(Role role) {
        List<NodeId> candidates = cluster.getConfig().getNodes(role).stream()
                .filter(nodeId -> !isStopped(nodeId))
                .toList();
        return cluster.fetchStatuses(candidates).stream()
                .filter(NodeStatus::leader)
                .map(NodeStatus::id)
                .toList();
    }

    private void runTimedFaults(List<Fault> faults, RunStart start) {
        var tasks = new ArrayList<CompletableFuture<Void>>();
        double delaySeconds = 0;
        for (Fault fault : faults) {
            if (fault.awaitsRepair()) {
                Parallel.awaitAll(tasks);
                delaySeconds = Math.max(0, start.getElapsedSeconds() - fault.startSeconds());
            }
            if (fault.startSeconds() + delaySeconds >= runSeconds) {
                break;
            }
            start.sleepUntil(fault.startSeconds() + delaySeconds);
            tasks.add(startFault(fault, start));
        }
        Parallel.awaitAll(tasks);
    }

    /** Waits for the fault's time and selects its targets, so that selections happen in the order of the faults. */
    private CompletableFuture<Void> startFault(Fault fault, RunStart start) {
        start.sleepUntil(fault.startSeconds());
        return CompletableFuture.supplyAsync(() -> selector.selectNodes(fault.target()), Runnable::run)
                .thenAcceptAsync(targets -> runFault(fault, targets, start), Thread::startVirtualThread)
                .exceptionally(failure -> {
                    log.addError("a fault or the recovery from it failed: type=%s start_s=%s error=%s"
                            .formatted(Names.formatName(fault.type()), fault.startSeconds(), failure.getMessage()));
                    return null;
                });
    }

    private void runFault(Fault fault, List<NodeId> targets, RunStart start) {
        String description = "faults: type=%s start_s=%s nodes=%s"
                .formatted(Names.formatName(fault.type()), fault.startSeconds(), targets);
        if (targets.isEmpty() || !faultsByNode.keySet().containsAll(targets)) {
            log.addUnsupported(description + " selects no node, or one on another machine");
        } else if (needsFaultInjection(fault)
                && !cluster.getConfig()
                        .getSettings(TestingSettings.SECTION, TestingSettings.DEFAULTS)
                        .faultInjection()) {
            log.addUnsupported(description + " needs testing.fault_injection in the cluster file");
        } else if (fault.type() == Fault.Type.ROLLING_RESTART) {
            restartInBatches(fault, targets, start);
        } else if (fault.type() == Fault.Type.UPGRADE) {
            upgradeCluster(fault, targets, start);
        } else {
            injectAndRevert(fault, targets, start);
        }
    }

    /** Moves the nodes to this build, and finalizes after the fault's duration. */
    private void upgradeCluster(Fault fault, List<NodeId> targets, RunStart start) {
        if (cluster.fetchStatuses(targets).stream()
                .allMatch(status ->
                        status.versionStatus().filter(VersionStatus::isOwnBuild).isPresent())) {
            log.addUnsupported("faults: type=upgrade finds no node of another build");
            return;
        }
        double startSeconds = start.getElapsedSeconds();
        log.printProgress("Upgrading %d nodes".formatted(targets.size()));
        Installation.CURRENT.runCommand(cluster, "cluster", "upgrade");
        start.sleepUntil(start.getElapsedSeconds() + fault.durationSeconds());
        Installation.CURRENT.runCommand(cluster, "cluster", "finalize");
        double endSeconds = start.getElapsedSeconds();
        log.printProgress("Upgraded and finalized: duration_s=%d cluster_version=%d"
                .formatted(Math.round(endSeconds - startSeconds), Release.CURRENT.maxClusterVersion()));
        events.add(new FaultEvent(
                Names.formatName(fault.type()),
                targets.stream().map(NodeId::toString).toList(),
                startSeconds,
                endSeconds,
                null));
        if (endSeconds > runSeconds) {
            log.addUnsupported("faults: the last phase ended before the upgrade: end_s=" + Math.round(endSeconds));
        }
    }

    /** A batch holds one role, and never a majority of a replica set. */
    private void restartInBatches(Fault fault, List<NodeId> targets, RunStart start) {
        double nextBatchSeconds = fault.startSeconds();
        for (Role role : fault.target().roles()) {
            int maxBatchSize = switch (role) {
                case LOCK, COMMITLOG -> cluster.getConfig().getNodes(role).size() / 2;
                case CHUNKSTORE -> 1;
                default -> Integer.MAX_VALUE;
            };
            for (List<NodeId> batch : targets.stream()
                    .filter(nodeId -> nodeId.role() == role)
                    .gather(Gatherers.windowFixed(Math.min(fault.batchSize(), maxBatchSize)))
                    .toList()) {
                start.sleepUntil(Math.min(nextBatchSeconds, runSeconds));
                if (start.getElapsedSeconds() >= runSeconds) {
                    log.addUnsupported("faults: the last phase ended before the rolling restart: next_nodes=" + batch);
                    return;
                }
                nextBatchSeconds = start.getElapsedSeconds() + fault.intervalSeconds();
                injectAndRevert(fault, batch, start);
            }
        }
    }

    private void injectAndRevert(Fault fault, List<NodeId> targets, RunStart start) {
        String type = Names.formatName(fault.type());
        log.printProgress("Injecting %s: %s".formatted(type, targets));
        double startSeconds = start.getElapsedSeconds();
        List<Runnable> reversals = Collections.synchronizedList(new ArrayList<>());
        double endSeconds;
        try {
            Parallel.runForEach(
                    targets,
                    nodeId -> reversals.add(
                            requireNonNull(faultsByNode.get(nodeId)).injectFault(fault, targets)));
            start.sleepUntil(Math.min(start.getElapsedSeconds() + fault.durationSeconds(), runSeconds));
            endSeconds = start.getElapsedSeconds();
        } finally {
            Parallel.runForEach(reversals, Runnable::run);
        }
        log.printProgress("Reverted %s: %s".formatted(type, targets));
        Double restoredSeconds = null;
        boolean stopsStore = (fault.type() == Fault.Type.KILL || fault.type() == Fault.Type.POWER_LOSS)
                && targets.stream().anyMatch(nodeId -> nodeId.role() == Role.CHUNKSTORE);
        if (fault.type().losesData() || stopsStore) {
            restoredSeconds = Polling.pollUntil(() -> isFullyReplicated(targets), NodeRestarter.SERVING_TIMEOUT)
                    ? start.getElapsedSeconds() - endSeconds
                    : Double.POSITIVE_INFINITY;
        }
        events.add(new FaultEvent(
                type, targets.stream().map(NodeId::toString).toList(), startSeconds, endSeconds, restoredSeconds));
        Polling.waitUntil(
                () -> isServing(
                        targets.stream().filter(nodeId -> !isStopped(nodeId)).toList()),
                NodeRestarter.SERVING_TIMEOUT,
                () -> "nodes are not serving: ids=" + targets);
    }

    private boolean isFullyReplicated(List<NodeId> targets) {
        List<NodeId> stores = targets.stream()
                .filter(nodeId -> nodeId.role() == Role.CHUNKSTORE)
                .toList();
        return isServing(targets)
                && stores.stream().allMatch(store -> isZero(store, ServerSample.Series.UNSERVED_PARTITIONS))
                && (stores.isEmpty()
                        || listLeaders(Role.COMMITLOG).stream()
                                .anyMatch(leader -> isZero(leader, ServerSample.Series.UNDER_REPLICATED_PARTITIONS)));
    }

    private boolean isServing(List<NodeId> nodeIds) {
        return cluster.fetchStatuses(nodeIds).stream().allMatch(status -> status.state() == NodeStatus.State.SERVING);
    }

    private boolean isZero(NodeId nodeId, ServerSample.Series series) {
        return cluster.scrapeMetrics(nodeId)
                .map(samples -> samples.getSum(series.getMetricName()) == 0)
                .orElse(false);
    }
}
