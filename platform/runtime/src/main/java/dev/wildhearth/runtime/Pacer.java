package dev.wildhearth.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces requests to run an action, such as sending a batch. All senders use this one rule:
 *
 * <ul>
 *   <li>An idle pacer adds no delay. A busy one runs once per interval, so batches grow with the load while the message
 *       rate stays constant.
 *   <li>While the previous batch is {@linkplain #awaitAnswer unanswered}, the next one waits for the answer, for up to
 *       a second interval. A slow receiver thus gets fewer batches, and the sender wakes up once for answer and batch.
 *   <li>An {@linkplain #requestUrgentRun urgent} request does not wait, within a budget of one extra run per interval.
 *   <li>An {@linkplain #withElasticInterval elastic} interval grows, to at most twice its length, while the event loop waits for a
 *       processor. Fewer batches then leave more time for every node of the machine.
 * </ul>
 *
 * See journal/design/pacing.md and node-links.md.
 */
public final class Pacer {
    /** The extra runs that the budget of urgent requests can accumulate. */
    private static final int URGENT_BURST_COUNT = 4;

    /** A loop that has a processor to itself stays below this timer lag. An elastic interval doubles at twice as much. */
    private static final long IDLE_LAG_NANOS = 125_000;

    private final EventLoop loop;
    private final Runnable action;
    private String name = "";
    private boolean isElastic;
    private long nextIntervalNanos;

    /** The interval that began with the last run, or 0 before the first. */
    private long intervalNanos;

    /** What an elastic pacer adds to {@link #intervalNanos}, which is at most as much again. */
    private long extensionNanos;

    private long lastRunNanos;

    /** The time at which the budget of urgent requests is full again. */
    private long budgetRefillNanos;

    private boolean isAwaitingAnswer;
    private boolean isRequested;
    private boolean isUrgent;

    /** Present while a requested run waits for {@link #timerDueNanos}. */
    private EventLoop.@Nullable Timer timer;

    private long timerDueNanos;

    public Pacer(EventLoop loop, Duration minInterval, Runnable action) {
        this.loop = loop;
        this.nextIntervalNanos = minInterval.toNanos();
        this.action = action;
    }

    /** Lets {@link Variants} replace the interval, and returns this pacer. */
    public Pacer withName(String newName) {
        name = newName;
        return this;
    }

    /** Lets the interval grow with {@link EventLoop#getTimerLagNanos}, and returns this pacer. */
    public Pacer withElasticInterval() {
        isElastic = true;
        return this;
    }

    /** Takes effect after the next run. */
    public void setMinInterval(Duration minInterval) {
        nextIntervalNanos = minInterval.toNanos();
    }

    /** Ensures that the action runs after this call returns. */
    public void requestRun() {
        if (!isRequested) {
            isRequested = true;
            scheduleRun();
        }
    }

    /** Like {@link #requestRun}, for work that has already waited elsewhere, or that another node waits for. */
    public void requestUrgentRun() {
        isUrgent = true;
        advanceTimer();
        requestRun();
    }

    /** Records that a batch was sent, and that {@link #recordAnswer} will follow. */
    public void awaitAnswer() {
        isAwaitingAnswer = true;
    }

    /** Records that all batches are answered or abandoned. */
    public void recordAnswer() {
        isAwaitingAnswer = false;
        advanceTimer();
    }

    private long computeOrdinaryDueNanos() {
        return lastRunNanos + (isAwaitingAnswer ? 2 : 1) * intervalNanos + extensionNanos;
    }

    private long computeDueNanos() {
        long urgentDueNanos = budgetRefillNanos - (URGENT_BURST_COUNT - 1) * (intervalNanos + extensionNanos);
        return isUrgent ? Math.min(computeOrdinaryDueNanos(), urgentDueNanos) : computeOrdinaryDueNanos();
    }

    private void scheduleRun() {
        timerDueNanos = computeDueNanos();
        long delayNanos = timerDueNanos - loop.getMonotonicNanos();
        if (delayNanos > 0) {
            timer = loop.schedule(Duration.ofNanos(delayNanos), this::runAction);
        } else {
            loop.execute(this::runAction);
        }
    }

    private void advanceTimer() {
        if (timer != null && computeDueNanos() < timerDueNanos) {
            timer.cancel();
            timer = null;
            scheduleRun();
        }
    }

    private void runAction() {
        long nowNanos = loop.getMonotonicNanos();
        if (isUrgent && nowNanos < computeOrdinaryDueNanos()) {
            budgetRefillNanos = Math.max(budgetRefillNanos, nowNanos) + intervalNanos + extensionNanos;
        }
        timer = null;
        isRequested = false;
        isUrgent = false;
        lastRunNanos = nowNanos;
        intervalNanos = Variants.CURRENT.selectNanos(name, loop.getWallClockMillis(), nextIntervalNanos);
        extensionNanos = isElastic ? computeExtensionNanos() : 0;
        action.run();
    }

    private long computeExtensionNanos() {
        long idleLagNanos = Variants.CURRENT.selectNanos("idle_lag", loop.getWallClockMillis(), IDLE_LAG_NANOS);
        double excessLag = (double) loop.getTimerLagNanos() / Math.max(1, idleLagNanos) - 1;
        return (long) (intervalNanos * Math.clamp(excessLag, 0, 1));
    }
}
