package dev.wildhearth.simulation;

import dev.wildhearth.runtime.Metrics;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Metrics that a test can read. */
public final class SimulatedMetrics implements Metrics {
    private static final class Series implements Counter, Gauge, Histogram {
        private long value;

        @Override
        public void add(long amount) {
            value += amount;
        }

        @Override
        public void set(long newValue) {
            value = newValue;
        }

        @Override
        public void recordNanos(long durationNanos) {
            value++;
        }
    }

    private final Map<String, Map<List<String>, Series>> seriesByName = new HashMap<>();

    @Override
    public Counter getCounter(String name, String help, String... labels) {
        return getSeries(name, labels);
    }

    @Override
    public Gauge getGauge(String name, String help, String... labels) {
        return getSeries(name, labels);
    }

    @Override
    public Histogram getHistogram(String name, String help, String... labels) {
        return getSeries(name, labels);
    }

    /** Sums the series of {@code name} whose labels contain {@code labels}. A histogram counts its samples. */
    public long getValue(String name, String... labels) {
        return findSeries(name, labels).mapToLong(series -> series.value).sum();
    }

    private Series getSeries(String name, String[] labels) {
        return seriesByName
                .computeIfAbsent(name, _ -> new HashMap<>())
                .computeIfAbsent(List.of(labels), _ -> new Series());
    }

    private Stream<Series> findSeries(String name, String[] labels) {
        return seriesByName.getOrDefault(name, Map.of()).entrySet().stream()
                .filter(entry -> Collections.indexOfSubList(entry.getKey(), List.of(labels)) >= 0)
                .map(Map.Entry::getValue);
    }
}
