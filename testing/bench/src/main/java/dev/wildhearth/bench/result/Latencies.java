package dev.wildhearth.bench.result;

import dev.wildhearth.bench.scenario.Metric;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.PackedHistogram;

/** A distribution of durations with three significant digits, in which a failure is infinite. */
public final class Latencies {
    /** Stands for an infinite duration. */
    public static final long INFINITE_MICROS = TimeUnit.DAYS.toMicros(30);

    private final PackedHistogram histogram = new PackedHistogram(3);

    public void recordMicros(long durationMicros, long count) {
        histogram.recordValueWithCount(Math.clamp(durationMicros, 0, INFINITE_MICROS), count);
    }

    public void addAll(Latencies other) {
        histogram.add(other.histogram);
    }

    public long getCount() {
        return histogram.getTotalCount();
    }

    public Optional<Double> computeMillis(Metric.Statistic statistic) {
        if (getCount() == 0) {
            return Optional.empty();
        }
        long micros = histogram.getValueAtPercentile(statistic.getPercentile());
        return Optional.of(
                micros >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : histogram.lowestEquivalentValue(micros) / 1e3);
    }
}
