package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.BlockingExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final NettyEventLoop loop = new NettyEventLoop("test", failure::complete);

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void runsTimersWhileTasksResubmitThemselves() {
        var timerRun = new CompletableFuture<String>();
        loop.execute(this::resubmitTask);
        loop.execute(() -> {
            loop.schedule(Duration.ZERO, () -> timerRun.complete("cancelled")).cancel();
            loop.schedule(Duration.ofMillis(20), () -> timerRun.complete("active"));
        });
        assertThat(timerRun).succeedsWithin(TIMEOUT).isEqualTo("active");
    }

    @Test
    void boundsLagOfTimersThatWaitForBusyLoop() {
        var lagNanos = new CompletableFuture<Long>();
        loop.execute(() -> {
            IntStream.range(0, 2000).forEach(_ -> loop.schedule(Duration.ZERO, () -> {}));
            loop.schedule(Duration.ZERO, () -> lagNanos.complete(loop.getTimerLagNanos()));
            long endNanos = loop.getMonotonicNanos() + Duration.ofMillis(20).toNanos();
            while (loop.getMonotonicNanos() < endNanos) {
                Thread.onSpinWait();
            }
        });

        assertThat(lagNanos.join()).isBetween(4_900_000L, 5_000_000L);
    }

    @Test
    void completesBlockingTasksInOrder() {
        var results = new ArrayList<Integer>();
        var lastFailure = new CompletableFuture<Exception>();
        BlockingExecutor executor = loop.createBlockingExecutor("test", 1);
        IntStream.range(0, 10_000).forEach(value -> executor.submit(() -> value, results::add));
        executor.submit(
                () -> {
                    throw new IOException("disk failure");
                },
                _ -> {},
                lastFailure::complete);

        assertThat(lastFailure).succeedsWithin(TIMEOUT).isInstanceOf(IOException.class);
        assertThat(results).hasSize(10_000).isSorted();
    }

    @Test
    void runsNoCallbackAfterEscapedException() {
        var hasRun = new AtomicBoolean();
        loop.execute(() -> {
            loop.execute(() -> hasRun.set(true));
            throw new IllegalStateException("invariant");
        });

        assertThat(failure).succeedsWithin(TIMEOUT).isInstanceOf(IllegalStateException.class);
        loop.getNettyLoop().submit(() -> {}).syncUninterruptibly();
        assertThat(hasRun).isFalse();
    }

    private void resubmitTask() {
        loop.execute(this::resubmitTask);
    }
}
