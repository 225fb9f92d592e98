package dev.wildhearth.bench.scenario;

import java.util.List;
import java.util.Optional;

/** A bound on a metric. An empty filter selects everything; for {@code phases}, every measured phase. */
public record Limit(
        Metric metric,
        Optional<Double> min,
        Optional<Double> max,
        List<String> phases,
        List<String> groups,
        List<String> actions,
        List<Dimension> per,
        double excludeAfterFaultSeconds,
        boolean isOnlyDuringFaults,
        Optional<String> referencePhase) {
    public enum Dimension {
        PHASE,
        GROUP,
        ACTION,
        CHUNK_COUNT
    }

    /** Returns a limit without bounds, which measures {@code metric} over all measured phases. */
    public static Limit createUnbounded(String metricName, Dimension... per) {
        return new Limit(
                Metric.findByName(metricName).orElseThrow(),
                Optional.empty(),
                Optional.empty(),
                List.of(),
                List.of(),
                List.of(),
                List.of(per),
                0,
                false,
                Optional.empty());
    }
}
