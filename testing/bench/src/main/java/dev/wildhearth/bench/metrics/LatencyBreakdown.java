package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.EditStage;
import dev.wildhearth.bench.scenario.Names;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Where the sampled edits of one class spent their time. Each map has the mean of each {@link EditStage}, and the total.
 *
 * @param medianMs of the middle fifth of the edits, by total latency
 * @param slowestMs of the slowest 1%
 * @param p99WithoutLeaseWaitMs the p99 once each edit's wait for leases is subtracted
 */
public record LatencyBreakdown(
        String name,
        int sampleCount,
        double leaseWaitFraction,
        double p99Ms,
        double p99WithoutLeaseWaitMs,
        Map<String, Double> medianMs,
        Map<String, Double> slowestMs) {
    private static final String TOTAL = "total";

    /** Summarizes {@code traces}, which is not empty. Each element has the microseconds of every stage. */
    static LatencyBreakdown summarizeTraces(String name, List<long[]> traces) {
        List<long[]> sortedTraces = traces.stream()
                .sorted(Comparator.comparingLong(LatencyBreakdown::sumStages))
                .toList();
        int count = traces.size();
        int p99Index = Math.ceilDiv(99 * count, 100) - 1;
        long[] microsWithoutWait = traces.stream()
                .mapToLong(trace -> sumStages(trace) - getStage(trace, EditStage.LEASE_WAIT))
                .sorted()
                .toArray();
        return new LatencyBreakdown(
                name,
                count,
                (double) traces.stream()
                                .filter(trace -> getStage(trace, EditStage.LEASE_WAIT) > 0)
                                .count()
                        / count,
                sumStages(sortedTraces.get(p99Index)) / 1e3,
                microsWithoutWait[p99Index] / 1e3,
                computeMeans(sortedTraces.subList(2 * count / 5, Math.ceilDiv(3 * count, 5))),
                computeMeans(sortedTraces.subList(count - Math.ceilDiv(count, 100), count)));
    }

    private static Map<String, Double> computeMeans(List<long[]> traces) {
        var millisByStage = new LinkedHashMap<String, Double>();
        for (EditStage stage : EditStage.values()) {
            millisByStage.put(Names.formatName(stage), computeMeanMillis(traces, trace -> getStage(trace, stage)));
        }
        millisByStage.put(TOTAL, computeMeanMillis(traces, LatencyBreakdown::sumStages));
        return millisByStage;
    }

    private static double computeMeanMillis(List<long[]> traces, ToLongFunction<long[]> getMicros) {
        return traces.stream().mapToLong(getMicros).average().orElseThrow() / 1e3;
    }

    @SuppressWarnings("EnumOrdinal") // A trace is indexed in declaration order.
    private static long getStage(long[] trace, EditStage stage) {
        return trace[stage.ordinal()];
    }

    private static long sumStages(long[] trace) {
        return Arrays.stream(trace).sum();
    }
}
