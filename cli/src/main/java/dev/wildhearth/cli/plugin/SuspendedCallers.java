package dev.wildhearth.cli.plugin;

import dev.wildhearth.engine.RuleCaller;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Decides for whom one rule is suspended after timeouts, among its requests or among its steps. A timeout suspends its
 * caller, and all callers that time out repeatedly, which therefore share one timeout for each suspension. Only a burst
 * of other callers' timeouts suspends everyone, which bounds the time that timeouts take from the worker.
 */
final class SuspendedCallers {
    private static final long SUSPENSION_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

    /** The refill interval of the token bucket of timeouts. */
    private static final long NANOS_PER_TIMEOUT = Duration.ofSeconds(4).toNanos();

    private record Timeout(long timeNanos, boolean isRepeated) {}

    /** Each caller's last timeout within {@link #RETENTION_NANOS}, oldest first. */
    private final SequencedMap<RuleCaller, Timeout> timeoutsByCaller = new LinkedHashMap<>();

    private final int burstCount;
    private final LongSupplier clock;

    /** When the token bucket is full again. */
    private long refillEndNanos;

    /** {@code burstCount} is the capacity of the token bucket, and {@code clock} returns monotonic nanoseconds. */
    SuspendedCallers(int burstCount, LongSupplier clock) {
        this.burstCount = burstCount;
        this.clock = clock;
        refillEndNanos = clock.getAsLong();
    }

    void suspendCaller(RuleCaller caller) {
        long nowNanos = clock.getAsLong();
        removeExpiredTimeouts(nowNanos);
        timeoutsByCaller.putLast(caller, new Timeout(nowNanos, timeoutsByCaller.containsKey(caller)));
        refillEndNanos = nowNanos + Math.max(0, refillEndNanos - nowNanos) + NANOS_PER_TIMEOUT;
    }

    boolean isSuspended(RuleCaller caller) {
        if (timeoutsByCaller.isEmpty()) {
            return false;
        }
        long nowNanos = clock.getAsLong();
        Timeout latest = timeoutsByCaller.lastEntry().getValue();
        removeExpiredTimeouts(nowNanos);
        Timeout own = timeoutsByCaller.get(caller);
        return refillEndNanos - nowNanos > (burstCount - 1) * NANOS_PER_TIMEOUT
                || (own != null && nowNanos - (own.isRepeated() ? latest : own).timeNanos() < SUSPENSION_NANOS);
    }

    private void removeExpiredTimeouts(long nowNanos) {
        while (!timeoutsByCaller.isEmpty()
                && nowNanos - timeoutsByCaller.firstEntry().getValue().timeNanos() >= RETENTION_NANOS) {
            timeoutsByCaller.pollFirstEntry();
        }
    }
}
