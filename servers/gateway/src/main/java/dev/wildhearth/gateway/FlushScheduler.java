package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.CommitClock;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Decides when each connection writes to its socket. It works in rounds, which are paced so that the I/O threads wake
 * up once for many frames. A reply leaves in the next round, and takes all waiting changes with it. Otherwise a
 * connection is flushed one flush delay after the commit of its first unsent change.
 *
 * <p>A round flushes a bounded number of those, and none while their I/O thread is behind. Overload therefore delays
 * changes, which makes frames fewer and larger, and does not delay replies.
 */
final class FlushScheduler {

    private static final int MAX_FLUSHES_PER_QUEUE_AND_ROUND = 256;

    /** Such a flush moves a view or adds snapshots, which takes tens of microseconds. */
    private static final int MAX_LOAD_FLUSHES_PER_ROUND = 32;

    /** Keeps the loop from spinning on a saturated I/O thread if the round interval is zero. */
    private static final long MIN_WAIT_NANOS = Duration.ofMillis(1).toNanos();

    /** {@code sender} is still waiting for this entry only if its {@code delayStartNanos} equals {@code startNanos}. */
    private record DelayedFlush(FrameSender sender, long startNanos) {}

    private final EventLoop loop;
    private final FlushDelay delay;
    private final CommitClock commitClock;
    private final long roundIntervalNanos;
    private final Pacer roundPacer;
    private final ArrayDeque<FrameSender> immediateSenders = new ArrayDeque<>();

    /** These delays start in the past, so in one queue they would wait behind later deadlines. */
    private final FlushQueue backdatedFlushes = new FlushQueue();

    private final FlushQueue otherFlushes = new FlushQueue();

    /** The time of the input that the loop is processing, or 0 if it has not been read. */
    private long inputNanos;

    FlushScheduler(EventLoop loop, Duration roundInterval, FlushDelay delay, CommitClock commitClock) {
        this.loop = loop;
        this.delay = delay;
        this.commitClock = commitClock;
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
        if (sender.delayStartNanos != 0) {
            return;
        }
        long commitNanos = commitClock.getDeltaCommitNanos();
        if (commitNanos == 0) {
            otherFlushes.addSender(sender, getInputNanos());
        } else {
            // The changes of a lagging store still share frames.
            backdatedFlushes.addSender(sender, Math.max(commitNanos, getInputNanos() - delay.getDelayNanos() / 2));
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

        otherFlushes.flushDueSenders(nowNanos);
        backdatedFlushes.flushDueSenders(nowNanos);
    }

    private static void flushSender(FrameSender sender, long nowNanos) {
        sender.delayStartNanos = 0;
        sender.flush(nowNanos);
    }

    /** Delayed flushes in the order of their requests. A round or the timer is scheduled while it is not empty. */
    private final class FlushQueue {
        private final ArrayDeque<DelayedFlush> flushes = new ArrayDeque<>();
        private boolean isTimerScheduled;

        void addSender(FrameSender sender, long startNanos) {
            if (flushes.isEmpty()) {
                scheduleRound(startNanos + delay.getDelayNanos() - getInputNanos());
            }
            sender.delayStartNanos = startNanos;
            flushes.addLast(new DelayedFlush(sender, startNanos));
        }

        void flushDueSenders(long nowNanos) {
            int remainingCount = MAX_FLUSHES_PER_QUEUE_AND_ROUND;
            while (!flushes.isEmpty()) {
                DelayedFlush next = flushes.getFirst();
                if (next.sender().delayStartNanos == next.startNanos()) {
                    long waitNanos = next.startNanos() + delay.getDelayNanos() - nowNanos;
                    if (waitNanos > 0 || remainingCount-- == 0 || next.sender().isWriterSaturated()) {
                        scheduleRound(Math.max(waitNanos, MIN_WAIT_NANOS));
                        return;
                    }
                    flushSender(next.sender(), nowNanos);
                }
                flushes.removeFirst();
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
    }
}
