package dev.wildhearth.gateway;

import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import dev.wildhearth.gateway.view.ViewSettings;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a change waits for others that can share its socket write. It grows while the gateway's event loop, its
 * processors or its network have a standing queue, and shrinks afterwards. All three lengthen the round trip to workers.
 */
final class FlushDelay {
    /** A round trip that exceeds the shortest recent one by this much has waited in a queue. */
    private static final long QUEUEING_THRESHOLD_NANOS = Duration.ofMillis(8).toNanos();

    /** With these steps, a lengthened delay grows further if more than a quarter of the round trips have waited. */
    private static final long INCREASE_NANOS = Duration.ofMillis(6).toNanos();

    private static final long DECREASE_NANOS = Duration.ofMillis(2).toNanos();

    /** A queue this long already delays acknowledgements too much, so it uses up the tolerance in half a second. */
    private static final long SEVERE_QUEUEING_NANOS = Duration.ofMillis(40).toNanos();

    private static final long SEVERE_INCREASE_NANOS = Duration.ofMillis(60).toNanos();

    /** Increases up to this sum have no effect, so that a short queue costs no visibility for 5 s. */
    private static final long TOLERANCE_NANOS = Duration.ofMillis(300).toNanos();

    /** The shortest round trip is that of this window and the previous one, so it follows a change of route. */
    private static final int SAMPLES_PER_WINDOW = 1200;

    /** {@code extraNanos} can reach this even with a fixed delay, so that one short round trip ends no congestion. */
    private static final long MIN_EXTRA_LIMIT_NANOS = Duration.ofMillis(80).toNanos();

    private static final long RECEDING_DECREASE_NANOS = 8 * DECREASE_NANOS;

    private final long minDelayNanos;
    private final long maxDelayNanos;
    private final Metrics.Gauge delayGauge;
    private long extraNanos = -TOLERANCE_NANOS;
    private long windowMinNanos = Long.MAX_VALUE;
    private long previousWindowMinNanos = Long.MAX_VALUE;
    private long sampleCount;

    /** The net decrease of the recent steps. Its bounds discard older ones. */
    private long recentDecreaseNanos;

    FlushDelay(ViewSettings settings, Metrics metrics) {
        delayGauge =
                metrics.getGauge("gateway_flush_delay_milliseconds", "Current flush delay; it grows under overload");
        minDelayNanos = settings.flushDelay().toNanos();
        maxDelayNanos = Math.max(minDelayNanos, settings.maxFlushDelay().toNanos());
    }

    long getDelayNanos() {
        return Math.clamp(minDelayNanos + extraNanos, minDelayNanos, maxDelayNanos);
    }

    /** Congestion begins once the tolerance is used up. */
    Congestion getCongestion() {
        if (extraNanos < 0) {
            return Congestion.NONE;
        }
        return recentDecreaseNanos >= RECEDING_DECREASE_NANOS ? Congestion.RECEDING : Congestion.PERSISTENT;
    }

    void recordRoundTrip(long roundTripNanos) {
        if (++sampleCount % SAMPLES_PER_WINDOW == 0) {
            previousWindowMinNanos = windowMinNanos;
            windowMinNanos = Long.MAX_VALUE;
        }
        windowMinNanos = Math.min(windowMinNanos, roundTripNanos);
        long queueingNanos = roundTripNanos - Math.min(windowMinNanos, previousWindowMinNanos);
        // Within the tolerance the steps are equal, so the delay starts to grow only if most round trips have waited.
        long decreaseNanos = extraNanos > 0 ? DECREASE_NANOS : INCREASE_NANOS;
        long increaseNanos = queueingNanos > SEVERE_QUEUEING_NANOS ? SEVERE_INCREASE_NANOS : INCREASE_NANOS;
        long limitNanos = Math.max(MIN_EXTRA_LIMIT_NANOS, maxDelayNanos - minDelayNanos);
        long stepNanos = queueingNanos > QUEUEING_THRESHOLD_NANOS ? increaseNanos : -decreaseNanos;
        recentDecreaseNanos = Math.clamp(recentDecreaseNanos - stepNanos, 0, 2 * RECEDING_DECREASE_NANOS);
        extraNanos = Math.clamp(extraNanos + stepNanos, -TOLERANCE_NANOS, limitNanos);
        delayGauge.set(TimeUnit.NANOSECONDS.toMillis(getDelayNanos()));
    }
}
