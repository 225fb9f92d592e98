package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Decides when each connection writes to its socket. A reply is flushed at once, and takes all waiting changes with it.
 * Otherwise a connection is flushed one flush delay after its first unsent change. Due connections are flushed in small
 * groups, which staggers a crowd and lets replies pass between the groups.
 */
final class FlushScheduler {
    private static final Duration GROUP_INTERVAL = Duration.ofMillis(2);
    private static final int MIN_GROUP_SIZE = 64;

    /** A group holds at most one in this many of the waiting connections, so its size follows the load. */
    private static final int GROUP_DIVISOR = 8;

    /** {@code sender} is still waiting for this entry only if its {@code flushDueNanos} equals {@code dueNanos}. */
    private record DelayedFlush(FrameSender sender, long dueNanos) {}

    private final EventLoop loop;
    private final long delayNanos;
    private final ArrayDeque<FrameSender> immediateSenders = new ArrayDeque<>();
    private final Pacer immediatePacer;

    /** In order of due time. A timer is set exactly while this is not empty. */
    private final ArrayDeque<DelayedFlush> delayedFlushes = new ArrayDeque<>();

    FlushScheduler(EventLoop loop, Duration flushDelay) {
        this.loop = loop;
        delayNanos = flushDelay.toNanos();
        immediatePacer = new Pacer(loop, Duration.ZERO, this::flushImmediateSenders);
    }

    void requestImmediateFlush(FrameSender sender) {
        if (!sender.isImmediateFlushRequested) {
            sender.isImmediateFlushRequested = true;
            immediateSenders.addLast(sender);
            immediatePacer.requestRun();
        }
    }

    void requestDelayedFlush(FrameSender sender) {
        if (sender.flushDueNanos == 0) {
            if (delayedFlushes.isEmpty()) {
                loop.schedule(Duration.ofNanos(delayNanos), this::flushNextGroup);
            }
            sender.flushDueNanos = loop.getMonotonicNanos() + delayNanos;
            delayedFlushes.addLast(new DelayedFlush(sender, sender.flushDueNanos));
        }
    }

    private void flushImmediateSenders() {
        while (!immediateSenders.isEmpty()) {
            FrameSender sender = immediateSenders.removeFirst();
            sender.isImmediateFlushRequested = false;
            flushSender(sender);
        }
    }

    private void flushNextGroup() {
        long nowNanos = loop.getMonotonicNanos();
        int remainingCount = Math.max(MIN_GROUP_SIZE, delayedFlushes.size() / GROUP_DIVISOR);
        while (!delayedFlushes.isEmpty()) {
            DelayedFlush next = delayedFlushes.getFirst();
            if (next.sender().flushDueNanos == next.dueNanos()) {
                if (next.dueNanos() > nowNanos || remainingCount-- == 0) {
                    long waitNanos = Math.max(GROUP_INTERVAL.toNanos(), next.dueNanos() - nowNanos);
                    loop.schedule(Duration.ofNanos(waitNanos), this::flushNextGroup);
                    return;
                }
                flushSender(next.sender());
            }
            delayedFlushes.removeFirst();
        }
    }

    private static void flushSender(FrameSender sender) {
        sender.flushDueNanos = 0;
        sender.flush();
    }
}
