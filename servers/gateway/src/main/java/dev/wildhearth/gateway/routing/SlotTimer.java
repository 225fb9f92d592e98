package dev.wildhearth.gateway.routing;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/**
 * Runs an action at most once in each slot of time. Slots start at multiples of their length, so the timers of all links
 * fire in one iteration of the event loop, and the replicas behind the workers get their requests together too.
 */
final class SlotTimer {
    private final EventLoop loop;
    private final Runnable action;

    /** The end of the slot in which the action last ran, or will run. */
    private long slotEndNanos;

    private boolean isScheduled;

    SlotTimer(EventLoop loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    /** Ensures that the action runs after this call returns: without delay, unless it has run in the current slot. */
    void requestRun(long slotNanos) {
        if (isScheduled) {
            return;
        }
        isScheduled = true;
        long nowNanos = loop.getMonotonicNanos();
        long runNanos = Math.max(nowNanos, slotEndNanos);
        slotEndNanos = (runNanos / slotNanos + 1) * slotNanos;
        loop.schedule(Duration.ofNanos(runNanos - nowNanos), () -> {
            isScheduled = false;
            action.run();
        });
    }
}
