package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One zone loses power under load, or is cut off from the others while players still reach its gateway. */
class ZoneOutageTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void refusesNoEditAfterPowerLossAtThirdOfCapacity(int zoneIndex) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, 120);
            cluster.servers.setCpuCosts(CpuCosts.MEASURED);
            cluster.servers
                    .getNodes(Role.WORKER)
                    .forEach(worker -> worker.getMachine().setCpuCosts(CpuCosts.MEASURED.scale(40)));
            load.runPhase(360, Duration.ofSeconds(3));

            cluster.servers.getNodes().stream()
                    .filter(node -> node.getId().index() % 3 == zoneIndex)
                    .forEach(ClusterNode::losePower);
            OpenLoopLoad.Phase outage = load.runPhase(360, Duration.ofSeconds(10));
            load.waitUntilResolved();

            assertThat(outage.getFailedCount())
                    .as("failures after the power loss: %s", outage)
                    .isZero();
            assertThat(outage.getMaxLatency()).isLessThan(Duration.ofSeconds(4));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6})
    void noEditWaitsForOverThreeSeconds(int seed) {
        try (var cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new)) {
            var load = new OpenLoopLoad(cluster, 32);
            load.runPhase(100, Duration.ofMillis(5000 + 83 * seed));
            Map<Boolean, List<NodeId>> sides = cluster.servers.getNodes().stream()
                    .map(ClusterNode::getId)
                    .collect(Collectors.partitioningBy(id -> id.index() % 3 == seed % 3));

            var cut = cluster.links.blockBothWays(sides.get(true), sides.get(false));
            OpenLoopLoad.Phase outage = load.runPhase(100, Duration.ofSeconds(12));
            cut.reversal().run();
            OpenLoopLoad.Phase recovery = load.runPhase(100, Duration.ofSeconds(10));
            load.waitUntilResolved();

            assertThat(List.of(outage, recovery)).allSatisfy(phase -> {
                assertThat(phase.getFailedCount()).isZero();
                assertThat(phase.getMaxLatency()).isLessThan(Duration.ofSeconds(3));
            });
            cluster.assertInvariantsHold();
        }
    }
}
