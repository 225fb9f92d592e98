package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.ViewSettings;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a change waits for others that can share its socket write. The delay follows the gateway's mean queueing
 * delay: first for distant changes, and under congestion for near ones too. See journal/design/fewer-frames.md.
 */
final class FlushDelay {
    /** At this mean queueing delay, that of distant changes starts to grow. It reaches its limit at twice this value. */
    private static final long DISTANT_THRESHOLD_NANOS = Duration.ofMillis(4).toNanos();

    private final long minDelayNanos;
    private final long maxDelayNanos;
    private final Metrics.Gauge nearGauge;
    private final Metrics.Gauge distantGauge;
    private long nearDelayNanos;
    private long distantDelayNanos;

    FlushDelay(ViewSettings settings, Metrics metrics) {
        nearGauge = metrics.getGauge("gateway_flush_delay_milliseconds", "Current flush delay of near changes");
        distantGauge =
                metrics.getGauge("gateway_distant_flush_delay_milliseconds", "Current flush delay of distant changes");
        minDelayNanos = settings.flushDelay().toNanos();
        maxDelayNanos = Math.max(minDelayNanos, settings.maxFlushDelay().toNanos());
        applyQueueDelay(0);
    }

    long getNearDelayNanos() {
        return nearDelayNanos;
    }

    long getDistantDelayNanos() {
        return distantDelayNanos;
    }

    void applyQueueDelay(long meanDelayNanos) {
        nearDelayNanos = interpolateDelay(meanDelayNanos, LoadMonitor.CONGESTION_THRESHOLD_NANOS);
        distantDelayNanos = interpolateDelay(meanDelayNanos, DISTANT_THRESHOLD_NANOS);
        nearGauge.set(TimeUnit.NANOSECONDS.toMillis(nearDelayNanos));
        distantGauge.set(TimeUnit.NANOSECONDS.toMillis(distantDelayNanos));
    }

    private long interpolateDelay(long meanDelayNanos, long thresholdNanos) {
        long excessNanos = Math.clamp(meanDelayNanos - thresholdNanos, 0, thresholdNanos);
        return minDelayNanos + (maxDelayNanos - minDelayNanos) * excessNanos / thresholdNanos;
    }
}
