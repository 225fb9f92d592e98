package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Phase;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The samples to which one value of a metric refers. */
record Selection(List<Segment> segments, Predicate<SampleClass> classFilter) {
    Selection filterSegments(Predicate<Segment> filter) {
        return new Selection(segments.stream().filter(filter).toList(), classFilter);
    }

    Selection filterClasses(Predicate<SampleClass> filter) {
        return new Selection(segments, classFilter.and(filter));
    }

    List<Phase> listPhases() {
        return segments.stream().map(Segment::phase).distinct().toList();
    }

    List<SampleClass> listClasses() {
        return segments.stream()
                .flatMap(segment -> segment.aggregates().keySet().stream())
                .filter(classFilter)
                .distinct()
                .sorted(SampleClass.ORDER)
                .toList();
    }

    boolean contains(double timeSeconds) {
        return segments.stream().anyMatch(segment -> segment.contains(timeSeconds));
    }

    double computeDurationSeconds() {
        return computeOverlapSeconds(0, Double.POSITIVE_INFINITY);
    }

    double computeOverlapSeconds(double startSeconds, double endSeconds) {
        return segments.stream()
                .mapToDouble(segment -> Math.max(
                        0, Math.min(endSeconds, segment.endSeconds()) - Math.max(startSeconds, segment.startSeconds())))
                .sum();
    }

    double sumCounts(ToLongFunction<Aggregate> counter) {
        return (double) streamAggregates().mapToLong(counter).sum();
    }

    Latencies mergeLatencies(Metric.Latency metric) {
        var merged = new Latencies();
        streamAggregates().forEach(aggregate -> merged.addAll(aggregate.getLatencies(metric)));
        return merged;
    }

    private Stream<Aggregate> streamAggregates() {
        return segments.stream()
                .flatMap(segment -> segment.aggregates().entrySet().stream())
                .filter(entry -> classFilter.test(entry.getKey()))
                .map(Map.Entry::getValue);
    }
}
