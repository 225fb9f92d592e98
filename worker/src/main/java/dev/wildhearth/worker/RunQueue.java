package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs edits by priority, in slices that leave the event loop time for renewals, replies and new arrivals. */
final class RunQueue {
    private static final int EDITS_PER_SLICE = 256;

    /** Bounds how long one player's edits delay those of others. */
    private static final int MAX_CONSECUTIVE_EDITS = 32;

    private final Map<PendingEdit.Priority, ArrayDeque<PendingEdit>> queuesByPriority =
            new EnumMap<>(PendingEdit.Priority.class);
    private final EventLoop loop;
    private final BooleanSupplier isPaused;
    private final Consumer<PendingEdit> runner;
    private boolean isSliceScheduled;

    /** The length of the current player's turn, including the running edit. */
    private int consecutiveCount;

    RunQueue(EventLoop loop, BooleanSupplier isPaused, Consumer<PendingEdit> runner) {
        this.loop = loop;
        this.isPaused = isPaused;
        this.runner = runner;
        for (PendingEdit.Priority priority : PendingEdit.Priority.values()) {
            queuesByPriority.put(priority, new ArrayDeque<>());
        }
    }

    void addEdit(PendingEdit edit, PendingEdit.Priority priority) {
        if (!edit.isQueued) {
            edit.isQueued = true;
            requireNonNull(queuesByPriority.get(priority)).add(edit);
            requestSlice();
        }
    }

    /**
     * Adds the successor of the edit that has just run. It usually runs next, so a player's pipelined edits share a batch
     * and a reply frame, and find the player's record in the CPU cache.
     */
    void addSuccessor(PendingEdit edit, PendingEdit.Priority priority) {
        if (consecutiveCount >= MAX_CONSECUTIVE_EDITS) {
            addEdit(edit, priority);
        } else {
            edit.predecessorCount = consecutiveCount;
            edit.isQueued = true;
            requireNonNull(queuesByPriority.get(priority)).addFirst(edit);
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

    @Nullable
    PendingEdit pollEdit() {
        for (ArrayDeque<PendingEdit> queue : queuesByPriority.values()) {
            PendingEdit edit = queue.poll();
            if (edit != null) {
                edit.isQueued = false;
                consecutiveCount = edit.predecessorCount + 1;
                return edit;
            }
        }
        return null;
    }

    private void runSlice() {
        for (int count = 0; count < EDITS_PER_SLICE; count++) {
            PendingEdit edit = isPaused.getAsBoolean() ? null : pollEdit();
            if (edit == null) {
                isSliceScheduled = false;
                return;
            }
            runner.accept(edit);
        }
        loop.schedule(Duration.ZERO, this::runSlice);
    }
}
