package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import java.lang.reflect.Proxy;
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

    @ParameterizedTest
    @CsvSource({
        "true, 100, false, 10",
        "true, 200, false, 16",
        "true, 5000, false, 20",
        "true, 5000, true, 30",
        "false, 5000, false, 10"
    })
    void elasticIntervalGrowsWithTimerLagUpToOneInterval(
            boolean isElastic, long lagMicros, boolean awaitsAnswer, long expectedSeconds) {
        var laggingLoop = (EventLoop) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) -> method.getName().equals("getTimerLagNanos")
                        ? (Object) (1000 * lagMicros)
                        : method.invoke(loop, arguments));
        var laggingPacer = new Pacer(laggingLoop, Duration.ofSeconds(10), this::recordRun);
        if (isElastic) {
            var _ = laggingPacer.withElasticInterval();
        }

        laggingPacer.requestRun();
        simulation.runFor(Duration.ofSeconds(1));
        if (awaitsAnswer) {
            laggingPacer.awaitAnswer();
        }
        laggingPacer.requestRun();
        simulation.runFor(Duration.ofSeconds(60));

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
