package dev.wildhearth.system.faults;

import dev.wildhearth.bench.cluster.DataFiles;
import dev.wildhearth.cluster.health.HealthMonitor;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Measures lease grants and probes while real lock replicas fail and return, under the requests and reports of 120,000
 * players. The arguments are a new directory, the base port, the session count and the lease count.
 */
public final class LockFailoverBenchmark {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(10);
    private static final Duration STEADY_TIME = Duration.ofSeconds(12);
    private static final int GRANTS_PER_SECOND = 27_000;
    private static final int GATEWAY_COUNT = 60;

    private final Cluster cluster;
    private final List<NodeId> replicas;
    private final List<LeaseHolder> holders = new ArrayList<>();
    private final LeaseHolder.Statistics statistics = new LeaseHolder.Statistics();
    private final TenfoldReports reports = new TenfoldReports();
    private final CompletableFuture<Integer> failure = new CompletableFuture<>();

    /** Lets a synthetic node answer the replicas' pings. */
    private static final class IdleServer implements Server {
        @Override
        public State getState() {
            return State.SERVING;
        }

        @Override
        public void stop(Runnable onStopped) {
            onStopped.run();
        }
    }

    private LockFailoverBenchmark(Cluster cluster) {
        this.cluster = cluster;
        replicas = cluster.getConfig().getNodes(Role.LOCK);
    }

    public static void main(String[] arguments) throws InterruptedException {
        var directory = new ClusterDirectory(Path.of(arguments[0]));
        var spec = new ClusterSpec(
                3,
                3,
                Integer.parseInt(arguments[2]),
                GATEWAY_COUNT,
                3,
                Integer.parseInt(arguments[1]),
                false,
                Map.of());
        // The launcher would size the heap and select the compiler as if all listed nodes ran. Frequent snapshots make
        // an empty
        // replica need one.
        ClusterInitializer.initializeCluster(
                directory.root(),
                spec.createConfig(directory.getConfigFile())
                        .withField("jvm.options.lock", "[-Xmx2g, -Xms2g, -XX:TieredStopAtLevel=4]")
                        .withField("world.side_chunks", Integer.toString(TenfoldReports.SIDE_CHUNKS))
                        .withField("consensus.snapshot_entry_count", "2000"));
        var runtimes = new ArrayList<NodeRuntime>();
        try (Cluster cluster = Cluster.openTemporary(directory)) {
            var benchmark = new LockFailoverBenchmark(cluster);
            benchmark.startReplicas(benchmark.replicas);
            for (Role role : List.of(Role.WORKER, Role.GATEWAY)) {
                for (NodeId nodeId : cluster.getConfig().getNodes(role)) {
                    runtimes.add(new NodeRuntime(directory, nodeId, benchmark.failure::completeExceptionally));
                }
            }
            benchmark.measureStep("acquire", () -> benchmark.startClients(runtimes, Integer.parseInt(arguments[3])));
            benchmark.measureFaults();
        } finally {
            runtimes.forEach(NodeRuntime::close);
        }
    }

    private void startClients(List<NodeRuntime> runtimes, int leaseCount) {
        for (NodeRuntime runtime : runtimes) {
            NodeContext context = runtime.getContext();
            var server = new IdleServer();
            runtime.submitTask(() -> HealthMonitor.attachTo(context, server)).join();
            runtime.bindPorts(server);
            if (context.nodeId().role() == Role.WORKER) {
                holders.add(runtime.submitTask(() -> startWorker(context, leaseCount))
                        .join());
            } else {
                runtime.submitTask(() -> startGateway(context)).join();
            }
        }
        holders.forEach(
                holder -> CompletableFuture.anyOf(holder.initialGrants, failure).join());
    }

    private LeaseHolder startWorker(NodeContext context, int leaseCount) {
        int workerCount = cluster.getConfig().getNodes(Role.WORKER).size();
        return new LeaseHolder(
                context,
                Math.ceilDiv(leaseCount, workerCount),
                GRANTS_PER_SECOND / workerCount,
                () -> reports.createWorkerReport(context.nodeId().index(), workerCount, context.random()),
                statistics);
    }

    private EventLoop.Timer startGateway(NodeContext context) {
        var placement = new PlacementClient(context);
        return context.loop()
                .scheduleRepeating(
                        TenfoldReports.PERIOD,
                        () -> placement.sendReport(reports.createGatewayReport(
                                context.nodeId().index(), GATEWAY_COUNT, context.random())));
    }

    private void measureFaults() throws InterruptedException {
        measureStep("warm_up", () -> LockSupport.parkNanos(WARM_UP_TIME.toNanos()));
        measureStep("no_fault", () -> LockSupport.parkNanos(STEADY_TIME.toNanos()));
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
        Histogram grantNanos = statistics.grantNanos().getIntervalHistogram();
        Histogram probeNanos = statistics.probeNanos().getIntervalHistogram();
        System.out.printf(
                Locale.ROOT,
                "step=%s duration_ms=%d grant_p50_ms=%.1f grant_p99_ms=%.1f grant_max_ms=%.0f probe_p99_ms=%.1f probe_max_ms=%.0f"
                        + " all_sessions_served=%b invalid_tick_count=%d%n",
                name,
                TimeUnit.NANOSECONDS.toMillis(stepNanos),
                grantNanos.getValueAtPercentile(50) / 1e6,
                grantNanos.getValueAtPercentile(99) / 1e6,
                grantNanos.getMaxValue() / 1e6,
                probeNanos.getValueAtPercentile(99) / 1e6,
                probeNanos.getMaxValue() / 1e6,
                holders.stream().allMatch(holder -> holder.lastGrantedDueNanos.get() > startNanos + stepNanos),
                statistics.invalidTickCount().getAndSet(0));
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
