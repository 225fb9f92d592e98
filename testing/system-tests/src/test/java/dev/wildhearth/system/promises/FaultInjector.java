package dev.wildhearth.system.promises;

import dev.wildhearth.bench.cluster.DataFiles;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.promises.History.Interval;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Injects one fault at a time into a local cluster, and repairs it. */
final class FaultInjector {
    enum FaultType {
        KILL_LEADERS,
        KILL_WORKERS_AND_GATEWAY,
        KILL_ALL,
        PAUSE_WORKER,
        PAUSE_LEADERS,
        PAUSE_STORE_AND_GATEWAY,
        ISOLATE_LOCK_MAJORITY,
        ISOLATE_LEADERS,
        DELAY_WORKER_BATCHES,
        WIPE_DISKS,
        ROLL_BACK_DISKS,
        PAUSE_ALL_STORES,
        OVERLOAD_SLOW_LOG,
        REPLACE_LEADERS
    }

    /** Twice the default edit deadline. */
    private static final Duration STORE_PAUSE_LIMIT = Duration.ofSeconds(16);

    private final Cluster cluster;
    private final SplittableRandom random;
    private final Workload workload;
    private final List<Interval> lockOutages = new ArrayList<>();

    FaultInjector(Cluster cluster, Workload workload, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        this.workload = workload;
    }

    List<Interval> getLockOutages() {
        return lockOutages;
    }

    /** Returns when every node serves again. */
    void runFault(FaultType type) throws InterruptedException {
        NodeId lockLeader = findLeader(Role.LOCK);
        NodeId logLeader = findLeader(Role.COMMITLOG);
        NodeId store = selectNode(Role.CHUNKSTORE);
        NodeId worker = findBusiestWorker();
        NodeId gateway = selectNode(Role.GATEWAY);
        switch (type) {
            case KILL_LEADERS -> killTemporarily(List.of(lockLeader, logLeader, store, worker));
            case KILL_WORKERS_AND_GATEWAY ->
                killTemporarily(filterNodes(id -> id.role() == Role.WORKER || id.equals(gateway)));
            case KILL_ALL -> cluster.killNodes(cluster.getConfig().getAllNodes());
            case PAUSE_WORKER -> pauseNodes(List.of(worker));
            case PAUSE_LEADERS -> pauseNodes(List.of(lockLeader, logLeader));
            case PAUSE_STORE_AND_GATEWAY -> pauseNodes(List.of(store, gateway));
            case ISOLATE_LOCK_MAJORITY ->
                lockOutages.add(isolateNodes(filterNodes(id -> id.role() == Role.LOCK && !id.equals(lockLeader))));
            case ISOLATE_LEADERS -> isolateNodes(List.of(lockLeader, logLeader, store, worker, gateway));
            case DELAY_WORKER_BATCHES -> delayBatches(worker);
            case WIPE_DISKS -> wipeDisks(List.of(lockLeader, logLeader, store));
            case ROLL_BACK_DISKS -> rollBackDisks(List.of(lockLeader, logLeader, store));
            case PAUSE_ALL_STORES -> pauseStoresUntilExpiration();
            case OVERLOAD_SLOW_LOG -> overloadUntilShedding();
            case REPLACE_LEADERS -> List.of(lockLeader, logLeader).forEach(this::replaceNode);
        }
        startAllNodes();
    }

    void replaceNode(NodeId nodeId) {
        Path root = cluster.getDirectory().root();
        String hostName = cluster.getConfig().getNode(nodeId).host().name();
        CommandResult.runCommand(root, "cluster add --role " + nodeId.role(), "--host", hostName)
                .assertSuccess();
        CommandResult.runCommand(root, "cluster remove --id " + nodeId).assertSuccess();
    }

    /** An edit expires only if its worker has the player's record, which a pause can prevent for every player. */
    private void pauseStoresUntilExpiration() {
        List<NodeId> stores = cluster.getConfig().getNodes(Role.CHUNKSTORE);
        BooleanSupplier hasExpiration = createExpirationCondition("resources were unavailable");
        Polling.waitUntil(
                () -> {
                    workload.waitForProgress(1);
                    cluster.pauseNodes(stores);
                    boolean hasExpired = Polling.pollUntil(hasExpiration, STORE_PAUSE_LIMIT);
                    cluster.resumeNodes(stores);
                    return hasExpired;
                },
                RunningCluster.TIMEOUT,
                () -> "no edit expired while the stores were paused");
    }

    private BooleanSupplier createExpirationCondition(String reason) {
        long initialCount = workload.countExpirations(reason);
        return () -> workload.countExpirations(reason) > initialCount;
    }

    private void overloadUntilShedding() {
        List<NodeId> replicas = cluster.getConfig().getNodes(Role.COMMITLOG);
        replicas.forEach(id -> cluster.getFaults().setSyncDelay(id, Duration.ofMillis(400)));
        workload.setOverloading(true);
        Polling.waitUntil(
                createExpirationCondition("worker is overloaded"), RunningCluster.TIMEOUT, () -> "no edit was shed");
        workload.setOverloading(false);
        replicas.forEach(cluster.getFaults()::clearFaults);
    }

    private void startAllNodes() {
        cluster.startNodes(cluster.getConfig().getAllNodes());
        cluster.waitUntilServing(cluster.getConfig().getAllNodes(), RunningCluster.TIMEOUT);
    }

    private void killTemporarily(List<NodeId> nodeIds) throws InterruptedException {
        cluster.killNodes(nodeIds);
        sleepForFaultDuration();
    }

    private void pauseNodes(List<NodeId> nodeIds) throws InterruptedException {
        cluster.pauseNodes(nodeIds);
        sleepForFaultDuration();
        cluster.resumeNodes(nodeIds);
    }

    private Interval isolateNodes(List<NodeId> nodeIds) throws InterruptedException {
        List<NodeId> otherNodes = filterNodes(id -> !nodeIds.contains(id));
        nodeIds.forEach(id -> cluster.getFaults().blockTraffic(id, otherNodes, otherNodes));
        long startMillis = System.currentTimeMillis();
        sleepForFaultDuration();
        var interval = new Interval(startMillis, System.currentTimeMillis());
        nodeIds.forEach(cluster.getFaults()::clearFaults);
        return interval;
    }

    /** Holds a worker's batches while it is paused, so that they can reach the log after its leases have moved. */
    private void delayBatches(NodeId worker) throws InterruptedException {
        cluster.getFaults().blockTraffic(worker, List.of(), cluster.getConfig().getNodes(Role.COMMITLOG));
        Thread.sleep(100);
        pauseNodes(List.of(worker));
        try {
            cluster.getFaults().clearFaults(worker);
        } catch (ClusterException _) {
            // After the pause, the connection's keepalive can time out before the reply. This call opens a new one.
            cluster.getFaults().clearFaults(worker);
        }
    }

    private void wipeDisks(List<NodeId> nodeIds) {
        cluster.killNodes(nodeIds);
        nodeIds.forEach(
                id -> DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(id)));
    }

    private void rollBackDisks(List<NodeId> nodeIds) throws InterruptedException {
        ClusterDirectory directory = cluster.getDirectory();
        Path images = directory.root().resolve("disk-images");
        cluster.killNodes(nodeIds);
        nodeIds.forEach(id -> DataFiles.copyDirectory(directory.getDataDirectory(id), images.resolve(id.toString())));
        startAllNodes();
        sleepForFaultDuration();
        wipeDisks(nodeIds);
        nodeIds.forEach(id -> DataFiles.copyDirectory(images.resolve(id.toString()), directory.getDataDirectory(id)));
        DurableFiles.deleteRecursively(images);
    }

    /** Most durations exceed the default session term. */
    private void sleepForFaultDuration() throws InterruptedException {
        Thread.sleep(random.nextInt(3000, 7000));
    }

    private NodeId findLeader(Role role) {
        var leaders = new ArrayList<NodeId>();
        Polling.waitUntil(
                () -> leaders.addAll(cluster.fetchStatuses(cluster.getConfig().getNodes(role)).stream()
                        .filter(NodeStatus::leader)
                        .map(NodeStatus::id)
                        .toList()),
                RunningCluster.TIMEOUT,
                () -> "no leader: role=" + role);
        return leaders.getFirst();
    }

    /** The planner can give all sites to one worker, and then a fault of another affects no edit. */
    private NodeId findBusiestWorker() throws InterruptedException {
        var stepCounts = new HashMap<NodeId, Double>();
        cluster.getConfig().getNodes(Role.WORKER).forEach(id -> stepCounts.put(id, fetchStepCount(id)));
        Thread.sleep(400);
        stepCounts.replaceAll((id, previousCount) -> fetchStepCount(id) - previousCount);
        return Collections.max(stepCounts.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private double fetchStepCount(NodeId worker) {
        return cluster.scrapeMetrics(worker)
                .map(samples -> samples.getSum("wildhearth_machine_steps_total"))
                .orElse(0.0);
    }

    private NodeId selectNode(Role role) {
        List<NodeId> nodeIds = cluster.getConfig().getNodes(role);
        return nodeIds.get(random.nextInt(nodeIds.size()));
    }

    private List<NodeId> filterNodes(Predicate<NodeId> condition) {
        return cluster.getConfig().getAllNodes().stream().filter(condition).toList();
    }
}
