package dev.wildhearth.gateway.admission;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Spaces the returns of refused clients, each of which costs a TLS handshake. The first few return at once. */
public final class RetrySchedule {
    private static final long INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    /** Clients wait no longer than this. */
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(60).toNanos();

    private final RandomGenerator random;
    private long lastRetryNanos;

    public RetrySchedule(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the delay of the next refused client. */
    public long reserveDelayNanos(long nowNanos) {
        long delayNanos = Math.max(0, lastRetryNanos - nowNanos) + INTERVAL_NANOS;
        if (delayNanos > MAX_DELAY_NANOS) {
            return random.nextLong(MAX_DELAY_NANOS / 2, MAX_DELAY_NANOS);
        }
        lastRetryNanos = nowNanos + delayNanos;
        return delayNanos;
    }
}
