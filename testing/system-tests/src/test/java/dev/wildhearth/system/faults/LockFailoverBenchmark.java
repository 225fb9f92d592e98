package dev.wildhearth.system.faults;

import dev.wildhearth.bench.cluster.DataFiles;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Measures the slowest lease grant while real lock replicas fail and return. The arguments are a new directory, the base
 * port, the session count and the lease count.
 */
public final class LockFailoverBenchmark {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final List<NodeId> replicas;
    private final List<LeaseHolder> holders = new ArrayList<>();
    private final CompletableFuture<Integer> failure = new CompletableFuture<>();

    private LockFailoverBenchmark(Cluster cluster) {
        this.cluster = cluster;
        replicas = cluster.getConfig().getNodes(Role.LOCK);
    }

    public static void main(String[] arguments) throws InterruptedException {
        var directory = new ClusterDirectory(Path.of(arguments[0]));
        var spec = new ClusterSpec(
                3, 3, Integer.parseInt(arguments[2]), 1, 3, Integer.parseInt(arguments[1]), false, Map.of());
        // The default heap would be one share among those of all listed workers. Frequent snapshots make an empty
        // replica need one.
        ClusterInitializer.initializeCluster(
                directory.root(),
                spec.createConfig(directory.getConfigFile())
                        .withField("jvm.options.lock", "[-Xmx2g, -Xms1g]")
                        .withField("consensus.snapshot_entry_count", "2000"));
        var runtimes = new ArrayList<NodeRuntime>();
        try (Cluster cluster = Cluster.openTemporary(directory)) {
            var benchmark = new LockFailoverBenchmark(cluster);
            benchmark.startReplicas(benchmark.replicas);
            cluster.getConfig()
                    .getNodes(Role.WORKER)
                    .forEach(worker ->
                            runtimes.add(new NodeRuntime(directory, worker, benchmark.failure::completeExceptionally)));
            benchmark.measureStep("acquire", () -> benchmark.acquireLeases(runtimes, Integer.parseInt(arguments[3])));
            benchmark.measureFaults();
        } finally {
            runtimes.forEach(NodeRuntime::close);
        }
    }

    private void acquireLeases(List<NodeRuntime> runtimes, int leaseCount) {
        for (NodeRuntime runtime : runtimes) {
            holders.add(runtime.submitTask(
                            () -> new LeaseHolder(runtime.getContext(), Math.ceilDiv(leaseCount, runtimes.size())))
                    .join());
        }
        holders.forEach(
                holder -> CompletableFuture.anyOf(holder.initialGrants, failure).join());
    }

    private void measureFaults() throws InterruptedException {
        measureStep("no_fault", () -> {});
        List<NodeId> firstLeader = findLeaders();
        measureStep("kill_leader", () -> cluster.killNodes(firstLeader));
        measureStep("return_with_old_disk", () -> startReplicas(firstLeader));
        List<NodeId> secondLeader = findLeaders();
        measureStep("kill_leader", () -> cluster.killNodes(secondLeader));
        DataFiles.listState(cluster.getDirectory().getDataDirectory(secondLeader.getFirst()))
                .forEach(DurableFiles::deleteRecursively);
        measureStep("return_with_empty_disk", () -> startReplicas(secondLeader));
        List<NodeId> thirdLeader = findLeaders();
        measureStep("pause_leader", () -> cluster.pauseNodes(thirdLeader));
        measureStep("resume", () -> cluster.resumeNodes(thirdLeader));
    }

    private void measureStep(String name, Runnable step) throws InterruptedException {
        long startNanos = System.nanoTime();
        step.run();
        long stepNanos = System.nanoTime() - startNanos;
        Thread.sleep(OBSERVATION_TIME);
        failure.getNow(0);
        LongSummaryStatistics grantNanos = holders.stream()
                .mapToLong(holder -> holder.maxGrantNanos.getAndSet(0))
                .summaryStatistics();
        System.out.printf(
                "step=%s duration_ms=%d max_grant_ms=%d all_sessions_served=%b invalid_tick_count=%d%n",
                name,
                TimeUnit.NANOSECONDS.toMillis(stepNanos),
                TimeUnit.NANOSECONDS.toMillis(grantNanos.getMax()),
                grantNanos.getMin() > 0,
                holders.stream()
                        .mapToLong(holder -> holder.invalidTickCount.getAndSet(0))
                        .sum());
    }

    private void startReplicas(List<NodeId> nodeIds) {
        cluster.startNodes(nodeIds);
        cluster.waitUntilServing(nodeIds, START_TIMEOUT);
    }

    private List<NodeId> findLeaders() {
        return cluster.fetchStatuses(replicas).stream()
                .filter(NodeStatus::leader)
                .map(NodeStatus::id)
                .toList();
    }
}
