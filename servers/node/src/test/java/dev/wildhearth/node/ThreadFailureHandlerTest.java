package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.os.AffinityGroup;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.os.NodeThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ThreadFailureHandlerTest {
    private final List<Throwable> nodeFailures = new ArrayList<>();
    private final AtomicInteger handoverRequestCount = new AtomicInteger();
    private final ThreadFailureHandler handler =
            new ThreadFailureHandler(nodeFailures::add, handoverRequestCount::incrementAndGet);

    static List<Thread> createNodeThreads() {
        return List.of(
                new AffinityGroup().createThreadFactory("event-loop").newThread(() -> {}),
                BackgroundThreads.createFactory("background").newThread(() -> {}),
                NodeThreads.createFactory("pool").newThread(() -> {}),
                NodeThreads.startDaemon("daemon", () -> {}));
    }

    @ParameterizedTest
    @MethodSource("createNodeThreads")
    void reportsEveryFailureOfNodeThread(Thread thread) {
        List<Throwable> failures = List.of(new IllegalStateException(), new OutOfMemoryError());

        failures.forEach(failure -> handler.uncaughtException(thread, failure));

        assertThat(nodeFailures).isEqualTo(failures);
        assertThat(handoverRequestCount).hasValue(0);
    }

    /** Rules and terrain generators create their threads on the node's own. */
    @Test
    void toleratesFailuresOfThreadThatNodeThreadHasCreated() {
        var childThread = new CompletableFuture<Thread>();
        NodeThreads.startDaemon("parent", () -> childThread.complete(new Thread(() -> {})));

        handler.uncaughtException(childThread.join(), new IllegalStateException());
        assertThat(handoverRequestCount).hasValue(0);
        handler.uncaughtException(childThread.join(), new OutOfMemoryError());

        assertThat(handoverRequestCount).hasValue(1);
        assertThat(nodeFailures).isEmpty();
    }
}
