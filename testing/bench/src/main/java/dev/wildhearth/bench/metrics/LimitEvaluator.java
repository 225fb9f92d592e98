package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Metric.Latency;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a limit's filters, splits the samples into its classes and compares each value with its bounds. */
public record LimitEvaluator(Measurements measurements) {
    /** The label of a result that is not split into classes. */
    public static final String ALL_CLASSES = "all";

    /** Events that need not occur. One that starts and never ends is sampled as infinite, so none is no violation. */
    private static final Set<Latency> OPTIONAL_EVENTS = EnumSet.of(
            Latency.RECONNECT, Latency.CHUNK_LOAD, Latency.VIEW_LOAD, Latency.FIRST_CHUNK_EDIT_ACK, Latency.LOGIN_WAIT);

    /** Returns one result for each non-empty class, or one without a value if all are empty. */
    public List<LimitResult> evaluateLimit(Limit limit) {
        List<LimitResult> results = evaluateClasses(limit, kind -> MetricCalculator.coversKind(limit.metric(), kind));
        if (!results.isEmpty()) {
            return results;
        }
        boolean isOptional = limit.metric() instanceof Metric.LatencyStatistic statistic
                && OPTIONAL_EVENTS.contains(statistic.latency());
        boolean hasOnlyOmittedSamples = !evaluateClasses(limit, _ -> true).isEmpty();
        return List.of(createResult(
                limit,
                "",
                null,
                hasOnlyOmittedSamples || (isOptional && limit.min().isEmpty())));
    }

    /** Returns one result for each non-empty class of the clients that {@code kindFilter} selects. */
    public List<LimitResult> evaluateClasses(Limit limit, Predicate<ClientKind> kindFilter) {
        var calculator = new MetricCalculator(measurements);
        var results = new ArrayList<LimitResult>();
        splitByPhase(limit, selectSamples(limit).filterClasses(sampleClass -> kindFilter.test(sampleClass.kind())))
                .forEach((phaseLabel, phaseSelection) -> splitByClass(limit, phaseSelection)
                        .forEach((classLabel, selection) -> calculator
                                .computeValue(limit, selection)
                                .ifPresent(value -> {
                                    boolean passed = value >= limit.min().orElse(value)
                                            && value <= limit.max().orElse(value);
                                    results.add(createResult(
                                            limit, (phaseLabel + " " + classLabel).strip(), value, passed));
                                })));
        return results;
    }

    /** Returns the largest value of any class over the measured phases. */
    public Optional<Double> computeWorstValue(String metricName, Limit.Dimension... per) {
        return evaluateLimit(Limit.createUnbounded(metricName, per)).stream()
                .flatMap(result -> Stream.ofNullable(result.value()))
                .max(Double::compare);
    }

    public Map<String, Double> computeCpuCoresByRole() {
        return computeRates(
                ServerSample.Series.CPU_SECONDS, sample -> sample.role().toString());
    }

    /** Returns the mean rate of {@code series} in the measured phases, summed over the nodes with each key. */
    public Map<String, Double> computeRates(ServerSample.Series series, Function<ServerSample, String> getKey) {
        Selection selection = selectMeasured();
        var ratesByKey = new TreeMap<String, Double>();
        measurements.getRun().serverSamples().stream()
                .collect(Collectors.groupingBy(getKey))
                .forEach((key, samples) -> new ServerStatistics(samples, selection)
                        .computeRate(series)
                        .ifPresent(rate -> ratesByKey.put(key, rate)));
        return ratesByKey;
    }

    /** Returns the messages sent per saved edit or machine step in the measured phases, by sender's role and protocol. */
    public Map<String, Double> computeMessagesPerEdit() {
        Selection selection = selectMeasured();
        double editCount = selection.sumCounts(aggregate -> aggregate.savedCount);
        var countsByLink = new TreeMap<String, Double>();
        for (ServerSample sample : measurements.getRun().serverSamples()) {
            if (editCount > 0 && selection.contains(sample.getEventSeconds())) {
                sample.sentMessagesByProtocol()
                        .forEach((protocol, count) ->
                                countsByLink.merge(sample.formatLink(protocol), count / editCount, Double::sum));
            }
        }
        return countsByLink;
    }

    /** Returns the number of machine steps that failed or were skipped in the measured phases. */
    public double countMissedMachineSteps() {
        return selectMeasured().filterClasses(SampleClass::isMachineStep).sumCounts(aggregate -> aggregate.failedCount);
    }

    private Selection selectMeasured() {
        return measurements
                .selectAll()
                .filterSegments(segment -> segment.phase().isMeasured());
    }

    private Selection selectSamples(Limit limit) {
        return measurements
                .selectAll()
                .filterSegments(segment -> limit.phases().isEmpty()
                        ? segment.phase().isMeasured()
                        : limit.phases().contains(segment.phase().name()))
                .filterSegments(segment -> measurements.getRun().faults().stream()
                        .noneMatch(fault -> segment.startSeconds() >= fault.startSeconds()
                                && segment.startSeconds() < fault.startSeconds() + limit.excludeAfterFaultSeconds()))
                .filterSegments(segment -> !limit.isOnlyDuringFaults()
                        || measurements.getRun().faults().stream()
                                .anyMatch(fault -> segment.startSeconds() >= fault.startSeconds()
                                        && segment.startSeconds() < fault.endSeconds()))
                .filterClasses(sampleClass -> sampleClass.matchesFilters(limit));
    }

    private static Map<String, Selection> splitByPhase(Limit limit, Selection selection) {
        if (!limit.per().contains(Limit.Dimension.PHASE)) {
            return Map.of("", selection);
        }
        var selections = new LinkedHashMap<String, Selection>();
        selection
                .listPhases()
                .forEach(phase -> selections.put(
                        "phase=" + phase.name(),
                        selection.filterSegments(segment -> segment.phase().equals(phase))));
        return selections;
    }

    private static Map<String, Selection> splitByClass(Limit limit, Selection selection) {
        var selections = new LinkedHashMap<String, Selection>();
        for (SampleClass sampleClass : selection.listClasses()) {
            if (MetricCalculator.isDefinedForClass(limit.metric(), sampleClass)) {
                selections.computeIfAbsent(
                        sampleClass.formatLabel(limit.per()),
                        label -> selection.filterClasses(
                                other -> other.formatLabel(limit.per()).equals(label)));
            }
        }
        return selections.isEmpty() ? Map.of("", selection) : selections;
    }

    private static LimitResult createResult(Limit limit, String label, @Nullable Double value, boolean passed) {
        return new LimitResult(
                limit.metric().getName(),
                label.isEmpty() ? ALL_CLASSES : label,
                value,
                limit.min().orElse(null),
                limit.max().orElse(null),
                passed);
    }
}
