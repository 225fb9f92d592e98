package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.Degradation.Bottleneck;
import dev.wildhearth.runtime.Degradation.Step;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways name the active step of degradation, and the role that the test has made slow. */
class DegradationStatusTest {
    private static final Duration PHASE_DURATION = Duration.ofSeconds(9);

    @ParameterizedTest
    @CsvSource({"GATEWAY, GATEWAY", "WORKER, WORKER"})
    void reportsRefusalsOnlyDuringOverload(Role slowRole, Bottleneck expectedBottleneck) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, 120);
            slowDownRole(cluster, slowRole);

            load.runPhase(400, Duration.ofSeconds(4));
            assertThat(listDegradations(cluster)).containsOnly(Degradation.NONE);

            assertThat(load.runPhase(4000, PHASE_DURATION).getFailedCount()).isPositive();
            assertThat(listDegradations(cluster)).containsOnly(new Degradation(Step.EDITS_REFUSED, expectedBottleneck));

            load.runPhase(200, PHASE_DURATION);
            assertThat(listDegradations(cluster)).containsOnly(Degradation.NONE);
        }
    }

    @Test
    void blamesAreaIfOneTownSaturatesItsWorker() {
        try (var cluster = new TestCluster()) {
            var others = new OpenLoopLoad(cluster, 60);
            var town = new OpenLoopLoad(
                    cluster, 12, 60, index -> TestCluster.createChunkPosition(index % 8, Town.BUILDING_HEIGHT));
            slowDownRole(cluster, Role.WORKER);

            others.startPhase(120, Duration.ofSeconds(15));
            assertThat(town.runPhase(1000, Duration.ofSeconds(15)).getFailedCount())
                    .isPositive();

            assertThat(listDegradations(cluster)).containsOnly(new Degradation(Step.EDITS_REFUSED, Bottleneck.AREA));
        }
    }

    @Test
    void reportsLoginQueueBeforeAnyRefusal() {
        try (var cluster = new TestCluster()) {
            // A gateway queues no login while it has under 200 players.
            var load = new OpenLoopLoad(cluster, 420);
            slowDownRole(cluster, Role.WORKER);
            OpenLoopLoad.Phase phase = load.startPhase(750, Duration.ofSeconds(10));
            cluster.runMillis(4000);

            for (int index = 0; index < 10; index++) {
                cluster.startClient(
                        PlayerTransport.FIRST_TELEPORTING_PLAYER_ID + 1000 + index,
                        ClientSettings.DEFAULTS.withInitialGatewayIndex(index % 2));
            }
            cluster.runMillis(5000);

            assertThat(phase.getFailedCount()).isZero();
            assertThat(listDegradations(cluster))
                    .as("%s", phase)
                    .containsOnly(new Degradation(Step.LOGINS_QUEUED, Bottleneck.WORKER));
        }
    }

    private static List<Degradation> listDegradations(TestCluster cluster) {
        return cluster.servers.getNodes(Role.GATEWAY).stream()
                .map(ClusterNode::getDegradation)
                .toList();
    }

    private static void slowDownRole(TestCluster cluster, Role slowRole) {
        cluster.servers.setCpuCosts(CpuCosts.MEASURED);
        cluster.servers.getNodes(slowRole).forEach(node -> node.getMachine().setCpuCosts(CpuCosts.MEASURED.scale(40)));
    }
}
