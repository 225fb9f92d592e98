package dev.wildhearth.gateway;

import java.time.Duration;

/**
 * The mean queueing delay on the path to one peer and back: how far its round trips exceed the shortest recent one. A
 * constant distance, as between sites, therefore does not count.
 */
final class PathDelay {
    /** The shortest round trip is that of the current and the previous period, so a longer route is adopted after two. */
    private static final long BASE_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

    /** The time constant of the mean's exponential smoothing, in samples: 4 s of pings. */
    private static final int MEAN_SAMPLE_COUNT = 40;

    /** Limits what one long pause adds to the mean. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();

    private long periodStartNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long previousMinRoundTripNanos = Long.MAX_VALUE;
    private long meanDelayNanos;

    PathDelay(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    long getMeanDelayNanos() {
        return meanDelayNanos;
    }

    void recordRoundTrip(long roundTripNanos, long nowNanos) {
        if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            previousMinRoundTripNanos = minRoundTripNanos;
            minRoundTripNanos = Long.MAX_VALUE;
        }
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        long delayNanos = roundTripNanos - Math.min(minRoundTripNanos, previousMinRoundTripNanos);
        meanDelayNanos += (Math.min(delayNanos, MAX_SAMPLE_NANOS) - meanDelayNanos) / MEAN_SAMPLE_COUNT;
    }
}
