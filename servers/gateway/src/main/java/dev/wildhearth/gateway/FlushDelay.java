package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.ViewSettings;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a change waits for others that can share its socket write. The delay follows the gateway's mean queueing
 * delay: first for distant changes, and under congestion for near ones too. It also follows the rate of frames, which
 * shows a high load before any queue forms, and the queues of the network, which grow with the rate of packets.
 * See fewer-frames.md, dense-gateways.md and network-queues.md in journal/design.
 */
final class FlushDelay {
    /** At this mean queueing delay, that of distant changes starts to grow. It reaches its limit at twice this value. */
    private static final long DISTANT_THRESHOLD_NANOS = Duration.ofMillis(4).toNanos();

    /** At this queueing delay in the network, that of all changes starts to grow. It reaches its limit at twice this value. */
    private static final long NETWORK_THRESHOLD_NANOS = Duration.ofMillis(4).toNanos();

    /** These take 0.4 of a core. The delay of distant changes reaches its limit at a tenth more, and then near ones wait. */
    private static final long FRAMES_PER_SECOND_PER_IO_THREAD = 20_000;

    /** The frame rate adds at most this fraction to the delay of near changes. */
    private static final int NEAR_GROWTH_DIVISOR = 6;

    private final long targetFramesPerSecond;
    private final long minDelayNanos;
    private final long maxDelayNanos;
    private final Metrics.Gauge nearGauge;
    private final Metrics.Gauge distantGauge;
    private long nearDelayNanos;
    private long distantDelayNanos;

    FlushDelay(ViewSettings settings, int ioThreadCount, Metrics metrics) {
        targetFramesPerSecond = FRAMES_PER_SECOND_PER_IO_THREAD * ioThreadCount;
        nearGauge = metrics.getGauge("gateway_flush_delay_milliseconds", "Current flush delay of near changes");
        distantGauge =
                metrics.getGauge("gateway_distant_flush_delay_milliseconds", "Current flush delay of distant changes");
        minDelayNanos = settings.flushDelay().toNanos();
        maxDelayNanos = Math.max(minDelayNanos, settings.maxFlushDelay().toNanos());
        applyLoad(0, 0, 0);
    }

    long getNearDelayNanos() {
        return nearDelayNanos;
    }

    long getDistantDelayNanos() {
        return distantDelayNanos;
    }

    void applyLoad(long meanDelayNanos, long networkDelayNanos, long framesPerSecond) {
        long stepFrames = targetFramesPerSecond / 10;
        long excessFrames = framesPerSecond - targetFramesPerSecond;
        long congestionNanos = LoadMonitor.CONGESTION_THRESHOLD_NANOS;
        long busyNearDelayNanos = Math.min(maxDelayNanos, minDelayNanos + minDelayNanos / NEAR_GROWTH_DIVISOR);
        nearDelayNanos = Math.max(
                interpolateDelay(maxDelayNanos, meanDelayNanos - congestionNanos, congestionNanos),
                interpolateDelay(busyNearDelayNanos, excessFrames - stepFrames, stepFrames));
        distantDelayNanos = Math.max(
                interpolateDelay(maxDelayNanos, meanDelayNanos - DISTANT_THRESHOLD_NANOS, DISTANT_THRESHOLD_NANOS),
                interpolateDelay(maxDelayNanos, excessFrames, stepFrames));
        long sharedDelayNanos =
                interpolateDelay(maxDelayNanos, networkDelayNanos - NETWORK_THRESHOLD_NANOS, NETWORK_THRESHOLD_NANOS);
        nearDelayNanos = Math.max(nearDelayNanos, sharedDelayNanos);
        distantDelayNanos = Math.max(distantDelayNanos, sharedDelayNanos);
        nearGauge.set(TimeUnit.NANOSECONDS.toMillis(nearDelayNanos));
        distantGauge.set(TimeUnit.NANOSECONDS.toMillis(distantDelayNanos));
    }

    /** Returns {@code minDelayNanos} up to an {@code excess} of 0, and {@code limitNanos} from {@code maxExcess}. */
    private long interpolateDelay(long limitNanos, long excess, long maxExcess) {
        return minDelayNanos + (limitNanos - minDelayNanos) * Math.clamp(excess, 0, maxExcess) / maxExcess;
    }
}
