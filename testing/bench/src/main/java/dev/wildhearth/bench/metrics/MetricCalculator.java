package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.result.ServerSample.Series;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.bench.scenario.Plugin;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.runtime.Role;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Defines each metric. A value is empty if the selection has no samples for it. */
record MetricCalculator(Measurements measurements) {
    /** Returns whether {@code metric} has a value of its own for {@code sampleClass}. */
    static boolean isDefinedForClass(Metric metric, SampleClass sampleClass) {
        return switch (metric) {
            case Metric.LatencyStatistic _ -> true;
            case Metric.Scalar scalar ->
                switch (scalar) {
                    case FAILED_FRACTION,
                            RULE_REJECTED_FRACTION,
                            SAVED_RATE_RATIO,
                            ACK_P99_RATIO,
                            ACK_P99_DRIFT_RATIO,
                            SAVED_EDIT_COUNT,
                            SAVED_EDITS_PER_S -> !sampleClass.action().isEmpty();
                    case GOODPUT_PER_S, GOODPUT_RATIO ->
                        !sampleClass.action().isEmpty() && !sampleClass.isMachineStep();
                    case EGRESS_BYTES_PER_PLAYER_S,
                            LOST_MESSAGE_FRACTION,
                            ENTITY_BYTES_PER_PLAYER_S,
                            VISIBLE_ENTITY_COUNT,
                            ENTITY_VIEW_ERROR_COUNT,
                            STARVED_PLAYER_FRACTION,
                            ONLINE_PLAYER_COUNT,
                            UNANSWERED_LOGIN_COUNT -> sampleClass.action().isEmpty();
                    default -> false;
                };
        };
    }

    /** Returns whether a limit on {@code metric} includes clients of {@code kind}. The bots' own lag is no server's latency. */
    static boolean coversKind(Metric metric, ClientKind kind) {
        return kind == ClientKind.NORMAL
                || switch (metric) {
                    case Metric.LatencyStatistic statistic ->
                        kind == ClientKind.SLOW_READER
                                && (statistic.latency() == Metric.Latency.GENERATOR_LAG
                                        || statistic.latency() == Metric.Latency.GENERATOR_READ_LAG);
                    case Metric.Scalar scalar ->
                        switch (scalar) {
                            case FAILED_FRACTION,
                                    RULE_REJECTED_FRACTION,
                                    ACK_P99_RATIO,
                                    ACK_P99_DRIFT_RATIO,
                                    GOODPUT_PER_S,
                                    GOODPUT_RATIO,
                                    STARVED_PLAYER_FRACTION,
                                    ONLINE_PLAYER_COUNT,
                                    UNANSWERED_LOGIN_COUNT -> false;
                            default -> true;
                        };
                };
    }

    Optional<Double> computeValue(Limit limit, Selection selection) {
        if (selection.segments().isEmpty()) {
            return Optional.empty();
        }
        return switch (limit.metric()) {
            case Metric.LatencyStatistic(Metric.Latency latency, Metric.Statistic statistic) ->
                selection.mergeLatencies(latency).computeMillis(statistic);
            case Metric.Scalar scalar -> computeScalar(scalar, limit, selection);
        };
    }

    private Optional<Double> computeScalar(Metric.Scalar metric, Limit limit, Selection selection) {
        RunRecord run = measurements.getRun();
        var servers = new ServerStatistics(run.serverSamples(), selection);
        List<FaultEvent> faults = run.faults().stream()
                .filter(fault -> selection.contains(fault.startSeconds()))
                .toList();
        return switch (metric) {
            case FAILED_FRACTION -> computeFraction(selectEdits(limit, selection), aggregate -> aggregate.failedCount);
            case RULE_REJECTED_FRACTION ->
                computeFraction(selectEdits(limit, selection), aggregate -> aggregate.rejectedCount);
            case LOST_MESSAGE_FRACTION ->
                divide(
                        selection.sumCounts(aggregate -> aggregate.savedMessageCount - aggregate.deliveredMessageCount),
                        selection.sumCounts(aggregate -> aggregate.savedMessageCount));
            case RECOVERY_S ->
                selection.listPhases().stream()
                        .flatMap(phase -> computeRecoverySeconds(phase).stream())
                        .max(Double::compare);
            case REDUNDANCY_RESTORED_S ->
                (faults.isEmpty() ? run.faults() : faults)
                        .stream()
                                .flatMap(fault -> Stream.ofNullable(fault.redundancyRestoredSeconds()))
                                .max(Double::compare);
            case STORE_TRANSFER_BYTES -> servers.countEvents(Series.STORE_TRANSFER_BYTES);
            case SAVED_RATE_RATIO ->
                divide(computeSavedRate(selection), computeSavedRate(selectReference(limit, selection)));
            case ACK_P99_RATIO ->
                computeAckP99(selection)
                        .flatMap(millis -> computeAckP99(selectReference(limit, selection))
                                .filter(Double::isFinite)
                                .flatMap(referenceMillis -> divide(millis, referenceMillis)));
            case ACK_P99_DRIFT_RATIO -> computeDrift(selection, MetricCalculator::computeAckP99);
            case MEMORY_DRIFT_RATIO -> computeDrift(selection, this::computeMeanMemory);
            case SAVED_EDIT_COUNT -> Optional.of(selection.sumCounts(aggregate -> aggregate.savedCount));
            case SAVED_EDITS_PER_S -> Optional.of(computeSavedRate(selection));
            case GOODPUT_PER_S -> Optional.of(computeGoodput(selection));
            case GOODPUT_RATIO -> divide(computeGoodput(selection), computeGoodput(selectReference(limit, selection)));
            case STARVED_PLAYER_FRACTION ->
                divide(
                        selection.sumCounts(aggregate -> aggregate.starvedPlayerCount),
                        selection.sumCounts(aggregate -> aggregate.activePlayerCount));
            case ONLINE_PLAYER_COUNT ->
                sumCountsByPhase(selection, aggregate -> aggregate.onlinePlayerCount)
                        .min(Double::compare);
            case UNANSWERED_LOGIN_COUNT ->
                sumCountsByPhase(selection, aggregate -> aggregate.unansweredLoginCount)
                        .max(Double::compare);
            case TICKS_PER_S -> servers.computeLowestRate(Role.WORKER, Series.TICKS);
            case DISTINCT_CHUNKS_READ -> Optional.of(countDistinctChunks(selection));
            case OUTSTANDING_LEASES_AT_FAULT ->
                faults.stream()
                        .min(Comparator.comparingDouble(FaultEvent::startSeconds))
                        .flatMap(fault -> servers.findGaugeBefore(Series.LEASES, fault.startSeconds()));
            case EXPIRED_SESSION_COUNT -> servers.countEvents(Series.EXPIRED_SESSIONS);
            case PEAK_LOCK_REQUESTS_PER_S ->
                servers.sumBySecond(sample -> sample.getRate(Series.LOCK_REQUESTS)).stream()
                        .max(Double::compare);
            case STALE_WRITES_REJECTED -> servers.countEvents(Series.STALE_WRITES);
            case UNPLANNED_PROCESS_EXIT_COUNT -> countUnplannedExits(limit, selection);
            case SERVER_CPU_CORES -> servers.computeRate(Series.CPU_SECONDS);
            case SERVER_MEMORY_GIB ->
                servers.sumBySecond(sample -> sample.getValue(Series.MEMORY_BYTES) / (1L << 30)).stream()
                        .max(Double::compare);
            case DISK_BYTES_PER_EDIT ->
                servers.computeRate(Series.DISK_BYTES)
                        .flatMap(
                                rate -> divide(rate, computeSavedRate(new Selection(selection.segments(), _ -> true))));
            case ENTITY_STEPS_PER_S -> sumRates(selection, Series.ENTITY_SAVED_STEPS, Series.ENTITY_IDLE_STEPS);
            case ENTITY_COMMITS_PER_S -> computeEntityCommitRate(selection);
            case ENTITY_COMMITS_PER_MOB_S ->
                computeEntityCommitRate(selection)
                        .flatMap(rate -> divide(
                                rate,
                                measurements.getScenario().plugin().setupSteps().stream()
                                        .mapToInt(Plugin.SetupStep::count)
                                        .sum()));
            case ENTITY_COMMIT_DRIFT_RATIO -> computeDrift(selection, this::computeEntityCommitRate);
            case ENTITY_BYTES_PER_PLAYER_S -> computeMeanPerPlayer(selection, Sample.EntityCounts::byteCount);
            case VISIBLE_ENTITY_COUNT -> computeMeanPerPlayer(selection, Sample.EntityCounts::visibleCount);
            case ENTITY_VIEW_ERROR_COUNT -> sumEntityCounts(selection, Sample.EntityCounts::errorCount);
            case EGRESS_BYTES_PER_PLAYER_S ->
                divide(
                        selection.sumCounts(aggregate -> aggregate.egressBytes),
                        selection.sumCounts(aggregate -> aggregate.playerSeconds));
        };
    }

    private Optional<Double> computeEntityCommitRate(Selection selection) {
        return sumRates(selection, Series.ENTITY_SAVED_STEPS, Series.ENTITY_CROSSINGS);
    }

    /** Returns empty unless one of the counters has risen. */
    private Optional<Double> sumRates(Selection selection, Series... counters) {
        var servers = new ServerStatistics(measurements.getRun().serverSamples(), selection);
        return Stream.of(counters)
                .flatMap(series -> servers.computeRate(series).stream())
                .reduce(Double::sum)
                .filter(rate -> rate > 0);
    }

    private static Optional<Double> computeMeanPerPlayer(
            Selection selection, ToLongFunction<Sample.EntityCounts> counter) {
        return sumEntityCounts(selection, counter)
                .flatMap(sum -> divide(sum, selection.sumCounts(aggregate -> aggregate.playerSeconds)));
    }

    /** Returns empty unless a viewer has seen an entity. */
    private static Optional<Double> sumEntityCounts(Selection selection, ToLongFunction<Sample.EntityCounts> counter) {
        return Optional.of(selection.sumCounts(aggregate -> counter.applyAsLong(aggregate.entityCounts)))
                .filter(_ -> selection.sumCounts(aggregate -> aggregate.entityCounts.visibleCount()) > 0);
    }

    /** Machine steps have no client timeout. They count only if the limit names them. */
    private static Selection selectEdits(Limit limit, Selection selection) {
        Selection playerEdits = selection.filterClasses(sampleClass -> !sampleClass.isMachineStep());
        return limit.groups().isEmpty() && limit.actions().isEmpty() ? playerEdits : selection;
    }

    private static Optional<Double> computeFraction(Selection selection, ToLongFunction<Aggregate> counter) {
        return divide(selection.sumCounts(counter), selection.sumCounts(aggregate -> aggregate.scheduledCount));
    }

    private static Optional<Double> computeAckP99(Selection selection) {
        return selection.mergeLatencies(Metric.Latency.ACK).computeMillis(Metric.Statistic.P99);
    }

    private static double computeSavedRate(Selection selection) {
        return selection.sumCounts(aggregate -> aggregate.savedCount) / selection.computeDurationSeconds();
    }

    private static double computeGoodput(Selection selection) {
        return selection.sumCounts(aggregate -> aggregate.goodputCount) / selection.computeDurationSeconds();
    }

    /** Returns one sum for each phase whose end is selected. */
    private static Stream<Double> sumCountsByPhase(Selection selection, ToLongFunction<Aggregate> counter) {
        return selection.segments().stream()
                .filter(segment -> segment.endSeconds() >= segment.phase().getEndSeconds())
                .map(segment -> new Selection(List.of(segment), selection.classFilter()).sumCounts(counter));
    }

    private Selection selectReference(Limit limit, Selection selection) {
        Scenario scenario = measurements.getScenario();
        Phase reference = limit.referencePhase()
                .map(scenario::getPhase)
                .or(() -> scenario.phases().stream().filter(Phase::isMeasured).findFirst())
                .orElseThrow();
        return measurements
                .selectAll()
                .filterSegments(segment -> segment.phase().equals(reference))
                .filterClasses(selection.classFilter());
    }

    /** A fault that outlasts the phase counts from its injection. */
    private Optional<Double> computeRecoverySeconds(Phase phase) {
        return measurements.getRun().faults().stream()
                .filter(fault -> fault.startSeconds() < phase.getEndSeconds())
                .map(fault -> fault.endSeconds() < phase.getEndSeconds() ? fault.endSeconds() : fault.startSeconds())
                .max(Double::compare)
                .map(revertSeconds -> measurements.getTimeline().computeRecoverySeconds(revertSeconds, phase));
    }

    private static Optional<Double> computeDrift(Selection selection, Function<Selection, Optional<Double>> statistic) {
        return selection.listPhases().stream()
                .map(phase ->
                        selection.filterSegments(segment -> segment.phase().equals(phase)))
                .flatMap(phase -> statistic
                        .apply(phase.filterSegments(segment -> segment.getQuarter() == 3))
                        .flatMap(last -> statistic
                                .apply(phase.filterSegments(segment -> segment.getQuarter() == 1))
                                .flatMap(second -> divide(last, second)))
                        .stream())
                .max(Double::compare);
    }

    private Optional<Double> computeMeanMemory(Selection selection) {
        Collection<Double> totals = new ServerStatistics(measurements.getRun().serverSamples(), selection)
                .sumBySecond(sample -> sample.getValue(Series.MEMORY_BYTES));
        return divide(totals.stream().reduce(0.0, Double::sum), totals.size());
    }

    private static double countDistinctChunks(Selection selection) {
        var chunkIds = new LongOpenHashSet();
        selection.segments().forEach(segment -> chunkIds.addAll(segment.readChunkIds()));
        return chunkIds.size();
    }

    /** Unless the limit distinguishes phases, an exit during an unmeasured phase counts too. */
    private Optional<Double> countUnplannedExits(Limit limit, Selection selection) {
        boolean coversRun = limit.phases().isEmpty() && !limit.per().contains(Limit.Dimension.PHASE);
        RunRecord run = measurements.getRun();
        long exitCount = run.listUnplannedExits().stream()
                .filter(exit -> coversRun || selection.contains(exit.afterSeconds()))
                .count();
        return run.serverSamples().isEmpty() ? Optional.empty() : Optional.of((double) exitCount);
    }

    private static Optional<Double> divide(double dividend, double divisor) {
        return divisor > 0
                ? Optional.of(Double.isInfinite(dividend) ? dividend : dividend / divisor)
                : Optional.empty();
    }
}
