package dev.wildhearth.bench.result;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Unix time that advances with this process's monotonic clock, so a step of the wall clock does not affect a run. */
public final class ReferenceClock {
    @SuppressWarnings("TimeInStaticInitializer") // The wall clock is read exactly once.
    private static final long OFFSET_NANOS =
            Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();

    private ReferenceClock() {}

    public static long getUnixNanos() {
        return System.nanoTime() + OFFSET_NANOS;
    }

    public static long getUnixMillis() {
        return TimeUnit.NANOSECONDS.toMillis(getUnixNanos());
    }

    /** Returns at once if {@code duration} is negative. */
    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while sleeping: duration=" + duration, exception);
        }
    }
}
