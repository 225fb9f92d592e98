package dev.wildhearth.gateway;

import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.QueueDelay;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures this gateway's queueing delay: how long a task waits for the event loop, plus the transport's queues. Its
 * minimum, the {@link QueueDelay}, shows overload. Its mean rises earlier, and with the rate of frames sets the
 * {@link FlushDelay}.
 */
final class LoadMonitor {
    private static final long SAMPLE_PERIOD_NANOS = Duration.ofMillis(20).toNanos();

    /** Samples are scheduled this far ahead, or a growing queue would be measured ever more rarely. */
    private static final long SAMPLE_HORIZON_NANOS = 4 * QueueDelay.TARGET_NANOS;

    /** Congestion begins when the mean delay exceeds this, and ends when it is below half of it. */
    static final long CONGESTION_THRESHOLD_NANOS = Duration.ofMillis(16).toNanos();

    /** The time constant of the mean's exponential smoothing, in samples: 4 s. */
    private static final int MEAN_SAMPLE_COUNT = 200;

    /** Limits what one long pause adds to the mean. */
    private static final long MAX_SAMPLE_NANOS = QueueDelay.TARGET_NANOS;

    /** Congestion recedes after this many consecutive samples below its threshold: about half a second. */
    private static final int RECEDING_SAMPLE_COUNT = 24;

    private final EventLoop loop;
    private final FlushDelay flushDelay;
    private final Metrics.Gauge meanGauge;
    private final QueueDelay queueDelay;
    private final LongSupplier workerDelayNanos;
    private final LongSupplier pingDelayNanos;
    private final Metrics.Gauge networkGauge;

    /** The longest wait in the transport's queues that was reported since the last sample. */
    private long transportDelayNanos;

    /** The frames to players since the last sample. */
    private int frameCount;

    private double meanFramesPerSample;
    private long lastDueNanos;
    private long lastSampleDelayNanos;
    private long meanDelayNanos;
    private long lowSampleCount;
    private boolean isCongested;
    private long peakDelayNanos;

    LoadMonitor(
            EventLoop loop,
            Metrics metrics,
            LongSupplier workerDelayNanos,
            LongSupplier pingDelayNanos,
            FlushDelay flushDelay) {
        this.pingDelayNanos = pingDelayNanos;
        networkGauge = metrics.getGauge(
                "gateway_network_delay_microseconds",
                "Mean queueing delay of round trips to workers, outside event loops");
        this.flushDelay = flushDelay;
        meanGauge = metrics.getGauge(
                "gateway_mean_queue_delay_microseconds", "Mean queueing delay of the last seconds; it shows load");
        this.loop = loop;
        this.workerDelayNanos = workerDelayNanos;
        queueDelay = new QueueDelay(metrics.getGauge(
                "gateway_queue_delay_milliseconds", "Minimum queueing delay of the last 100 ms; it shows overload"));
        scheduleSamples(loop.getMonotonicNanos());
    }

    long getGatewayDelayNanos() {
        return queueDelay.getDelayNanos();
    }

    long getLastSampleDelayNanos() {
        return lastSampleDelayNanos;
    }

    Congestion getCongestion() {
        if (!isCongested) {
            return Congestion.NONE;
        }
        return lowSampleCount >= RECEDING_SAMPLE_COUNT ? Congestion.RECEDING : Congestion.PERSISTENT;
    }

    /** Returns the longest recent delay, less the time since. Unlike the {@link QueueDelay}, it shows a pause. */
    long getPeakDelayNanos() {
        return peakDelayNanos;
    }

    /** Adds the delay of the median worker, so that one overloaded town does not count. */
    long computeClusterDelayNanos() {
        return getGatewayDelayNanos() + workerDelayNanos.getAsLong();
    }

    void recordFrame() {
        frameCount++;
    }

    void recordTransportDelay(long delayNanos) {
        transportDelayNanos = Math.max(transportDelayNanos, delayNanos);
    }

    private void scheduleSamples(long nowNanos) {
        while (lastDueNanos < nowNanos + SAMPLE_HORIZON_NANOS) {
            long dueNanos = Math.max(lastDueNanos, nowNanos) + SAMPLE_PERIOD_NANOS;
            loop.schedule(Duration.ofNanos(dueNanos - nowNanos), () -> loop.execute(() -> finishSample(dueNanos)));
            lastDueNanos = dueNanos;
        }
    }

    private void finishSample(long dueNanos) {
        long nowNanos = loop.getMonotonicNanos();
        lastSampleDelayNanos = Math.max(0, nowNanos - dueNanos) + transportDelayNanos;
        peakDelayNanos = Math.max(lastSampleDelayNanos, peakDelayNanos - SAMPLE_PERIOD_NANOS);
        queueDelay.recordDelay(lastSampleDelayNanos, nowNanos);
        lowSampleCount = lastSampleDelayNanos > CONGESTION_THRESHOLD_NANOS ? 0 : lowSampleCount + 1;
        meanDelayNanos += (Math.min(lastSampleDelayNanos, MAX_SAMPLE_NANOS) - meanDelayNanos) / MEAN_SAMPLE_COUNT;
        isCongested = meanDelayNanos > (isCongested ? CONGESTION_THRESHOLD_NANOS / 2 : CONGESTION_THRESHOLD_NANOS);
        meanGauge.set(TimeUnit.NANOSECONDS.toMicros(meanDelayNanos));
        meanFramesPerSample += (frameCount - meanFramesPerSample) / MEAN_SAMPLE_COUNT;
        frameCount = 0;
        // A ping also waits for this event loop and for that of a worker, which on a shared machine is as slow.
        long networkDelayNanos = Math.max(0, pingDelayNanos.getAsLong() - 2 * meanDelayNanos);
        networkGauge.set(TimeUnit.NANOSECONDS.toMicros(networkDelayNanos));
        flushDelay.applyLoad(
                meanDelayNanos, networkDelayNanos, Math.round(meanFramesPerSample * 1e9 / SAMPLE_PERIOD_NANOS));
        transportDelayNanos = 0;
        scheduleSamples(nowNanos);
    }
}
