package dev.wildhearth.worker.scheduling;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs edits by priority, in slices that leave the event loop time for renewals, replies and new arrivals. */
final class RunQueue {
    private static final int EDITS_PER_SLICE = 256;
    private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

    /** One slice in this many boosts one class, in round-robin order, so that overload slows a class but starves none. */
    private static final int SLICES_PER_BOOST = 2;

    private static final List<PendingEdit.Priority> PRIORITIES = List.of(PendingEdit.Priority.values());

    /** Bounds how long one player's edits delay those of others. */
    private static final int MAX_CONSECUTIVE_EDITS = 32;

    private final Map<PendingEdit.Priority, ArrayDeque<PendingEdit>> queuesByPriority =
            new EnumMap<>(PendingEdit.Priority.class);
    private final EventLoop loop;
    private final SliceListener listener;
    private final LargeEditLimiter largeEdits;
    private final BacklogMeter backlog;
    private final Consumer<PendingEdit> runner;
    private boolean isSliceScheduled;
    private long sliceCount;

    /** The current player's consecutive edits, including the running one. */
    private int consecutiveCount;

    RunQueue(
            EventLoop loop,
            SliceListener listener,
            LargeEditLimiter largeEdits,
            BacklogMeter backlog,
            Consumer<PendingEdit> runner) {
        this.backlog = backlog;
        this.largeEdits = largeEdits;
        this.loop = loop;
        this.listener = listener;
        this.runner = runner;
        for (PendingEdit.Priority priority : PendingEdit.Priority.values()) {
            queuesByPriority.put(priority, new ArrayDeque<>());
        }
    }

    void addEdit(PendingEdit edit, PendingEdit.Priority priority) {
        if (!edit.isQueued) {
            edit.isQueued = true;
            getQueue(priority).add(edit);
            requestSlice();
        }
    }

    /**
     * Adds the successor of the edit that has just run. It usually runs next, so a player's pipelined edits share a batch
     * and a reply frame, and find the player's record in the CPU cache.
     */
    void addSuccessor(PendingEdit edit, PendingEdit.Priority priority) {
        if (consecutiveCount >= MAX_CONSECUTIVE_EDITS || priority.isLarge()) {
            addEdit(edit, priority);
        } else {
            edit.predecessorCount = consecutiveCount;
            edit.isQueued = true;
            getQueue(priority).addFirst(edit);
            requestSlice();
        }
    }

    /** Continues after a pause. */
    void requestSlice() {
        if (!isSliceScheduled) {
            isSliceScheduled = true;
            loop.execute(this::runSlice);
        }
    }

    /** Returns whether player edits are ready to run. */
    boolean hasBacklog() {
        return PRIORITIES.stream()
                .anyMatch(priority -> priority != PendingEdit.Priority.MACHINE
                        && !getQueue(priority).isEmpty());
    }

    void drainEdits(Consumer<PendingEdit> consumer) {
        for (ArrayDeque<PendingEdit> queue : queuesByPriority.values()) {
            queue.forEach(consumer);
            queue.clear();
        }
    }

    private ArrayDeque<PendingEdit> getQueue(PendingEdit.Priority priority) {
        return requireNonNull(queuesByPriority.get(priority));
    }

    private boolean isRunnable(PendingEdit.Priority priority) {
        return !getQueue(priority).isEmpty() && !(priority.isLarge() && largeEdits.isWindowFull());
    }

    private PendingEdit.@Nullable Priority selectPriority(PendingEdit.Priority preferred) {
        if (isRunnable(preferred)) {
            return preferred;
        }
        for (PendingEdit.Priority priority : PRIORITIES) {
            if (isRunnable(priority)) {
                return priority;
            }
        }
        return null;
    }

    private void runSlice() {
        long nowNanos = loop.getMonotonicNanos();
        long deadlineNanos = nowNanos + SLICE_NANOS;
        sliceCount++;
        PendingEdit.Priority preferred = PRIORITIES.get(
                sliceCount % SLICES_PER_BOOST == 0
                        ? Math.floorMod(sliceCount / SLICES_PER_BOOST, PRIORITIES.size())
                        : 0);
        for (int count = 1; count <= EDITS_PER_SLICE; count++) {
            PendingEdit.Priority priority = listener.isPaused() ? null : selectPriority(preferred);
            if (priority == null) {
                isSliceScheduled = false;
                finishSlice(true, nowNanos);
                return;
            }
            PendingEdit edit = getQueue(priority).remove();
            edit.isQueued = false;
            consecutiveCount = edit.predecessorCount + 1;
            if (edit.getArrivalNanos() != 0) {
                backlog.recordWait(nowNanos - edit.getArrivalNanos());
            }
            runner.accept(edit);
            nowNanos = loop.getMonotonicNanos();
            if (nowNanos > deadlineNanos) {
                break;
            }
        }
        finishSlice(false, nowNanos);
        loop.schedule(Duration.ZERO, this::runSlice);
    }

    private void finishSlice(boolean isDrained, long nowNanos) {
        backlog.finishSlice(hasBacklog() && !listener.isStalled(nowNanos), nowNanos);
        listener.onSliceEnded(isDrained);
    }
}
