package dev.wildhearth.simulator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs consecutive seeds in parallel. Each seed has one thread, so parallelism does not affect its result. */
public record SeedRange(long firstSeed, long seedCount) {
    /** Passes each result to {@code consumer}, one at a time and in order of completion. */
    public void runSeeds(int threadCount, Consumer<SeedResult> consumer) {
        var nextIndex = new AtomicLong();
        var consumerLock = new Object();
        Runnable task = () -> {
            for (long index = nextIndex.getAndIncrement(); index < seedCount; index = nextIndex.getAndIncrement()) {
                SeedResult result = new SeedRun(firstSeed + index).runToCompletion();
                synchronized (consumerLock) {
                    consumer.accept(result);
                }
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(task, executor))
                            .limit(threadCount)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }
}
