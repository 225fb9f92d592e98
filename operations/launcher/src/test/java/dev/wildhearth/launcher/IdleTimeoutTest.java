package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdleTimeoutTest {
    private final Queue<Runnable> checks = new ArrayDeque<>();
    private final IdleTimeout timeout = new IdleTimeout(checks::add);
    private final CompletableFuture<String> request = new CompletableFuture<>();

    @Test
    void cancelsRequestAfterItsTimeout() {
        timeout.cancelAfterTimeout(request, Duration.ofSeconds(3));

        runChecks(29);
        assertThat(request).isNotDone();
        runChecks(1);
        assertThat(request).isCancelled();
    }

    @Test
    void countsNoTimeInWhichTheClientItselfWorks() {
        var taskEnd = new CompletableFuture<String>();
        timeout.execute(taskEnd::join);
        timeout.cancelAfterTimeout(request, Duration.ofSeconds(3));

        runChecks(100);

        assertThat(request).isNotDone();
        taskEnd.complete("");
    }

    private void runChecks(int checkCount) {
        for (int count = 0; count < checkCount; count++) {
            checks.remove().run();
        }
    }
}
