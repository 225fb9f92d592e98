package dev.wildhearth.gateway.websocket;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tasks of one I/O thread. An urgent task may overtake ordinary ones; otherwise all run in the order of their
 * submission. Netty would run a queue that never empties for 1 s, so this one lets the thread read its
 * sockets after each time slice.
 */
final class OutputQueue {
    private static final Logger LOG = LoggerFactory.getLogger(OutputQueue.class);
    private static final long TIME_SLICE_NANOS = Duration.ofMillis(1).toNanos();

    /** Bounds how many earlier tasks an urgent one overtakes, so that ordinary tasks never starve. */
    static final int MAX_OVERTAKEN_TASKS = 32;

    private record Entry(long rank, Runnable task) {}

    private final EventExecutor ioThread;
    private final Queue<Entry> entries =
            new PriorityBlockingQueue<>(MAX_OVERTAKEN_TASKS, Comparator.comparingLong(Entry::rank));
    private final AtomicBoolean isRunScheduled = new AtomicBoolean();

    /** Confined to the one thread that submits tasks. */
    private long taskCount;

    /** Whether the last slice left tasks, and when it ended. Confined to the I/O thread. */
    private boolean hasBacklog;

    private long sliceEndNanos;

    OutputQueue(EventExecutor ioThread) {
        this.ioThread = ioThread;
    }

    void submitTask(Runnable task, boolean isUrgent) {
        // Urgent ranks are odd and ordinary ones even, so no two are equal.
        entries.add(new Entry(2 * taskCount++ - (isUrgent ? 2 * MAX_OVERTAKEN_TASKS + 1 : 0), task));
        if (isRunScheduled.compareAndSet(false, true)) {
            try {
                ioThread.execute(this::runTimeSlice);
            } catch (RejectedExecutionException _) {
                // The server has been closed, and with it the sockets that the task is for.
            }
        }
    }

    private void runTimeSlice() {
        long startNanos = System.nanoTime();
        // A backlog gets as much time as the reads took, or much input would starve the replies that reduce it.
        long sliceNanos = Math.max(TIME_SLICE_NANOS, hasBacklog ? startNanos - sliceEndNanos : 0);
        try {
            for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
                entry.task().run();
                if (System.nanoTime() - startNanos >= sliceNanos) {
                    break;
                }
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("output task failed", e);
        }
        isRunScheduled.set(false);
        hasBacklog = !entries.isEmpty();
        sliceEndNanos = System.nanoTime();
        if (hasBacklog && isRunScheduled.compareAndSet(false, true)) {
            // Unlike a submitted task, a scheduled one waits for the next poll.
            var _ = ioThread.schedule(this::runTimeSlice, 0, TimeUnit.NANOSECONDS);
        }
    }
}
