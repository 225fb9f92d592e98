package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 15})
    void endsNoPauseOfAnotherFault(int pauseStartMillis) {
        var simulation = new Simulation(1);
        SimulatedNode node = simulation.addNode(new NodeId(Role.WORKER, 0));
        node.start();
        node.startThrottling(Duration.ofMillis(10), Duration.ofMillis(10));
        simulation.runFor(Duration.ofMillis(pauseStartMillis));

        node.pause();

        assertThat(simulation.runUntil(() -> !node.isPaused(), Duration.ofSeconds(1)))
                .isFalse();
        node.resume();
        assertThat(simulation.runUntil(node::isPaused, Duration.ofMillis(21))).isTrue();
        assertThat(simulation.runUntil(() -> !node.isPaused(), Duration.ofMillis(11)))
                .isTrue();
    }
}
