package dev.wildhearth.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs numbered blocking tasks on a bounded number of threads. */
final class ParallelTasks {
    static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    interface Task<T> {
        T runTask(int index) throws IOException, InterruptedException;
    }

    private ParallelTasks() {}

    /** Returns the results by index. The first failure interrupts the other tasks, and is thrown once they have ended. */
    static <T> List<T> runTasks(int taskCount, int threadCount, Task<T> task) throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            var completions = new ExecutorCompletionService<T>(executor);
            List<Future<T>> futures = IntStream.range(0, taskCount)
                    .mapToObj(index -> completions.submit(() -> task.runTask(index)))
                    .toList();
            try {
                for (int count = 0; count < taskCount; count++) {
                    awaitResult(completions.take());
                }
            } finally {
                executor.shutdownNow();
            }
            return futures.stream().map(Future::resultNow).toList();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for tasks");
        }
    }

    /** Throws the task's own exception. */
    static void awaitResult(Future<?> future) throws IOException, InterruptedException {
        try {
            future.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException("a task failed", e);
            }
        }
    }
}
