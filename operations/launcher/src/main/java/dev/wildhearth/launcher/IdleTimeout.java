package dev.wildhearth.launcher;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a client's tasks, and times its requests only while it runs none. On a starved machine, a command's own cold TLS code
 * takes longer than any node needs to answer, and that time must not count against the nodes.
 */
final class IdleTimeout implements Executor {
    private static final Duration CHECK_PERIOD = Duration.ofMillis(100);

    private final Executor checkScheduler;
    private final AtomicInteger unfinishedTaskCount = new AtomicInteger();

    IdleTimeout() {
        this(CompletableFuture.delayedExecutor(CHECK_PERIOD.toMillis(), TimeUnit.MILLISECONDS, Runnable::run));
    }

    /** {@code checkScheduler} runs each task after {@link #CHECK_PERIOD}. */
    IdleTimeout(Executor checkScheduler) {
        this.checkScheduler = checkScheduler;
    }

    @Override
    public void execute(Runnable task) {
        unfinishedTaskCount.incrementAndGet();
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } finally {
                unfinishedTaskCount.decrementAndGet();
            }
        });
    }

    /** Cancels {@code request} once it has waited for {@code timeout} while no task ran. */
    void cancelAfterTimeout(CompletableFuture<?> request, Duration timeout) {
        if (!timeout.isPositive()) {
            request.cancel(true);
        } else if (!request.isDone()) {
            checkScheduler.execute(() ->
                    cancelAfterTimeout(request, unfinishedTaskCount.get() > 0 ? timeout : timeout.minus(CHECK_PERIOD)));
        }
    }
}
