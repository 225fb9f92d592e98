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
    @CsvSource({"true, 1, 2", "true, 4, 4", "true, 15, 10", "false, 1, 2", "false, 4, 4", "false, 15, 10"})
    void earlyRequestShortensTheIntervalSinceTheLastRun(
            boolean isScheduled, int maxIntervalSeconds, long expectedSeconds) {
        pacer.requestRun();
        simulation.runFor(Duration.ofSeconds(2));

        if (isScheduled) {
            pacer.requestRun();
        }
        pacer.requestEarlyRun(Duration.ofSeconds(maxIntervalSeconds));
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(runSeconds).containsExactly(0L, expectedSeconds);
    }

    @Test
    void earlyRequestsCoalesceAndTheNextIntervalIsFull() {
        pacer.requestRun();
        simulation.runFor(Duration.ofSeconds(3));

        pacer.requestRun();
        pacer.requestEarlyRun(Duration.ofSeconds(2));
        pacer.requestEarlyRun(Duration.ofSeconds(1));
        simulation.runFor(Duration.ofSeconds(1));
        pacer.requestRun();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(runSeconds).containsExactly(0L, 3L, 13L);
    }

    private void recordRun() {
        runSeconds.add(Math.round((loop.getMonotonicNanos() - startNanos) / 1e9));
    }
}
