package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.QueueDelay;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Measures this gateway's {@link QueueDelay}: how long a task waits for the event loop, plus the transport's queues. */
final class LoadMonitor {
    private static final long SAMPLE_PERIOD_NANOS = Duration.ofMillis(20).toNanos();

    /** Samples are scheduled this far ahead, or a growing queue would be measured ever more rarely. */
    private static final long SAMPLE_HORIZON_NANOS = 4 * QueueDelay.TARGET_NANOS;

    private final EventLoop loop;
    private final QueueDelay queueDelay;
    private final LongSupplier workerDelayNanos;

    /** The longest wait in the transport's queues that was reported since the last sample. */
    private long transportDelayNanos;

    private long lastDueNanos;
    private long lastSampleDelayNanos;

    LoadMonitor(EventLoop loop, Metrics metrics, LongSupplier workerDelayNanos) {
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

    /** Adds the delay of the median worker, so that one overloaded town does not count. */
    long computeClusterDelayNanos() {
        return getGatewayDelayNanos() + workerDelayNanos.getAsLong();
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
        queueDelay.recordDelay(lastSampleDelayNanos, nowNanos);
        transportDelayNanos = 0;
        scheduleSamples(nowNanos);
    }
}
