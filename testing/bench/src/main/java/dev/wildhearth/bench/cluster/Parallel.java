package dev.wildhearth.bench.cluster;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Runs blocking calls concurrently, each on a virtual thread. */
public final class Parallel {
    private Parallel() {}

    public static CompletableFuture<Void> startTask(Runnable task) {
        return CompletableFuture.runAsync(task, Thread::startVirtualThread);
    }

    public static <T> void runForEach(Collection<T> elements, Consumer<T> action) {
        awaitAll(elements.stream()
                .map(element -> startTask(() -> action.accept(element)))
                .toList());
    }

    /** Waits for every task, then throws the failure of one of them, if any failed. */
    public static void awaitAll(List<CompletableFuture<Void>> tasks) {
        awaitResult(CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new)));
    }

    public static <T> T awaitResult(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
