package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            simulation.addNode(new NodeId(Role.WORKER, 0)).start().loop();
    private final long startNanos = loop.getMonotonicNanos();
    private final List<Long> runSeconds = new ArrayList<>();
    private final Pacer pacer = new Pacer(loop, Duration.ofSeconds(10), this::recordRun);

    @ParameterizedTest
    @CsvSource({"4, 10", "14, 14", "25, 20"})
    void runWaitsForAnswerForAtMostSecondInterval(int answerSeconds, long expectedSeconds) {
        pacer.requestRun();
        simulation.runFor(Duration.ofSeconds(1));
        pacer.awaitAnswer();
        pacer.requestRun();

        simulation.runFor(Duration.ofSeconds(answerSeconds - 1));
        pacer.recordAnswer();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(runSeconds).containsExactly(0L, expectedSeconds);
    }

    @Test
    void urgentRequestsCoalesceAndTheNextIntervalIsFull() {
        pacer.requestRun();
        simulation.runFor(Duration.ofSeconds(3));

        pacer.requestRun();
        pacer.requestUrgentRun();
        pacer.requestUrgentRun();
        simulation.runFor(Duration.ofSeconds(1));
        pacer.requestRun();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(runSeconds).containsExactly(0L, 3L, 13L);
    }

    @Test
    void urgentRequestsGetBurstAndThenAtMostOneExtraRunPerInterval() {
        for (int second = 0; second < 100; second++) {
            pacer.requestUrgentRun();
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(runSeconds).startsWith(0L, 1L, 2L, 3L, 4L, 11L).hasSizeLessThanOrEqualTo(4 + 2 * 10);
    }

    @Test
    void budgetOfUrgentRunsRefillsWhileIdle() {
        for (int round = 0; round < 2; round++) {
            for (int second = 0; second < 5; second++) {
                pacer.requestUrgentRun();
                simulation.runFor(Duration.ofSeconds(1));
            }
            simulation.runFor(Duration.ofSeconds(45));
        }

        assertThat(runSeconds).containsExactly(0L, 1L, 2L, 3L, 4L, 50L, 51L, 52L, 53L, 54L);
    }

    private void recordRun() {
        runSeconds.add(Math.round((loop.getMonotonicNanos() - startNanos) / 1e9));
    }
}
