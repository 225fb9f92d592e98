package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Blocks a tool's thread on a condition outside the process. */
public final class Polling {
    private static final long MIN_INTERVAL_MILLIS = 5;
    private static final long MAX_INTERVAL_MILLIS = 200;

    private Polling() {}

    /** Returns whether {@code condition} held within {@code timeout}. */
    public static boolean pollUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        for (long intervalMillis = MIN_INTERVAL_MILLIS;
                !condition.getAsBoolean();
                intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            try {
                Thread.sleep(intervalMillis);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ClusterException("interrupted while waiting", e);
            }
        }
        return true;
    }

    /** Throws {@link ClusterException} with {@code failureMessage} unless {@code condition} holds in time. */
    public static void waitUntil(BooleanSupplier condition, Duration timeout, Supplier<String> failureMessage) {
        if (!pollUntil(condition, timeout)) {
            throw new ClusterException(
                    "timeout after %s: %s".formatted(Durations.formatDuration(timeout), failureMessage.get()));
        }
    }

    /** Returns the first value of {@code source}, and otherwise fails like {@link #waitUntil}. */
    public static <T> T waitForValue(Supplier<Optional<T>> source, Duration timeout, Supplier<String> failureMessage) {
        var values = new ArrayList<T>();
        waitUntil(() -> source.get().map(values::add).isPresent(), timeout, failureMessage);
        return values.getFirst();
    }
}
