package dev.wildhearth.bench.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import dev.wildhearth.bench.metrics.CollectionEffect;
import dev.wildhearth.bench.metrics.LatencyBreakdown;
import dev.wildhearth.bench.metrics.LimitEvaluator;
import dev.wildhearth.bench.metrics.LimitResult;
import dev.wildhearth.bench.metrics.Measurements;
import dev.wildhearth.bench.metrics.ShardTimes;
import dev.wildhearth.bench.metrics.Timeline;
import dev.wildhearth.bench.metrics.VariantSummary;
import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.RunResults;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Limit.Dimension;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.runtime.Variants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The contents of {@code report.json}.
 *
 * @param errors reasons other than limits and invariants for which the run is invalid
 * @param unchecked what the loss of bot machines left unmeasured and unchecked
 * @param omittedClients the groups of slow readers and abusive players, which latency and failure limits omit
 * @param stealCoresByMachine processor time per second that a machine's hypervisor gave to others
 */
public record Report(
        String scenario,
        String size,
        boolean passed,
        List<String> unsupported,
        List<String> errors,
        List<String> unchecked,
        Map<String, Boolean> invariants,
        List<String> violations,
        List<LimitResult> limits,
        Map<String, Double> summary,
        List<ClassSummary> classes,
        List<ClassSummary> omittedClients,
        List<LatencyBreakdown> latencyBreakdown,
        List<CollectionEffect> collections,
        List<VariantSummary> variants,
        Map<String, Double> messagesPerEdit,
        Map<String, Double> cpuCoresByRole,
        Map<String, Double> stealCoresByMachine,
        List<ShardTimes> shards,
        Map<String, Long> rejectionCounts,
        List<FaultEvent> faults,
        List<Timeline.Point> timeline) {
    private static final double MAX_GENERATOR_LAG_MILLIS = 5;

    /** Columns of the table of classes. */
    static final List<String> CLASS_METRICS =
            List.of("saved_edits_per_s", "ack_p50_ms", "ack_p99_ms", "ack_max_ms", "rule_rejected_fraction");

    /** Columns of the table of omitted clients. */
    static final List<String> OMITTED_CLIENT_METRICS = List.of(
            "ack_p99_ms",
            "failed_fraction",
            "visibility_p99_ms",
            "chunk_load_p99_ms",
            "reconnect_p99_ms",
            "egress_bytes_per_player_s");

    public record ClassSummary(String name, Map<String, Double> metrics) {}

    public static Report createReport(
            RunResults results, Measurements measurements, Map<String, Boolean> invariants, List<String> violations) {
        Scenario scenario = results.scenario();
        var evaluator = new LimitEvaluator(measurements);
        Collection<ShardSummary> shards = results.shardsByDirectory().values();
        List<LimitResult> limits = scenario.limits().stream()
                .flatMap(limit -> evaluator.evaluateLimit(limit).stream())
                .toList();
        List<String> unsupported = listUnsupported(results);
        var errors = new ArrayList<>(results.run().errors());
        shards.forEach(
                shard -> shard.errors().forEach(error -> errors.add("shard " + shard.shardIndex() + ": " + error)));
        evaluator
                .computeWorstValue("generator_lag_p99_ms")
                .filter(lag -> lag > MAX_GENERATOR_LAG_MILLIS)
                .ifPresent(lag -> errors.add("the load generator was too slow: generator_lag_p99_ms=%s max=%s"
                        .formatted(lag, MAX_GENERATOR_LAG_MILLIS)));
        if (limits.stream().noneMatch(limit -> limit.metric().equals("online_player_count"))
                && evaluator
                        .computeWorstValue("login_wait_max_ms")
                        .filter(wait -> wait >= Double.MAX_VALUE)
                        .isPresent()) {
            errors.add("players never left the login queue, so the load was lower than the scenario's");
        }
        List<String> exitedNodes = results.run().listUnplannedExits().stream()
                .map(RunRecord.ProcessExit::node)
                .distinct()
                .toList();
        if (!exitedNodes.isEmpty()
                && limits.stream().noneMatch(limit -> limit.metric().equals("unplanned_process_exit_count"))) {
            errors.add("nodes exited without a fault: ids=" + exitedNodes);
        }
        double memoryLimitGib = scenario.deployment().serverMemoryLimitGib().orElse(Double.POSITIVE_INFINITY);
        evaluator
                .computeWorstValue("server_memory_gib")
                .filter(memoryGib -> memoryGib > memoryLimitGib)
                .ifPresent(memoryGib ->
                        errors.add("the servers exceeded their memory: server_memory_gib=%s server_memory_limit_gib=%s"
                                .formatted(memoryGib, memoryLimitGib)));
        var cpuCores = new LinkedHashMap<>(evaluator.computeCpuCoresByRole());
        cpuCores.put("bots", shards.stream().mapToDouble(ShardSummary::cpuCores).sum());
        var rejectionCounts = new TreeMap<String, Long>();
        shards.forEach(shard ->
                shard.rejectionCounts().forEach((reason, count) -> rejectionCounts.merge(reason, count, Long::sum)));
        boolean passed = unsupported.isEmpty()
                && errors.isEmpty()
                && results.run().listLostShards().isEmpty()
                && !invariants.isEmpty()
                && !invariants.containsValue(false)
                && limits.stream().allMatch(LimitResult::passed);
        return new Report(
                scenario.name(),
                Names.formatName(scenario.size()),
                passed,
                unsupported,
                errors,
                listUnchecked(results),
                invariants,
                violations,
                limits,
                computeSummary(evaluator, results.run()),
                summarizeClasses(
                        evaluator, EnumSet.allOf(ClientKind.class), CLASS_METRICS, Dimension.GROUP, Dimension.ACTION),
                summarizeClasses(
                        evaluator,
                        EnumSet.complementOf(EnumSet.of(ClientKind.NORMAL)),
                        OMITTED_CLIENT_METRICS,
                        Dimension.GROUP),
                measurements.listBreakdowns(),
                CollectionEffect.listEffects(measurements),
                VariantSummary.summarizeVariants(Variants.CURRENT, measurements),
                evaluator.computeMessagesPerEdit(),
                cpuCores,
                computeStealCores(evaluator, results),
                measurements.listShardTimes(),
                rejectionCounts,
                results.run().faults(),
                measurements.getTimeline().listPoints());
    }

    /** Writes {@code report.json} and {@code report.html}. JSON has no infinity, so the largest double stands for it. */
    public void writeFiles(Path outputDirectory) throws IOException {
        Files.createDirectories(outputDirectory);
        try (JsonGenerator generator = Json.MAPPER
                .createGenerator(Files.newOutputStream(outputDirectory.resolve("report.json")))
                .useDefaultPrettyPrinter()) {
            Json.MAPPER.writeValue(
                    new JsonGeneratorDelegate(generator) {
                        @Override
                        public void writeNumber(double value) throws IOException {
                            super.writeNumber(Math.min(value, Double.MAX_VALUE));
                        }
                    },
                    this);
        }
        Files.writeString(outputDirectory.resolve("report.html"), HtmlReport.formatPage(this));
    }

    private static List<String> listUnchecked(RunResults results) {
        List<Integer> lostShards = results.run().listLostShards();
        return lostShards.isEmpty()
                ? List.of()
                : List.of(
                        "metrics and limits omit the players of lost shards, whose load may have stopped: shard_indexes="
                                + lostShards,
                        "checked only for the other shards' players: durability, exactly_once, atomicity, rejected_not_applied, no_isolated_saves, monotonic_views, no_unsaved_views, convergence",
                        "not checked, because it needs every request: item_conservation");
    }

    /** Every node and shard of a machine reports that machine's value. A node that was down reports less. */
    private static Map<String, Double> computeStealCores(LimitEvaluator evaluator, RunResults results) {
        var coresByMachine = new TreeMap<String, Double>();
        RunRecord.Setting setting = results.run().setting();
        if (setting != null) {
            evaluator
                    .computeRates(ServerSample.Series.STEAL_SECONDS, ServerSample::node)
                    .forEach((node, cores) -> coresByMachine.merge(
                            "servers " + setting.hostsByNode().get(node), cores, Math::max));
        }
        results.shardsByDirectory()
                .values()
                .forEach(shard -> coresByMachine.merge("bots " + shard.hostName(), shard.stealCores(), Math::max));
        return coresByMachine;
    }

    private static List<String> listUnsupported(RunResults results) {
        Collection<ShardSummary> shards = results.shardsByDirectory().values();
        var unsupported = new LinkedHashSet<>(results.run().unsupported());
        shards.forEach(shard -> unsupported.addAll(shard.unsupported()));
        long hostCount = shards.stream().map(ShardSummary::hostName).distinct().count();
        int botMachineCount = results.scenario().deployment().botMachineCount();
        if (hostCount < botMachineCount && results.run().listLostShards().isEmpty()) {
            unsupported.add(
                    "deployment.bot_machine_count: requested=%d actual=%d".formatted(botMachineCount, hostCount));
        }
        if (hostCount > 1 && shards.stream().anyMatch(shard -> shard.clockDriftRatio() == null)) {
            unsupported.add("visibility: clock offsets between machines are measured only with --coordinator");
        }
        if (results.run().faults().size() < results.scenario().faults().size()) {
            unsupported.add("faults: requested=%d injected=%d"
                    .formatted(
                            results.scenario().faults().size(),
                            results.run().faults().size()));
        }
        return List.copyOf(unsupported);
    }

    private static Map<String, Double> computeSummary(LimitEvaluator evaluator, RunRecord run) {
        var summary = new LinkedHashMap<String, Double>();
        evaluator
                .computeWorstValue("ack_p99_ms", Dimension.GROUP, Dimension.ACTION)
                .ifPresent(value -> summary.put("worst_class_ack_p99_ms", value));
        for (Metric metric : Metric.listAll()) {
            evaluator.computeWorstValue(metric.getName()).ifPresent(value -> summary.put(metric.getName(), value));
        }
        summary.put("missed_machine_step_count", evaluator.countMissedMachineSteps());
        if (run.roundTripMillis() != null) {
            summary.put("inter_zone_round_trip_ms", run.roundTripMillis());
        }
        return summary;
    }

    private static List<ClassSummary> summarizeClasses(
            LimitEvaluator evaluator, Set<ClientKind> kinds, List<String> metrics, Dimension... per) {
        var classes = new LinkedHashMap<String, ClassSummary>();
        for (ClientKind kind : kinds) {
            String suffix = kind == ClientKind.NORMAL ? "" : " client=" + Names.formatName(kind);
            for (String metric : metrics) {
                for (LimitResult result : evaluator.evaluateClasses(Limit.createUnbounded(metric, per), kind::equals)) {
                    // A rate exists even without samples, and then has no class.
                    if (result.value() != null
                            && (kind == ClientKind.NORMAL || !result.className().equals(LimitEvaluator.ALL_CLASSES))) {
                        classes.computeIfAbsent(
                                        result.className() + suffix,
                                        name -> new ClassSummary(name, new LinkedHashMap<>()))
                                .metrics()
                                .put(metric, result.value());
                    }
                }
            }
        }
        return List.copyOf(classes.values());
    }
}
