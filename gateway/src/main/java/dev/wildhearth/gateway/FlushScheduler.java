package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Decides when each connection writes to its socket. It works in rounds, which are paced so that the I/O threads wake
 * up once for many frames. A reply leaves in the next round, and takes all waiting changes with it. Otherwise a
 * connection is flushed one flush delay after its first unsent change.
 *
 * <p>A round flushes a bounded number of those, and none while their I/O thread is behind. Overload therefore delays
 * changes, which makes frames fewer and larger, and does not delay replies.
 */
final class FlushScheduler {

    private static final int MAX_DELAYED_FLUSHES_PER_ROUND = 384;

    /** Such a flush moves a view or adds snapshots, which takes tens of microseconds. */
    private static final int MAX_LOAD_FLUSHES_PER_ROUND = 32;

    /** Keeps the loop from spinning on a saturated I/O thread if the round interval is zero. */
    private static final long MIN_WAIT_NANOS = Duration.ofMillis(1).toNanos();

    /** {@code sender} is still waiting for this entry only if its {@code delayStartNanos} equals {@code startNanos}. */
    private record DelayedFlush(FrameSender sender, long startNanos) {}

    private final EventLoop loop;
    private final FlushDelay delay;
    private final long roundIntervalNanos;
    private final Pacer roundPacer;
    private final ArrayDeque<FrameSender> immediateSenders = new ArrayDeque<>();

    /** Oldest first. A round or the timer is scheduled while this is not empty. */
    private final ArrayDeque<DelayedFlush> delayedFlushes = new ArrayDeque<>();

    private boolean isTimerScheduled;

    /** The time of the input that the loop is processing, or 0 if it has not been read. */
    private long inputNanos;

    FlushScheduler(EventLoop loop, Duration roundInterval, FlushDelay delay) {
        this.loop = loop;
        this.delay = delay;
        roundIntervalNanos = roundInterval.toNanos();
        roundPacer = new Pacer(loop, roundInterval, this::runRound).withName("gateway_round");
    }

    void requestImmediateFlush(FrameSender sender) {
        if (!sender.isImmediateFlushRequested) {
            sender.isImmediateFlushRequested = true;
            immediateSenders.addLast(sender);
            roundPacer.requestRun();
        }
    }

    /** Flushes all senders that have replies, and then some of those that only load their views. */
    private void flushImmediateSenders(long nowNanos) {
        for (int count = immediateSenders.size(); count > 0; count--) {
            if (immediateSenders.getFirst().hasUrgentReplies()) {
                flushFirstImmediateSender(nowNanos);
            } else {
                immediateSenders.addLast(immediateSenders.removeFirst());
            }
        }
        for (int count = Math.min(immediateSenders.size(), MAX_LOAD_FLUSHES_PER_ROUND); count > 0; count--) {
            flushFirstImmediateSender(nowNanos);
        }
        if (!immediateSenders.isEmpty()) {
            roundPacer.requestRun();
        }
    }

    private void flushFirstImmediateSender(long nowNanos) {
        FrameSender sender = immediateSenders.removeFirst();
        sender.isImmediateFlushRequested = false;
        flushSender(sender, nowNanos);
    }

    void requestDelayedFlush(FrameSender sender) {
        if (sender.delayStartNanos == 0) {
            if (delayedFlushes.isEmpty()) {
                scheduleRound(delay.getDelayNanos());
            }
            sender.delayStartNanos = getInputNanos();
            delayedFlushes.addLast(new DelayedFlush(sender, sender.delayStartNanos));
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
        flushImmediateSenders(nowNanos);

        int remainingCount = MAX_DELAYED_FLUSHES_PER_ROUND;
        while (!delayedFlushes.isEmpty()) {
            DelayedFlush next = delayedFlushes.getFirst();
            if (next.sender().delayStartNanos == next.startNanos()) {
                long waitNanos = next.startNanos() + delay.getDelayNanos() - nowNanos;
                if (waitNanos > 0 || remainingCount-- == 0 || next.sender().isWriterSaturated()) {
                    scheduleRound(Math.max(waitNanos, MIN_WAIT_NANOS));
                    return;
                }
                flushSender(next.sender(), nowNanos);
            }
            delayedFlushes.removeFirst();
        }
    }

    private void scheduleRound(long waitNanos) {
        if (waitNanos <= roundIntervalNanos) {
            roundPacer.requestRun();
        } else if (!isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(Duration.ofNanos(waitNanos), () -> {
                isTimerScheduled = false;
                roundPacer.requestRun();
            });
        }
    }

    private static void flushSender(FrameSender sender, long nowNanos) {
        sender.delayStartNanos = 0;
        sender.flush(nowNanos);
    }
}
