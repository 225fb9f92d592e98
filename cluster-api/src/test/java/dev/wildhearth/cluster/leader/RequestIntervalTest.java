package dev.wildhearth.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.simulation.Simulation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestIntervalTest {
    @ParameterizedTest
    @CsvSource({"1, 1000", "12, 1000", "13, 1040", "31, 2480", "200, 2500"})
    void growsWithWorkerCountWithinBounds(int workerCount, long expectedMicros) {
        var simulation = new Simulation(1);
        for (int index = 0; index < workerCount; index++) {
            simulation.addNode(new NodeId(Role.WORKER, index));
        }
        Topology topology =
                simulation.addNode(new NodeId(Role.GATEWAY, 0)).start().topology();

        assertThat(RequestInterval.computeInterval(topology)).isEqualTo(Duration.of(expectedMicros, ChronoUnit.MICROS));
    }
}
