package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.scenario.Metric;
import java.util.EnumMap;
import java.util.Map;

/** The merged samples of one class in one {@link Segment}. */
final class Aggregate {
    private final Map<Metric.Latency, Latencies> latencies = new EnumMap<>(Metric.Latency.class);

    long scheduledCount;
    long failedCount;
    long rejectedCount;

    /** Counted at the time of the acknowledgement; everything else is counted at its start. */
    long savedCount;

    long egressBytes;
    long playerSeconds;

    Latencies getLatencies(Metric.Latency metric) {
        return latencies.computeIfAbsent(metric, _ -> new Latencies());
    }
}
