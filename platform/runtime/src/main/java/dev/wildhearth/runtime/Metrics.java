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

    /**
     * Returns the bytes written to the data directory. The kernel's count is not used, because it adds a whole page cache
     * folio, of up to 2 MiB, for each small write to one.
     */
    default Counter getDiskWriteCounter() {
        return getCounter("disk_written_bytes_total", "Bytes written to the files of the data directory");
    }

    Gauge getGauge(String name, String help, String... labels);

    Histogram getHistogram(String name, String help, String... labels);
}
