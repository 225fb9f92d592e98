package dev.wildhearth.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.metrics.CollectionEffect;
import dev.wildhearth.bench.metrics.LatencyBreakdown;
import dev.wildhearth.bench.metrics.LimitResult;
import dev.wildhearth.bench.metrics.Measurements;
import dev.wildhearth.bench.metrics.ShardTimes;
import dev.wildhearth.bench.metrics.VariantSummary;
import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.RunResults;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.result.Sample.Outcome;
import dev.wildhearth.bench.result.SampleLog;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Variants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks metrics and limits on synthetic results. The measured phase lasts from 10 s to 30 s. */
class ReportTest {
    private final List<Sample> samples = new ArrayList<>();
    private final List<FaultEvent> faults = new ArrayList<>();
    private final List<ServerSample> serverSamples = new ArrayList<>();
    private final List<RunRecord.ProcessExit> exits = new ArrayList<>();

    private final List<Integer> lostShards = new ArrayList<>();

    @TempDir
    private Path directory;

    @Test
    void appliesALimitToEachClassOfTheMeasuredPhases() throws IOException {
        addEdit(5, 900, 0, Outcome.SAVED);
        addEdit(15, 1, 0, Outcome.SAVED);
        addEdit(15, 900, 0, Outcome.REJECTED);
        addEdit(15, 2, 1, Outcome.SAVED);

        Report report = createReport("{metric: ack_p99_ms, max: 1.5, per: [group, action]}");

        assertThat(report.limits())
                .containsExactly(
                        new LimitResult("ack_p99_ms", "group=first action=block_edit", 1.0, null, 1.5, true),
                        new LimitResult("ack_p99_ms", "group=second action=block_edit", 2.0, null, 1.5, false));
        assertThat(report.passed()).isFalse();
        assertThat(createReport("{metric: ack_p99_ms, max: 1.5, groups: [first]}")
                        .passed())
                .isTrue();
    }

    @Test
    void countsFailuresAsInfiniteAndWritesValidJson() throws IOException {
        addEdit(15, 1, 0, Outcome.SAVED);
        addEdit(15, 1, 0, Outcome.EXPIRED);

        createReport("{metric: ack_p99_ms, max: 50}, {metric: failed_fraction, max: 0}")
                .writeFiles(directory);

        JsonNode json = Json.MAPPER.readTree(directory.resolve("report.json").toFile());
        assertThat(json.at("/limits/0/value").doubleValue()).isEqualTo(Double.MAX_VALUE);
        assertThat(json.at("/limits/1"))
                .isEqualTo(
                        Json.MAPPER.readTree(
                                "{\"metric\":\"failed_fraction\",\"class\":\"all\",\"value\":0.5,\"max\":0.0,\"passed\":false}"));
        assertThat(directory.resolve("report.html")).content().contains("<polyline", "infinite");
    }

    @Test
    void failsALimitWithoutSamplesUnlessItsEventIsOptional() throws IOException {
        Report report = createReport(
                "{metric: ack_p99_ms, max: 50}, {metric: ticks_per_s, min: 19}, {metric: reconnect_p99_ms, max: 50}");

        assertThat(report.limits()).extracting(LimitResult::passed).containsExactly(false, false, true);
    }

    @Test
    void invalidatesARunWithGeneratorLag() throws IOException {
        samples.add(new Sample.Interval(Metric.Latency.GENERATOR_LAG, 15_000_000, 6000, 0));

        Report report = createReport("");

        assertThat(report.passed()).isFalse();
        assertThat(report.errors()).singleElement().asString().contains("generator_lag_p99_ms=6.0");
    }

    @Test
    void invalidatesARunWhosePlayersStayQueuedUnlessItLimitsTheirCount() throws IOException {
        samples.add(new Sample.Interval(Metric.Latency.LOGIN_WAIT, 15_000_000, Latencies.INFINITE_MICROS, 0));

        assertThat(createReport("").errors()).singleElement().asString().contains("login queue");
        assertThat(createReport("{metric: online_player_count, min: 0}").errors())
                .isEmpty();
    }

    @Test
    void excludesTheTimeAfterAFaultAndMeasuresRecovery() throws IOException {
        faults.add(new FaultEvent("pause", List.of("worker-0"), 12.5, 15.5, null));
        addEdit(13, 2000, 0, Outcome.SAVED);
        addEdit(17, 300, 0, Outcome.SAVED);
        addEdit(18, 2, 0, Outcome.SAVED);

        assertThat(computeValue("ack_max_ms, exclude_after_fault_s: 5")).isEqualTo(2);
        assertThat(computeValue("recovery_s")).isEqualTo(2);
        addEdit(29.9, 300, 0, Outcome.SAVED);
        assertThat(computeValue("recovery_s")).isInfinite();
    }

    @Test
    void selectsOnlyTheTimeDuringFaults() throws IOException {
        faults.add(new FaultEvent("upgrade", List.of("worker-0"), 12.5, 14.5, null));
        addEdit(12.4, 300, 0, Outcome.SAVED);
        addEdit(14.4, 2, 0, Outcome.SAVED);
        addEdit(14.6, 300, 0, Outcome.SAVED);

        assertThat(computeValue("ack_max_ms, during_faults: true")).isEqualTo(2);
    }

    @Test
    void countsMissedStepsOfReplacedWorkerAtStartOfItsFault() throws IOException {
        String metric = "failed_fraction, actions: [machine_step]";
        faults.add(new FaultEvent("partition", List.of("worker-0"), 12, 20, null));
        addMachineSteps("worker-0", 18, 0, 10);
        addMachineSteps("worker-1", 18, 28, 1);
        addMachineSteps("worker-0", 23, 0, 1);
        assertThat(computeValue(metric + ", exclude_after_fault_s: 3")).isEqualTo(12.0 / 40);

        serverSamples.add(new ServerSample(
                "lock-0", Role.LOCK, 13, 14, Map.of(ServerSample.Series.EXPIRED_SESSIONS, 1.0), List.of(), Map.of()));

        assertThat(computeValue(metric + ", exclude_after_fault_s: 3")).isEqualTo(2.0 / 30);
        assertThat(computeValue(metric)).isEqualTo(12.0 / 40);
    }

    @Test
    void countsMissedStepsAtTheirTimeUnlessASuccessorRunsThem() throws IOException {
        faults.add(new FaultEvent("partition", List.of("worker-0"), 11, 25, null));
        faults.add(new FaultEvent("power_loss", List.of("worker-2"), 11, 20, null));
        serverSamples.add(new ServerSample(
                "lock-0", Role.LOCK, 16, 17, Map.of(ServerSample.Series.EXPIRED_SESSIONS, 1.0), List.of(), Map.of()));
        addMachineSteps("worker-1", 15, 40, 0);
        addMachineSteps("worker-1", 21, 40, 0);

        addMachineSteps("worker-0", 15, 0, 1); // No session has expired yet.
        addMachineSteps("worker-0", 18, 0, 2); // No other worker saves steps.
        addMachineSteps("worker-0", 20, 5, 0);
        addMachineSteps("worker-0", 21, 0, 4); // The worker has a new session.
        addMachineSteps("worker-2", 21, 0, 8); // The worker is a new process.

        assertThat(computeValue("failed_fraction, actions: [machine_step], exclude_after_fault_s: 3"))
                .isEqualTo(15.0 / 100);
    }

    @Test
    void endsUnavailabilityAtASaveFromAnyShard() throws IOException {
        addEdit(11, 5000, 0, Outcome.SAVED);
        addEdit(12.9, 100, 1, Outcome.SAVED);

        assertThat(computeValue("chunk_unavailable_max_ms")).isCloseTo(3000, within(3.0));
        assertThat(computeValue("first_chunk_edit_ack_p50_ms")).isCloseTo(5000, within(5.0));
    }

    @Test
    void timesVisibilityFromTheEarliestEvidence() throws IOException {
        samples.add(new Sample.ChangeSaved(2, 7, 11_000_000, 30_000));
        samples.add(new Sample.ChangeReceived(2, 7, 11_010_000, 0, false));
        samples.add(new Sample.ChangeReceived(2, 7, 11_050_000, 1, false));
        samples.add(new Sample.ChangeSaved(2, 7, 20_000_000, 5_000));
        samples.add(new Sample.ChangeReceived(2, 7, 20_007_000, 0, false));

        assertThat(computeValue("visibility_max_ms, groups: [first]")).isEqualTo(2);
        assertThat(computeValue("visibility_max_ms, groups: [second]")).isEqualTo(40);
    }

    @Test
    void timesNearVisibilityFromTheEarliestReceiptAtAnyDistance() throws IOException {
        samples.add(new Sample.ChangeSaved(2, 7, 11_000_000, 30_000));
        samples.add(new Sample.ChangeReceived(2, 7, 11_010_000, 0, false));
        samples.add(new Sample.ChangeReceived(2, 7, 11_012_000, 1, true));
        samples.add(new Sample.ChangeReceived(2, 7, 11_050_000, 1, false));

        assertThat(computeValue("near_visibility_max_ms, groups: [second]")).isEqualTo(2);
        assertThat(computeValue("visibility_max_ms")).isEqualTo(40);
    }

    @Test
    void countsLostMessagesInTheGroupOfTheirSender() throws IOException {
        for (int index = 0; index < 4; index++) {
            samples.add(new Sample.MessageEvent(11_000_000 + index, 0, false));
            samples.add(new Sample.MessageEvent(11_000_000 + index, 1, false));
            samples.add(new Sample.MessageEvent(11_000_000 + index, 1, true));
        }
        samples.add(new Sample.MessageEvent(11_000_000, 0, true));

        assertThat(computeValue("lost_message_fraction, groups: [first]")).isEqualTo(0.75);
        assertThat(computeValue("lost_message_fraction, groups: [second]")).isZero();
    }

    @Test
    void countsGoodputOfPlayerEditsAtTheirScheduledTime() throws IOException {
        addEdit(9.9, 1000, 0, Outcome.SAVED);
        addEdit(5, 1, 1, Outcome.SAVED);
        addEdit(29.9, 1000, 0, Outcome.SAVED);
        addEdit(15, 1001, 0, Outcome.SAVED);
        addEdit(15, 1, 0, Outcome.REJECTED);
        addEdit(15, 1, 1, Outcome.REFUSED);
        addMachineSteps("worker-0", 18, 40, 0);

        assertThat(computeValue("goodput_per_s")).isEqualTo(1.0 / 20);
        assertThat(createReport("{metric: goodput_ratio, min: 0.5, per: [group], reference_phase: warmup}")
                        .limits())
                .containsExactly(
                        new LimitResult("goodput_ratio", "group=first", 0.5, 0.5, null, true),
                        new LimitResult("goodput_ratio", "group=second", 0.0, 0.5, null, false));
    }

    @Test
    void countsARefusalAsAFailureWithAFiniteOutcome() throws IOException {
        addEdit(15, 2, 0, Outcome.REFUSED);

        assertThat(computeValue("failed_fraction")).isEqualTo(1);
        assertThat(computeValue("ack_max_ms")).isInfinite();
        assertThat(computeValue("outcome_max_ms")).isEqualTo(2);
        assertThat(computeValue("lock_wait_max_ms")).isNull();
    }

    @Test
    void countsPlayersOfTheWorstPhase() throws IOException {
        samples.add(new Sample.PlayerPhase(0, 0, 50, 0, true, Sample.LoginState.ONLINE));
        samples.add(new Sample.PlayerPhase(1, 0, 20, 0, true, Sample.LoginState.ONLINE));
        samples.add(new Sample.PlayerPhase(1, 0, 19, 0, true, Sample.LoginState.ONLINE));
        samples.add(new Sample.PlayerPhase(1, 1, 20, 1, true, Sample.LoginState.QUEUED));
        samples.add(new Sample.PlayerPhase(1, 1, 20, 0, false, Sample.LoginState.UNANSWERED));
        samples.add(new Sample.PlayerPhase(1, 1, 0, 0, false, Sample.LoginState.NOT_REQUESTED));

        assertThat(computeValue("starved_player_fraction")).isEqualTo(0.5);
        assertThat(computeValue("online_player_count")).isEqualTo(2);
        assertThat(computeValue("online_player_count, phases: [warmup, steady]"))
                .isEqualTo(1);
        assertThat(computeValue("unanswered_login_count, phases: [warmup]")).isEqualTo(0);
        assertThat(computeValue("unanswered_login_count, phases: [warmup, steady]"))
                .isEqualTo(1);
    }

    @Test
    void comparesRatesAndQuarters() throws IOException {
        addEdit(5, 1, 0, Outcome.SAVED);
        addEdit(11, 9, 0, Outcome.SAVED);
        addEdit(16, 1, 0, Outcome.SAVED);
        addEdit(26, 2, 0, Outcome.SAVED);

        assertThat(computeValue("saved_rate_ratio, reference_phase: warmup")).isCloseTo(1.5, within(1e-9));
        assertThat(computeValue("ack_p99_drift_ratio")).isEqualTo(2);
    }

    @Test
    void reducesServerSamplesAndCountsOnlyUnplannedExits() throws IOException {
        for (int second = 0; second < 30; second++) {
            for (int worker = 0; worker < 2; worker++) {
                serverSamples.add(new ServerSample(
                        "worker-" + worker,
                        Role.WORKER,
                        second,
                        second + 1,
                        Map.of(
                                ServerSample.Series.TICKS,
                                20.0 - worker,
                                ServerSample.Series.CPU_SECONDS,
                                second < 10 ? 1 : 0.25),
                        List.of(),
                        Map.of()));
            }
        }
        faults.add(new FaultEvent("kill", List.of("worker-0"), 12.5, 15.5, null));
        exits.addAll(
                List.of(new RunRecord.ProcessExit("worker-0", 12, 13), new RunRecord.ProcessExit("worker-1", 3, 4)));

        assertThat(computeValue("ticks_per_s")).isEqualTo(19);
        assertThat(computeValue("server_cpu_cores")).isEqualTo(0.5);
        assertThat(computeValue("unplanned_process_exit_count")).isEqualTo(1);
    }

    @Test
    void unplannedExitFailsScenarioWithoutLimitOnExits() throws IOException {
        exits.add(new RunRecord.ProcessExit("worker-1", 3, 4));

        Report report = createReport("");

        assertThat(report.errors()).containsExactly("nodes exited without a fault: ids=[worker-1]");
        assertThat(report.passed()).isFalse();
        assertThat(createReport("{metric: unplanned_process_exit_count, max: 1}")
                        .errors())
                .isEmpty();
    }

    @Test
    void refusesResultsWithAMissingShard() throws IOException {
        createReport("");

        assertThatThrownBy(() -> RunResults.loadResults(List.of(directory.resolve("1")), Optional.empty()))
                .hasMessageContaining("shardCount=2 shardIndexes=[1]");
    }

    @Test
    void reportsSlowReadersInTheirOwnRowsAndOmitsThemFromLatencyAndFailureLimits() throws IOException {
        Scenario scenario = Scenarios.createSource().parseScenario();
        addEdit(15, 1, 0, Outcome.SAVED);
        addEdit(15, 900, ClientKind.SLOW_READER.toSampleGroup(0, scenario), Outcome.SAVED);
        addEdit(15, 900, ClientKind.SLOW_READER.toSampleGroup(1, scenario), Outcome.TIMED_OUT);

        Report report = createReport(
                "{metric: ack_max_ms, max: 2}, {metric: failed_fraction, max: 0}, {metric: ack_p99_ms, max: 2, groups: [second]}, {metric: saved_edit_count, min: 2}");

        assertThat(report.passed()).isTrue();
        assertThat(report.classes())
                .extracting(Report.ClassSummary::name)
                .containsExactly(
                        "group=first action=block_edit",
                        "group=first action=block_edit client=slow_reader",
                        "group=second action=block_edit client=slow_reader");
        assertThat(report.omittedClients().getLast().metrics()).containsEntry("failed_fraction", 1.0);
    }

    @Test
    void splitsTracesAndServerSamplesByVariant() throws IOException {
        for (int second : List.of(12, 15, 17)) {
            samples.add(new Sample.Trace(
                    second * 1_000_000L, 0, "trade", new long[] {second * 1000L, 0, 0, 0, 0, 0, 0, 0}));
            serverSamples.add(new ServerSample(
                    "worker-0",
                    Role.WORKER,
                    second,
                    second + 1,
                    Map.of(ServerSample.Series.CPU_SECONDS, second / 100.0),
                    List.of(),
                    Map.of("edit", 1.0 * second)));
        }
        createReport("");
        var measurements = Measurements.mergeResults(RunResults.loadResults(List.of(directory), Optional.empty()));

        List<VariantSummary> summaries = VariantSummary.summarizeVariants(Variants.parse("even;odd"), measurements);

        assertThat(summaries)
                .extracting(summary ->
                        summary.latencyBreakdown().getFirst().medianMs().get("total"))
                .containsExactly(12.0, 17.0);
        assertThat(summaries.getLast().cpuCoresByRole()).isEqualTo(Map.of("worker", 0.17));
        assertThat(summaries.getLast().messagesPerSecond()).isEqualTo(Map.of("sender=worker protocol=edit", 17.0));
    }

    @Test
    void breaksDownMedianAndSlowestEditsAndCountsMessages() throws IOException {
        samples.add(new Sample.Trace(5_000_000, 0, "trade", new long[] {900_000, 0, 0, 0, 0, 0, 0, 0}));
        for (int index = 0; index < 100; index++) {
            addEdit(15, 1, 0, Outcome.SAVED);
            samples.add(new Sample.Trace(
                    15_000_000, 0, "trade", new long[] {0, 1000, 0, 0, index < 2 ? 40_000 : 0, 0, 0, 3000}));
        }
        serverSamples.add(new ServerSample("worker-0", Role.WORKER, 12, 13, Map.of(), List.of(), Map.of("edit", 50.0)));

        Report report = createReport("");

        LatencyBreakdown breakdown = report.latencyBreakdown().getFirst();
        assertThat(breakdown.name()).isEqualTo("group=first action=trade");
        assertThat(List.of(breakdown.leaseWaitFraction(), breakdown.p99Ms(), breakdown.p99WithoutLeaseWaitMs()))
                .containsExactly(0.02, 44.0, 4.0);
        assertThat(breakdown.medianMs()).containsEntry("commit_log", 3.0).containsEntry("total", 4.0);
        assertThat(breakdown.slowestMs()).containsEntry("lease_wait", 40.0).containsEntry("total", 44.0);
        assertThat(report.messagesPerEdit()).isEqualTo(Map.of("sender=worker protocol=edit", 0.5));
    }

    @Test
    void comparesEachGatewaysLatencyWithThatOutsideItsCollections() throws IOException {
        for (int second = 10; second < 30; second++) {
            // The first gateway collects for 0.4 s until some time in second 15, and answers slowly from 14.7 s.
            Map<ServerSample.Series, Double> values =
                    Map.of(ServerSample.Series.COLLECTION_SECONDS, second == 15 ? 0.4 : 0.001);
            serverSamples.add(
                    new ServerSample("gateway-0", Role.GATEWAY, second, second + 1, values, List.of(), Map.of()));
            serverSamples.add(
                    new ServerSample("gateway-1", Role.GATEWAY, second, second + 1, Map.of(), List.of(), Map.of()));
        }
        for (long millis = 10_000; millis < 30_000; millis += 10) {
            samples.add(new Sample.GatewayEdit(1000 * millis, millis >= 14_700 && millis < 15_100 ? 1500 : 1000, 0));
            samples.add(new Sample.GatewayEdit(1000 * millis, 2000, 1));
        }

        assertThat(createReport("").collections())
                .containsExactly(
                        new CollectionEffect("gateway-0", 1, 400, 1.5, 1.0, 1.5),
                        new CollectionEffect("gateway-1", 0, 0, 2, 2.0, 1.0));
    }

    @Test
    void comparesLatencyWithReferencePhase() throws IOException {
        addEdit(5, 1, 0, Outcome.SAVED);
        addEdit(15, 2, 0, Outcome.SAVED);
        assertThat(computeValue("ack_p99_ratio, reference_phase: warmup")).isEqualTo(2);
    }

    @Test
    void sumsTransfersAndReportsStealTimeOncePerMachine() throws IOException {
        for (String node : List.of("worker-0", "worker-1")) {
            serverSamples.add(new ServerSample(
                    node,
                    Role.WORKER,
                    12,
                    13,
                    Map.of(ServerSample.Series.STEAL_SECONDS, 10.0, ServerSample.Series.STORE_TRANSFER_BYTES, 7.0),
                    List.of(),
                    Map.of()));
        }
        assertThat(computeValue("store_transfer_bytes")).isEqualTo(14);
        assertThat(createReport("").stealCoresByMachine()).isEqualTo(Map.of("servers first", 0.5, "bots host", 0.25));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void saysWhatLostShardsLeftUnchecked(int lostCount) throws IOException {
        IntStream.range(0, lostCount).forEach(lostShards::add);

        Report report = createReport("");
        report.writeFiles(directory);

        assertThat(report.passed()).isFalse();
        assertThat(report.unchecked().getFirst()).endsWith("shard_indexes=" + lostShards);
        assertThat(directory.resolve("report.html")).content().contains("item_conservation");
    }

    @Test
    void reportsTheLatencyAndRecoveryOfEachShard() throws IOException {
        addEdit(5, 900, 0, Outcome.SAVED);
        addEdit(5, 900, 0, Outcome.SAVED);
        addEdit(22.5, 1, 0, Outcome.SAVED);
        addEdit(22.5, 256, 0, Outcome.SAVED);
        faults.add(new FaultEvent("pause", List.of("worker-0"), 15, 20, null));

        assertThat(createReport("").shards())
                .containsExactly(
                        new ShardTimes(0, "host", new ShardSummary.Milestones(-5, -2, 30, 0.1), 1.0, 1.0, List.of(0.0)),
                        new ShardTimes(
                                1, "host", new ShardSummary.Milestones(-5, -3, 30, 0.1), 256.0, 256.0, List.of(3.0)));
    }

    private void addEdit(double scheduledSeconds, long durationMillis, int groupIndex, Outcome outcome) {
        samples.add(new Sample.Edit(
                Math.round(scheduledSeconds * 1e6),
                durationMillis * 1000,
                groupIndex,
                Action.Type.BLOCK_EDIT,
                outcome,
                0,
                List.of(2L)));
    }

    private void addMachineSteps(String node, int second, long savedCount, long missedCount) {
        var steps = new ServerSample.MachineSteps("set0_chunks0", Map.of(1000L, savedCount), 0, missedCount);
        serverSamples.add(new ServerSample(node, Role.WORKER, second, second + 1, Map.of(), List.of(steps), Map.of()));
    }

    private Double computeValue(String metricAndOptions) throws IOException {
        return createReport("{max: 0, metric: " + metricAndOptions + "}")
                .limits()
                .getFirst()
                .value();
    }

    /** Deals the samples to two shards, and reads all results back from their files. */
    private Report createReport(String limits) throws IOException {
        ScenarioSource source = Scenarios.createSource(
                "machines: {timers: {count: 1, region: town, topology: one_per_chunk, period_ticks: 20}}",
                "pass_criteria: {limits: [" + limits + "]}");
        for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
            if (lostShards.contains(shardIndex)) {
                continue;
            }
            Path shardDirectory = Files.createDirectories(directory.resolve(String.valueOf(shardIndex)));
            try (var log = new SampleLog(shardDirectory)) {
                IntStream.iterate(shardIndex, index -> index < samples.size(), index -> index + 2)
                        .mapToObj(samples::get)
                        .forEach(log::addSample);
            }
            Json.MAPPER.writeValue(
                    shardDirectory.resolve(ShardSummary.FILE_NAME).toFile(),
                    new ShardSummary(
                            source,
                            shardIndex,
                            2,
                            "host",
                            0,
                            0.0,
                            0,
                            0.25,
                            List.of(),
                            List.of(),
                            Map.of(),
                            new ShardSummary.Milestones(-5, -2 - shardIndex, 30, 0.1)));
        }
        Json.MAPPER.writeValue(
                directory.resolve(RunRecord.FILE_NAME).toFile(),
                new RunRecord(
                        serverSamples,
                        faults,
                        exits,
                        List.of(),
                        List.of(),
                        null,
                        new RunRecord.Setting(
                                source, 2, 0, Map.of("worker-0", "first", "worker-1", "first"), lostShards)));
        RunResults results = RunResults.loadResults(List.of(directory), Optional.empty());
        return Report.createReport(results, Measurements.mergeResults(results), Map.of("durability", true), List.of());
    }
}
