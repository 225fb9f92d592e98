package dev.wildhearth.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces requests to run an action, such as sending a batch. An idle pacer adds no delay; a busy one runs the action
 * once per {@code minInterval}, so batches grow with load while the message rate stays constant.
 */
public final class Pacer {
    private final EventLoop loop;
    private final Runnable action;
    private String name = "";
    private long minIntervalNanos;
    private long lastRunNanos;
    private long nextRunNanos;
    private boolean isScheduled;
    private EventLoop.@Nullable Timer timer;

    public Pacer(EventLoop loop, Duration minInterval, Runnable action) {
        this.loop = loop;
        this.minIntervalNanos = minInterval.toNanos();
        this.action = action;
    }

    /** Lets {@link Variants} replace the interval, and returns this pacer. */
    public Pacer withName(String newName) {
        name = newName;
        return this;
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
            timer = loop.schedule(Duration.ofNanos(delayNanos), this::runAction);
        } else {
            loop.execute(this::runAction);
        }
    }

    /** Like {@link #requestRun}, but shortens the current interval to at most {@code maxInterval}. */
    public void requestEarlyRun(Duration maxInterval) {
        long earlyRunNanos = lastRunNanos + maxInterval.toNanos();
        if (earlyRunNanos < nextRunNanos) {
            nextRunNanos = earlyRunNanos;
            if (timer != null) {
                timer.cancel();
                timer = null;
                isScheduled = false;
            }
        }
        requestRun();
    }

    private void runAction() {
        timer = null;
        isScheduled = false;
        lastRunNanos = loop.getMonotonicNanos();
        nextRunNanos = lastRunNanos + Variants.CURRENT.selectNanos(name, loop.getWallClockMillis(), minIntervalNanos);
        action.run();
    }
}
