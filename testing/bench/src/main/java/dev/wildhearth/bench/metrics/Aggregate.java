package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Metric;
import java.util.EnumMap;
import java.util.Map;

/** The merged samples of one class in one {@link Segment}. */
final class Aggregate {
    private final Map<Metric.Latency, Latencies> latencies = new EnumMap<>(Metric.Latency.class);

    long scheduledCount;
    long failedCount;
    long rejectedCount;
    long goodputCount;

    /** Counted at the time of the acknowledgement; everything else is counted at its start. */
    long savedCount;

    long savedMessageCount;
    long deliveredMessageCount;

    long egressBytes;
    long playerSeconds;
    Sample.EntityCounts entityCounts = Sample.EntityCounts.ZERO;

    // Players are counted in the last segment of each phase.
    long onlinePlayerCount;
    long unansweredLoginCount;

    /** The online players with enough edits to count as starved if none is goodput. */
    long activePlayerCount;

    long starvedPlayerCount;

    Latencies getLatencies(Metric.Latency metric) {
        return latencies.computeIfAbsent(metric, _ -> new Latencies());
    }
}
