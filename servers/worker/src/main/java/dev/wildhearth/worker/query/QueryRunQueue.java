package dev.wildhearth.worker.query;

import dev.wildhearth.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** Runs the rules of queries in slices that yield to the event loop, and takes their players in turn. */
final class QueryRunQueue {
    private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();
    private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(10);

    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<QueryTask>> tasksByPlayer =
            new Long2ObjectLinkedOpenHashMap<>();
    private final EventLoop loop;
    private final BooleanSupplier isPaused;
    private boolean isSliceScheduled;

    QueryRunQueue(EventLoop loop, BooleanSupplier isPaused) {
        this.isPaused = isPaused;
        this.loop = loop;
    }

    void addTask(long playerId, QueryTask task) {
        tasksByPlayer.computeIfAbsent(playerId, (long _) -> new ArrayDeque<>(2)).add(task);
        if (!isSliceScheduled) {
            isSliceScheduled = true;
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        if (isPaused.getAsBoolean()) {
            loop.schedule(PAUSE_POLL_INTERVAL, this::runSlice);
            return;
        }
        long deadlineNanos = loop.getMonotonicNanos() + SLICE_NANOS;
        while (!tasksByPlayer.isEmpty()) {
            long playerId = tasksByPlayer.firstLongKey();
            ArrayDeque<QueryTask> tasks = tasksByPlayer.removeFirst();
            QueryTask task = tasks.remove();
            if (!tasks.isEmpty()) {
                tasksByPlayer.put(playerId, tasks);
            }
            task.runRule();
            if (loop.getMonotonicNanos() > deadlineNanos) {
                loop.schedule(Duration.ZERO, this::runSlice);
                return;
            }
        }
        isSliceScheduled = false;
    }
}
