package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    private static final int TASK_COUNT = 1000;
    private static final long TASK_NANOS = 100_000;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            simulation.addNode(new NodeId(Role.GATEWAY, 0)).start().loop();
    private final List<Integer> finishedIndexes = new ArrayList<>();
    private final InputQueue queue = new InputQueue(loop, () -> finishedIndexes.size() * TASK_NANOS);
    private int finishedCountAtControlTask;
    private int finishedCountAtLoopTask;
    private long delayAtLoopTaskNanos;

    @Test
    void runsControlTasksAndOtherWorkBeforeBacklog() {
        queue.addTasks(
                List.of(),
                IntStream.range(0, TASK_COUNT)
                        .<Runnable>mapToObj(index -> () -> runTask(index))
                        .toList());

        simulation.runFor(Duration.ofMillis(1));

        assertThat(finishedIndexes).hasSize(TASK_COUNT).isSorted();
        assertThat(finishedCountAtControlTask).isBetween(501, 516);
        assertThat(finishedCountAtLoopTask).isBetween(501, 516);
        assertThat(delayAtLoopTaskNanos).isBetween(484 * TASK_NANOS, 516 * TASK_NANOS);
        assertThat(queue.getDelayNanos()).isZero();
    }

    @Test
    void runsNoOrdinaryTaskBeforeEarlierControlTask() {
        Runnable addLaterTasks =
                () -> queue.addTasks(List.of(() -> finishedIndexes.add(0)), List.of(() -> finishedIndexes.add(1)));
        queue.addTasks(List.of(), List.of(addLaterTasks));

        simulation.runFor(Duration.ofMillis(1));

        assertThat(finishedIndexes).containsExactly(0, 1);
    }

    private void runTask(int index) {
        finishedIndexes.add(index);
        if (index == TASK_COUNT / 2) {
            queue.addTasks(List.of(() -> finishedCountAtControlTask = finishedIndexes.size()), List.of());
            loop.execute(() -> {
                finishedCountAtLoopTask = finishedIndexes.size();
                delayAtLoopTaskNanos = queue.getDelayNanos();
            });
        }
    }
}
