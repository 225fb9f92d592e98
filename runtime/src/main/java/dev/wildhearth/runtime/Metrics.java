package dev.wildhearth.runtime;

/**
 * A node's time series. Names follow Prometheus conventions, and are exported with the prefix {@code wildhearth_}.
 * {@code labels} alternates names and values. The same name and labels give the same thread-safe instrument.
 */
public interface Metrics {
    /** A total that only increases. */
    interface Counter {
        void add(long amount);

        default void increment() {
            add(1);
        }
    }

    /** A current value. */
    interface Gauge {
        void set(long value);
    }

    /** A distribution of durations, exported in seconds. */
    interface Histogram {
        void recordNanos(long durationNanos);
    }

    Counter getCounter(String name, String help, String... labels);

    Gauge getGauge(String name, String help, String... labels);

    Histogram getHistogram(String name, String help, String... labels);
}
