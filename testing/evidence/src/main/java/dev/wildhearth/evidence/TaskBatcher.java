package dev.wildhearth.evidence;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Runs tasks in order on an executor, in batches. The caller waits while too many batches are unfinished. Not thread-safe. */
final class TaskBatcher {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int TASK_OVERHEAD_BYTES = 64;

    private final Executor executor;
    private final Semaphore batchPermits;
    private List<Runnable> batch = new ArrayList<>();
    private long batchBytes;
    private CompletableFuture<Void> lastBatch = CompletableFuture.allOf();

    TaskBatcher(Executor executor, int maxQueuedBytes) {
        this.executor = executor;
        batchPermits = new Semaphore(Math.ceilDiv(maxQueuedBytes, BATCH_BYTES));
    }

    /** Adds a task that retains {@code inputBytes} until it has run. */
    void addTask(int inputBytes, Runnable task) {
        batch.add(task);
        batchBytes += inputBytes + TASK_OVERHEAD_BYTES;
        if (batchBytes >= BATCH_BYTES) {
            batchPermits.acquireUninterruptibly();
            lastBatch = submitBatch().whenComplete((_, _) -> batchPermits.release());
        }
    }

    /** Starts the remaining tasks. The result completes after all tasks, or with the first failure. */
    CompletableFuture<Void> submitBatch() {
        List<Runnable> tasks = batch;
        batch = new ArrayList<>();
        batchBytes = 0;
        lastBatch = lastBatch.thenRunAsync(() -> tasks.forEach(Runnable::run), executor);
        return lastBatch;
    }
}
