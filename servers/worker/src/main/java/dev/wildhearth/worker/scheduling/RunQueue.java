package dev.wildhearth.worker.scheduling;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.scheduling.PendingEdit.WorkClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs edits in slices that leave the event loop time for renewals, replies and new arrivals. The classes of work share
 * the time by weight, and the players of a class take turns of equal time. A turn leaves no deficit; see
 * journal/design/credits.md.
 */
final class RunQueue {
    private static final int EDITS_PER_SLICE = 256;
    private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

    /** A player's time in each round. Edits that run together share a batch, a reply frame and the CPU cache. */
    private static final long QUANTUM_NANOS = 100_000;

    /** Bounds a turn to 32 edits. */
    private static final long MIN_COST_NANOS = QUANTUM_NANOS / 32;

    /** Bounds what a class is charged for a pause of the process. */
    private static final long MAX_COST_NANOS = 100 * QUANTUM_NANOS;

    /** The edits of one class, at most one per player. */
    private static final class ClassQueue {
        final WorkClass workClass;
        final ArrayDeque<PendingEdit> edits = new ArrayDeque<>();

        /** The time that the class has used, divided by its weight. The class with the lowest runs next. */
        long virtualNanos;

        ClassQueue(WorkClass workClass) {
            this.workClass = workClass;
        }
    }

    private final ClassQueue[] queues =
            Arrays.stream(WorkClass.values()).map(ClassQueue::new).toArray(ClassQueue[]::new);

    private final Map<WorkClass, ArrayDeque<PendingEdit>> editsByClass = new EnumMap<>(WorkClass.class);
    private final EventLoop loop;
    private final SliceListener listener;
    private final LargeEditLimiter largeEdits;
    private final BacklogMeter backlog;
    private final Consumer<PendingEdit> runner;
    private boolean isSliceScheduled;

    /** The virtual time of the class that ran last. A class saves no time while it is idle or blocked. */
    private long virtualNanos;

    /** The next edit of the running player, which is queued once the running edit's cost is known. */
    private @Nullable PendingEdit successor;

    private WorkClass successorClass = WorkClass.PLAYER;
    private boolean isRunning;

    RunQueue(
            EventLoop loop,
            SliceListener listener,
            LargeEditLimiter largeEdits,
            BacklogMeter backlog,
            Consumer<PendingEdit> runner) {
        this.loop = loop;
        this.listener = listener;
        this.largeEdits = largeEdits;
        this.backlog = backlog;
        this.runner = runner;
        for (ClassQueue queue : queues) {
            editsByClass.put(queue.workClass, queue.edits);
        }
    }

    void addEdit(PendingEdit edit, WorkClass workClass) {
        if (!edit.isQueued) {
            edit.isQueued = true;
            getEdits(workClass).add(edit);
            requestSlice();
        }
    }

    /** Adds the next edit of a player whose edit has just left the scheduler. It continues that player's turn. */
    void addSuccessor(PendingEdit edit, WorkClass workClass) {
        if (isRunning && successor == null) {
            edit.isQueued = true;
            successor = edit;
            successorClass = workClass;
        } else {
            addEdit(edit, workClass);
        }
    }

    /** Continues after a pause. */
    void requestSlice() {
        if (!isSliceScheduled) {
            isSliceScheduled = true;
            loop.execute(this::runSlice);
        }
    }

    void drainEdits(Consumer<PendingEdit> consumer) {
        queueSuccessor(QUANTUM_NANOS);
        for (ClassQueue queue : queues) {
            queue.edits.forEach(consumer);
            queue.edits.clear();
        }
    }

    private ArrayDeque<PendingEdit> getEdits(WorkClass workClass) {
        return requireNonNull(editsByClass.get(workClass));
    }

    private boolean hasEdits(WorkClass workClass) {
        return !getEdits(workClass).isEmpty();
    }

    private @Nullable ClassQueue selectQueue() {
        ClassQueue next = null;
        for (ClassQueue queue : queues) {
            if (!queue.edits.isEmpty() && !(queue.workClass == WorkClass.LARGE && largeEdits.isWindowFull())) {
                queue.virtualNanos = Math.max(queue.virtualNanos, virtualNanos);
                next = next == null || queue.virtualNanos < next.virtualNanos ? queue : next;
            }
        }
        return next;
    }

    private void runSlice() {
        long nowNanos = loop.getMonotonicNanos();
        long deadlineNanos = nowNanos + SLICE_NANOS;
        for (int count = 0; count < EDITS_PER_SLICE && nowNanos <= deadlineNanos; count++) {
            ClassQueue queue = listener.isPaused() ? null : selectQueue();
            if (queue == null) {
                isSliceScheduled = false;
                finishSlice(nowNanos);
                return;
            }
            nowNanos = runNextEdit(queue, nowNanos);
        }
        finishSlice(nowNanos);
        loop.schedule(Duration.ZERO, this::runSlice);
    }

    /** Returns when the edit ended. */
    private long runNextEdit(ClassQueue queue, long startNanos) {
        PendingEdit edit = queue.edits.remove();
        edit.isQueued = false;
        if (edit.getArrivalNanos() != 0) {
            long waitNanos = startNanos - edit.getArrivalNanos();
            backlog.recordWait(waitNanos);
            if (queue.workClass == WorkClass.LARGE) {
                largeEdits.getShedder().recordDispatch(edit.getAgeOnArrivalNanos() + waitNanos, startNanos);
            }
        }
        isRunning = true;
        runner.accept(edit);
        isRunning = false;
        long endNanos = loop.getMonotonicNanos();
        long costNanos = Math.clamp(endNanos - startNanos, MIN_COST_NANOS, MAX_COST_NANOS);
        virtualNanos = queue.virtualNanos;
        queue.virtualNanos += costNanos / queue.workClass.weight;
        // A large edit also costs the log and the stores, so it ends its player's turn however fast it ran.
        queueSuccessor(queue.workClass == WorkClass.LARGE ? QUANTUM_NANOS : edit.usedTurnNanos + costNanos);
        return endNanos;
    }

    private void queueSuccessor(long usedTurnNanos) {
        if (successor != null) {
            if (usedTurnNanos < QUANTUM_NANOS && successorClass != WorkClass.LARGE) {
                successor.usedTurnNanos = usedTurnNanos;
                getEdits(successorClass).addFirst(successor);
            } else {
                getEdits(successorClass).addLast(successor);
            }
            successor = null;
        }
    }

    private void finishSlice(long nowNanos) {
        boolean isStalled = listener.isStalled(nowNanos);
        boolean hasSmallEdits = hasEdits(WorkClass.PLAYER) || hasEdits(WorkClass.BULK) || hasEdits(WorkClass.RESUMED);
        backlog.finishSlice(hasSmallEdits || hasEdits(WorkClass.LARGE), isStalled, nowNanos);
        if (!hasEdits(WorkClass.LARGE)) {
            largeEdits.getShedder().endBacklog();
        }
    }
}
