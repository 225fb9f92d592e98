package dev.wildhearth.runtime.operations;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.transport.StealTime;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A node's metrics in a Prometheus registry, with those of its process and JVM. */
public final class PrometheusMetrics implements Metrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    private static final String PREFIX = "wildhearth_";
    /** Bounds from 0.1 ms to 10 s that are at most 25% apart, so a bucket's midpoint is within 13% of its samples. */
    private static final double[] BUCKET_BOUNDS_SECONDS = IntStream.of(10, 100, 1000, 10_000, 100_000, 1_000_000)
            .flatMap(scale -> IntStream.of(10, 12, 14, 17, 20, 25, 30, 35, 42, 50, 60, 70, 85)
                    .map(step -> step * scale))
            .mapToDouble(micros -> micros / 1e6)
            .filter(seconds -> seconds <= 10)
            .toArray();

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, io.prometheus.metrics.core.metrics.Counter> counters = new ConcurrentHashMap<>();
    private final Map<String, io.prometheus.metrics.core.metrics.Gauge> gauges = new ConcurrentHashMap<>();
    private final Map<String, io.prometheus.metrics.core.metrics.Histogram> histograms = new ConcurrentHashMap<>();
    private final io.prometheus.metrics.core.metrics.Counter diskWrites =
            io.prometheus.metrics.core.metrics.Counter.builder()
                    .name("process_disk_written_bytes_total")
                    .help("Bytes written to the files of the data directory")
                    .withoutExemplars()
                    .register(registry);
    private boolean hasJvmMetrics;

    /** This series belongs to the process, so it has no prefix. */
    @Override
    public Counter getDiskWriteCounter() {
        return diskWrites::inc;
    }

    @Override
    public Counter getCounter(String name, String help, String... labels) {
        var family = counters.computeIfAbsent(
                name,
                _ -> io.prometheus.metrics.core.metrics.Counter.builder()
                        .name(PREFIX + name)
                        .help(help)
                        .labelNames(selectAlternate(labels, 0))
                        .withoutExemplars()
                        .register(registry));
        return family.labelValues(selectAlternate(labels, 1))::inc;
    }

    @Override
    public Gauge getGauge(String name, String help, String... labels) {
        var family = gauges.computeIfAbsent(
                name,
                _ -> io.prometheus.metrics.core.metrics.Gauge.builder()
                        .name(PREFIX + name)
                        .help(help)
                        .labelNames(selectAlternate(labels, 0))
                        .withoutExemplars()
                        .register(registry));
        return family.labelValues(selectAlternate(labels, 1))::set;
    }

    @Override
    public Histogram getHistogram(String name, String help, String... labels) {
        var family = histograms.computeIfAbsent(
                name,
                _ -> io.prometheus.metrics.core.metrics.Histogram.builder()
                        .name(PREFIX + name)
                        .help(help)
                        .labelNames(selectAlternate(labels, 0))
                        .classicOnly()
                        .classicUpperBounds(BUCKET_BOUNDS_SECONDS)
                        .withoutExemplars()
                        .register(registry));
        var series = family.labelValues(selectAlternate(labels, 1));
        return durationNanos -> series.observe(durationNanos / 1e9);
    }

    /** Returns all series in the text exposition format. */
    public synchronized byte[] formatSamples() {
        if (!hasJvmMetrics) {
            // Deferred, because loading the management classes would delay every start.
            hasJvmMetrics = true;
            ProcessMetrics.builder().register(registry);
            JvmGarbageCollectorMetrics.builder().register(registry);
            JvmMemoryMetrics.builder().register(registry);
            double initialStealSeconds = StealTime.readSeconds();
            CounterWithCallback.builder()
                    .name("machine_steal_seconds_total")
                    .help("Processor time that the hypervisor took from this machine since the first scrape")
                    .callback(callback -> callback.call(Math.max(0, StealTime.readSeconds() - initialStealSeconds)))
                    .register(registry);
        }
        var output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Returns the label names for {@code firstIndex == 0}, and the values for {@code firstIndex == 1}. */
    private static String[] selectAlternate(String[] labels, int firstIndex) {
        var selected = new String[labels.length / 2];
        Arrays.setAll(selected, index -> labels[2 * index + firstIndex]);
        return selected;
    }
}
