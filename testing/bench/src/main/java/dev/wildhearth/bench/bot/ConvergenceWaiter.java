package dev.wildhearth.bench.bot;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Decides when the final views are recorded. No block changes after the drain, so a view that still changes was late,
 * which invalidates the run. Only a view that never reaches the stored version violates convergence.
 */
final class ConvergenceWaiter {
    /** The time that viewers get to receive the last edits of all shards. */
    private static final long DEADLINE_MILLIS = 3000;

    /** After a change in one view, the changes of others may still be queued in a gateway or in this process. */
    private static final long IDLE_MILLIS = 2000;

    /** Exceeds the 16 s for which a store can delay the confirmation of a changing chunk. */
    private static final long TIMEOUT_MILLIS = 60_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The bots that have not logged out. */
    interface Viewers {
        /** Returns whether a viewed chunk's block version has changed since the last call. */
        boolean pollBlockChanges();

        /** Logs out those that had no stale part at the last poll, and returns whether none remains. */
        boolean logOutCurrentViewers();
    }

    private ConvergenceWaiter() {}

    /** Call it at the end of the drain. Returns the seconds from then to the last block change in a view. */
    static double awaitConvergence(
            Viewers viewers, LongSupplier clockMillis, Consumer<Duration> sleeper, Consumer<String> onError) {
        long startMillis = clockMillis.getAsLong();
        viewers.pollBlockChanges();
        long elapsedMillis = 0;
        long lastChangeMillis = 0;
        boolean isLate = false;
        boolean areAllLoggedOut = false;
        while (!areAllLoggedOut && elapsedMillis < TIMEOUT_MILLIS) {
            boolean wasDeadlinePassed = elapsedMillis >= DEADLINE_MILLIS;
            sleeper.accept(POLL_INTERVAL);
            elapsedMillis = clockMillis.getAsLong() - startMillis;
            if (viewers.pollBlockChanges()) {
                lastChangeMillis = elapsedMillis;
                isLate = wasDeadlinePassed;
            }
            areAllLoggedOut = elapsedMillis >= Math.max(DEADLINE_MILLIS, lastChangeMillis + IDLE_MILLIS)
                    && viewers.logOutCurrentViewers();
        }
        if (isLate) {
            onError.accept("slow convergence: viewed blocks still changed after the drain: elapsed_ms=%d max_ms=%d"
                    .formatted(lastChangeMillis, DEADLINE_MILLIS));
        }
        return lastChangeMillis / 1e3;
    }
}
