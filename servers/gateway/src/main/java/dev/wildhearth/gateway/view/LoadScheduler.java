package dev.wildhearth.gateway.view;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/**
 * Flushes viewers that lack chunks more often than the flush delay would. It takes a bounded number, so a mass login adds
 * few flushes: the other viewers wait for their flush delay.
 */
final class LoadScheduler {
    /** Long enough for a store to answer a fetch, and for a fast link to drain a frame of snapshots. */
    static final Duration INTERVAL = Duration.ofMillis(15);

    private static final int MAX_SCHEDULED_FLUSHES = 96;

    private final EventLoop loop;
    private int scheduledCount;

    LoadScheduler(EventLoop loop) {
        this.loop = loop;
    }

    /** Each viewer has its own timer, which spreads the snapshots over the interval. */
    boolean tryScheduleFlush(Runnable flushRequester) {
        if (scheduledCount == MAX_SCHEDULED_FLUSHES) {
            return false;
        }
        scheduledCount++;
        loop.schedule(INTERVAL, () -> {
            scheduledCount--;
            flushRequester.run();
        });
        return true;
    }
}
