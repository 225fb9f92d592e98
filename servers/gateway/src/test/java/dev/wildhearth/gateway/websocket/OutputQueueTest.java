package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class OutputQueueTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final OutputQueue queue = new OutputQueue(channel.eventLoop());
    private final List<String> events = new ArrayList<>();

    @Test
    void runsUrgentTasksFirstAndEachKindInOrder() {
        queue.submitTask(
                () -> {
                    events.add("change 1");
                    queue.submitTask(() -> events.add("reply 3"), true);
                },
                false);
        queue.submitTask(() -> events.add("change 2"), false);
        queue.submitTask(() -> events.add("reply 1"), true);
        queue.submitTask(() -> events.add("reply 2"), true);

        runUntilEventCount(5);

        assertThat(events).containsExactly("reply 1", "reply 2", "change 1", "reply 3", "change 2");
    }

    @Test
    void boundsOvertakingOfOrdinaryTask() {
        queue.submitTask(() -> events.add("change"), false);
        for (int index = 0; index < 50; index++) {
            queue.submitTask(() -> events.add("reply"), true);
        }

        runUntilEventCount(51);

        assertThat(events.indexOf("change")).isEqualTo(OutputQueue.MAX_OVERTAKEN_TASKS);
    }

    @Test
    void yieldsThreadAfterTimeSlice() {
        queue.submitTask(
                () -> {
                    long startNanos = System.nanoTime();
                    while (System.nanoTime() - startNanos < 2_000_000) {
                        LockSupport.parkNanos(1_000_000);
                    }
                },
                false);
        queue.submitTask(() -> events.add("output"), false);
        channel.eventLoop().execute(() -> events.add("input"));

        runUntilEventCount(2);

        assertThat(events).containsExactly("input", "output");
    }

    private void runUntilEventCount(int eventCount) {
        for (int iteration = 0; iteration < 100 && events.size() < eventCount; iteration++) {
            channel.runPendingTasks();
        }
    }
}
