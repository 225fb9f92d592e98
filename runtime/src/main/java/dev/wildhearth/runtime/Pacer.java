package dev.wildhearth.runtime;

import java.time.Duration;

/**
 * Coalesces requests to run an action, such as sending a batch. An idle pacer adds no delay; a busy one runs the action
 * once per {@code minInterval}, so batches grow with load while the message rate stays constant.
 */
public final class Pacer {
    private final EventLoop loop;
    private final Runnable action;
    private long minIntervalNanos;
    private long nextRunNanos;
    private boolean isScheduled;

    public Pacer(EventLoop loop, Duration minInterval, Runnable action) {
        this.loop = loop;
        this.minIntervalNanos = minInterval.toNanos();
        this.action = action;
    }

    /** Takes effect after the next run. */
    public void setMinInterval(Duration minInterval) {
        minIntervalNanos = minInterval.toNanos();
    }

    /** Ensures that the action runs after this call returns. */
    public void requestRun() {
        if (isScheduled) {
            return;
        }
        isScheduled = true;
        long delayNanos = nextRunNanos - loop.getMonotonicNanos();
        if (delayNanos > 0) {
            loop.schedule(Duration.ofNanos(delayNanos), this::runAction);
        } else {
            loop.execute(this::runAction);
        }
    }

    private void runAction() {
        isScheduled = false;
        nextRunNanos = loop.getMonotonicNanos() + minIntervalNanos;
        action.run();
    }
}
