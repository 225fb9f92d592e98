package dev.wildhearth.simulator;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.cluster.store.ComparisonProgress;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.cluster.Trace;
import dev.wildhearth.simulator.cluster.UpgradeOperator;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.fault.RowDamage;
import dev.wildhearth.simulator.workload.EntityWorkload;
import dev.wildhearth.simulator.workload.Workload;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** One seed: random settings, random play under random faults, recovery without faults, and the check of the evidence. */
public final class SeedRun {
    /** Counters that show whether the runs reach the mechanisms under test. */
    private static final List<String> REPORTED_METRICS = List.of(
            "stale_writes_rejected_total",
            "lock_expired_sessions_total",
            "lock_revocations_total",
            "node_slow_verdicts_total",
            "raft_snapshots_total",
            "raft_corrupt_disks_total",
            "raft_write_failures_total",
            "store_write_failures_total",
            "store_client_repeated_reads_total",
            "store_client_mismatches_total",
            "store_comparisons_total",
            "store_delta_conflicts_total",
            "store_outvoted_copies_total",
            "worker_carried_images_total",
            "worker_stale_reads_total",
            "worker_refused_batches_total",
            "worker_redirects_total",
            "worker_retries_total");

    private static final double CPU_COST_PROBABILITY = 0.25;
    private static final double UPGRADE_PROBABILITY = 0.33;

    /** At 100, even a cluster without players saturates its leaders. */
    private static final List<Integer> CPU_SLOWDOWNS = List.of(1, 10, 30, 100);

    private static final List<Integer> ZONE_ROUND_TRIP_MILLIS = List.of(0, 0, 10, 30);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Optional<UpgradeOperator> upgrade;

    public SeedRun(long seed) {
        this(seed, ServerAssembly::new);
    }

    SeedRun(long seed, BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory) {
        simulation = new Simulation(seed);
        SimulationSettings settings = SimulationSettings.drawSettings(new Choices(simulation.getRandom()));
        if (hasUpgrade(seed)) {
            simulation.setDefaultRelease(UpgradeOperator.NEW_RELEASE);
            cluster = new SimulatedCluster(simulation, settings, assemblyFactory, UpgradeOperator.INITIAL_VERSION);
            upgrade = Optional.of(new UpgradeOperator(cluster));
        } else {
            cluster = new SimulatedCluster(simulation, settings, assemblyFactory);
            upgrade = Optional.empty();
        }
    }

    /** A separate source leaves the other seeds' runs independent of this draw. */
    static boolean hasUpgrade(long seed) {
        return new SplittableRandom(~seed).split().nextDouble() < UPGRADE_PROBABILITY;
    }

    /** Sends a line to {@code output} for each fault, state change, login and edit. */
    public void enableTrace(Consumer<String> output) {
        cluster.getTrace().setOutput(output);
    }

    public SeedResult runToCompletion() {
        Optional<Throwable> failure = Optional.empty();
        try (var evidence = new RunEvidence(cluster)) {
            runPhases(evidence);
        } catch (AssertionError | RuntimeException e) {
            failure = Optional.of(e);
        }
        Trace trace = cluster.getTrace();
        REPORTED_METRICS.forEach(name -> trace.addCount("metrics." + name, cluster.sumMetric(name)));
        trace.addCount("simulated_millis", TimeUnit.NANOSECONDS.toMillis(simulation.getNowNanos()));
        trace.addCount("messages", simulation.getNetwork().getDeliveredMessageCount());
        return new SeedResult(simulation.getSeed(), simulation.getTraceHash(), trace.getCounts(), failure);
    }

    private void runPhases(RunEvidence evidence) {
        Choices choices = cluster.getChoices();
        simulation.getNetwork().setDelay(Duration.ofNanos(50_000), choices.drawDuration(1, 10));
        simulation.getNetwork().setZoneRoundTrip(drawZoneRoundTrip());
        Optional<Integer> cpuSlowdown = drawCpuSlowdown();
        cpuSlowdown.ifPresent(_ -> setCpuSlowdown(1));
        Optional<EntityWorkload> entities = EntityWorkload.drawWorkload(cluster);
        cluster.startNodes();
        var faults = new FaultSchedule(cluster);
        var workload = new Workload(cluster, evidence.getHistory(), entities);
        workload.startPlayers();
        faults.startFaults();
        upgrade.ifPresent(UpgradeOperator::startOperations);
        cpuSlowdown.ifPresent(this::setCpuSlowdown);
        simulation.runFor(choices.drawDuration(4000, 20_000));

        faults.stopFaults();
        cpuSlowdown.ifPresent(_ -> setCpuSlowdown(1));
        upgrade.ifPresent(UpgradeOperator::finishUpgrade);
        simulation.runFor(choices.drawDuration(10, 2000));
        workload.stopPlayers();
        cluster.waitUntilServing();
        workload.checkProgress();
        cluster.waitUntilReplicated();
        workload.recordFinalViews();
        cluster.waitUntilReplicated();
        checkCopies(faults.hasDamagedRows());
        checkAuditRetention();
        requireNoViolations(evidence.verifyRun(), faults.getUndecidableInvariants());
    }

    private Duration drawZoneRoundTrip() {
        // A separate source leaves the seeds without a delay independent of this draw.
        int millis = new Choices(
                        new SplittableRandom(simulation.getSeed()).split().split())
                .drawElement(ZONE_ROUND_TRIP_MILLIS);
        if (cluster.getSettings().gateway().routing() == RoutingMode.RANDOM) {
            // Nearly every edit then moves leases, so at 30 ms the town saves fewer edits than its players send.
            millis = Math.min(millis, 10);
        }
        cluster.getTrace().addCount("seeds_with_zone_round_trip_ms." + millis, 1);
        return Duration.ofMillis(millis);
    }

    /** Returns how much slower the CPUs are during the faults, or nothing if work takes no time in this seed. */
    private Optional<Integer> drawCpuSlowdown() {
        // A separate source leaves the other seeds' runs independent of this draw.
        var choices = new Choices(new SplittableRandom(~simulation.getSeed()));
        if (!choices.drawEvent(CPU_COST_PROBABILITY)) {
            return Optional.empty();
        }
        cluster.getTrace().addCount("seeds_with_cpu_costs", 1);
        return Optional.of(choices.drawElement(CPU_SLOWDOWNS));
    }

    private void setCpuSlowdown(int factor) {
        cluster.getTrace().logEvent(() -> "CPU costs change: slowdown=" + factor);
        cluster.setCpuCosts(CpuCosts.MEASURED.scale(factor));
    }

    /** Stores repair a copy that differs, so without damaged rows any difference is a defect that would stay unseen. */
    private void checkCopies(boolean hasDamagedRows) {
        CompletableFuture<ComparisonProgress> comparison = new ComparisonOperator(cluster).compareCopies();
        cluster.waitUntil(comparison::isDone, () -> "the comparison of copies did not finish");
        cluster.waitUntilReplicated();
        ComparisonProgress progress = comparison.join();
        long differenceCount =
                cluster.sumMetric("store_delta_conflicts_total") + cluster.sumMetric("store_outvoted_copies_total");
        if (progress.countPartitions(ComparisonProgress.Result.MATCHED)
                        < progress.partitions().size()
                || (differenceCount > 0 && !hasDamagedRows)) {
            throw new AssertionError(
                    "copies differ: differenceCount=%d progress=%s".formatted(differenceCount, progress));
        }
    }

    /** A run reaches neither limit of the audit trail. The checker would accept a trimmed one, and only check less. */
    private void checkAuditRetention() {
        for (ClusterNode store : cluster.getNodes(Role.CHUNKSTORE)) {
            var rows = new RowDamage(store, cluster.getSettings().world());
            for (int partition : rows.listPartitions()) {
                long trimmedPosition = rows.readTrimmedPosition(partition);
                if (trimmedPosition > 0) {
                    throw new AssertionError(
                            "a store has deleted audit records: store=%s partition=%d trimmedPosition=%d"
                                    .formatted(store, partition, trimmedPosition));
                }
            }
        }
    }

    private void requireNoViolations(CheckResult checkResult, Set<Invariant> undecidableInvariants) {
        checkResult.statistics().forEach((name, count) -> cluster.getTrace().addCount("checked." + name, count));
        List<String> violations = checkResult.violations().stream()
                .filter(violation -> !undecidableInvariants.contains(violation.invariant()))
                .map(CheckResult.Violation::toString)
                .toList();
        if (!violations.isEmpty()) {
            throw new AssertionError(String.join("\n", violations));
        }
    }
}
