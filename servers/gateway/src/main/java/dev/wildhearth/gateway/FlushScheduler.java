package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.CommitClock;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each connection writes to its socket. It works in rounds, which are paced so that the I/O threads wake
 * up once for many frames. A reply leaves in the next round, and takes all waiting changes with it. Otherwise a
 * connection is flushed once the {@link FlushDelay} of any unsent change has passed since its commit.
 *
 * <p>A round flushes a bounded number of those, in steps that yield to input, and none while their I/O thread is behind.
 * Overload therefore delays changes, which makes frames fewer and larger, and does not delay requests or replies.
 */
final class FlushScheduler {

    private static final int MAX_DELAYED_FLUSHES_PER_ROUND = 256;

    /** Such a flush moves a view or adds snapshots, which takes tens of microseconds. */
    private static final int MAX_LOAD_FLUSHES_PER_ROUND = 32;

    // A step takes about 0.3 ms, and the input of each I/O thread gets up to 1 ms between two steps.
    private static final int MAX_DELAYED_FLUSHES_PER_STEP = 48;
    private static final int MAX_LOAD_FLUSHES_PER_STEP = 4;

    /** The unit of deadlines. */
    private static final long TICK_NANOS = Duration.ofMillis(1).toNanos();

    /** Twice the longest flush delay. */
    private static final int WHEEL_TICKS = 2048;

    /** The {@code flushTick} of a sender that has no delayed flush. */
    static final long NO_TICK = Long.MAX_VALUE;

    private final EventLoop loop;
    private final FlushDelay delay;
    private final CommitClock commitClock;
    private final long roundIntervalNanos;
    private final Pacer roundPacer;
    private final SenderPrefetcher prefetcher = new SenderPrefetcher();
    private final Runnable viewStep = this::runViewStep;
    private final ArrayDeque<FrameSender> replySenders = new ArrayDeque<>();

    /** An element is obsolete unless the sender's {@code isLoadFlushRequested} is set. */
    private final ArrayDeque<FrameSender> loadingSenders = new ArrayDeque<>();

    /** An element is obsolete unless its deadline is the sender's {@code flushTick}. */
    private final DeadlineWheel<FrameSender> delayedSenders = new DeadlineWheel<>(WHEEL_TICKS);

    /** A round follows by this tick, through {@code timer} if that is set. */
    private long roundTick = NO_TICK;

    private EventLoop.@Nullable Timer timer;

    /** The time of the input that the loop is processing, or 0 if it has not been read. */
    private long inputNanos;

    // The flushes that the current round may still run.
    private int remainingLoadCount;
    private int remainingDelayedCount;

    private boolean isStepScheduled;

    FlushScheduler(EventLoop loop, Duration roundInterval, FlushDelay delay, CommitClock commitClock) {
        this.loop = loop;
        this.delay = delay;
        this.commitClock = commitClock;
        roundIntervalNanos = roundInterval.toNanos();
        roundPacer = new Pacer(loop, roundInterval, this::runRound).withName("gateway_round");
    }

    /** Call it once for each frame with replies. */
    void requestReplyFlush(FrameSender sender) {
        replySenders.addLast(sender);
        roundPacer.requestRun();
    }

    void requestLoadFlush(FrameSender sender) {
        if (!sender.isLoadFlushRequested) {
            sender.isLoadFlushRequested = true;
            loadingSenders.addLast(sender);
            roundPacer.requestRun();
        }
    }

    void requestDelayedFlush(FrameSender sender) {
        scheduleFlush(sender, delay.getNearDelayNanos());
    }

    void requestDistantFlush(FrameSender sender) {
        scheduleFlush(sender, delay.getDistantDelayNanos());
    }

    private void scheduleFlush(FrameSender sender, long delayNanos) {
        long nowNanos = getInputNanos();
        long commitNanos = commitClock.getDeltaCommitNanos();
        // The changes of a lagging store still share frames.
        long startNanos = commitNanos == 0 ? nowNanos : Math.max(commitNanos, nowNanos - delayNanos / 2);
        long tick = (startNanos + delayNanos) / TICK_NANOS;
        if (tick < sender.flushTick) {
            sender.flushTick = delayedSenders.addElement(sender, tick);
            scheduleRound(tick, nowNanos);
        }
    }

    /** Reading the clock waits for all earlier memory accesses, so cache misses of many viewers could not overlap. */
    private long getInputNanos() {
        if (inputNanos == 0) {
            inputNanos = loop.getMonotonicNanos();
            loop.execute(() -> inputNanos = 0);
        }
        return inputNanos;
    }

    private void runRound() {
        long nowNanos = loop.getMonotonicNanos();
        prefetcher.prefetchSenders(replySenders, _ -> true);
        while (!replySenders.isEmpty()) {
            flushSender(replySenders.removeFirst(), nowNanos);
        }
        remainingLoadCount = MAX_LOAD_FLUSHES_PER_ROUND;
        remainingDelayedCount = MAX_DELAYED_FLUSHES_PER_ROUND;
        if (!isStepScheduled) {
            runViewStep();
        }
    }

    /** Runs a part of the round's flushes without replies. Input that arrives meanwhile precedes the next step. */
    private void runViewStep() {
        long nowNanos = loop.getMonotonicNanos();
        boolean hasLoads = flushLoadingSenders(nowNanos);
        isStepScheduled = flushDueSenders(nowNanos) || hasLoads;
        if (isStepScheduled) {
            loop.execute(viewStep);
        }
    }

    /** Returns whether another step of this round has views to load. */
    private boolean flushLoadingSenders(long nowNanos) {
        int endCount = Math.max(0, remainingLoadCount - MAX_LOAD_FLUSHES_PER_STEP);
        while (remainingLoadCount > endCount && !loadingSenders.isEmpty()) {
            FrameSender sender = loadingSenders.removeFirst();
            if (sender.isLoadFlushRequested) {
                remainingLoadCount--;
                flushSender(sender, nowNanos);
            }
        }
        if (!loadingSenders.isEmpty() && remainingLoadCount == 0) {
            roundPacer.requestRun();
        }
        return !loadingSenders.isEmpty() && remainingLoadCount > 0;
    }

    /** Returns whether another step of this round has due senders. */
    private boolean flushDueSenders(long nowNanos) {
        if (timer == null) {
            roundTick = NO_TICK;
        }
        long nowTick = nowNanos / TICK_NANOS;
        int stepCount = 0;
        long prefetchedTick = NO_TICK;
        while (!delayedSenders.isEmpty()) {
            long tick = delayedSenders.getFirstDeadline();
            FrameSender sender = delayedSenders.getFirst();
            boolean isDue = sender.flushTick == tick;
            if (isDue && (tick > nowTick || remainingDelayedCount == 0 || sender.isWriterSaturated())) {
                // The next tick keeps the loop from spinning on a saturated I/O thread if the round interval is zero.
                scheduleRound(Math.max(tick, nowTick + 1), nowNanos);
                return false;
            }
            if (isDue && stepCount++ == MAX_DELAYED_FLUSHES_PER_STEP) {
                return true;
            }
            if (isDue && tick != prefetchedTick) {
                prefetchedTick = tick;
                prefetcher.prefetchSenders(delayedSenders.getFirstElements(), other -> other.flushTick == tick);
            }
            delayedSenders.removeFirst();
            if (isDue) {
                remainingDelayedCount--;
                flushSender(sender, nowNanos);
            }
        }
        return false;
    }

    private static void flushSender(FrameSender sender, long nowNanos) {
        sender.flushTick = NO_TICK;
        sender.isLoadFlushRequested = false;
        sender.flush(nowNanos);
    }

    private void scheduleRound(long tick, long nowNanos) {
        if (tick >= roundTick) {
            return;
        }
        roundTick = tick;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        long waitNanos = tick * TICK_NANOS - nowNanos;
        if (waitNanos <= roundIntervalNanos) {
            roundPacer.requestRun();
        } else {
            timer = loop.schedule(Duration.ofNanos(waitNanos), () -> {
                timer = null;
                roundPacer.requestRun();
            });
        }
    }
}
