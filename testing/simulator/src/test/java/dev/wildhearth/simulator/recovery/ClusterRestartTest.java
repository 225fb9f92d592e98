package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A restart of all nodes in the order of real processes: gateways accept players while the commit log replays. */
class ClusterRestartTest {
    private static final int PARTITION_COUNT = 256;
    private static final int PLAYER_COUNT = 300;

    @Test
    void waitingLoginsDoNotTakeOneRoundTripPerPartition() {
        try (var cluster = new TestCluster(createSettings())) {
            List<PlayerClient> players = restartWithWaitingPlayers(cluster);
            cluster.waitUntil(
                    () -> players.stream().anyMatch(player -> player.getSdk().isConnected()));
            cluster.simulation.runFor(Duration.ofMillis(100));

            assertThat(players.stream()
                            .filter(player -> player.getSdk().isConnected())
                            .count())
                    .isEqualTo(PLAYER_COUNT);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void servesAllPlayersWithDefaultAdmission() {
        try (var cluster = new TestCluster()) {
            List<PlayerClient> players = restartWithWaitingPlayers(cluster);

            cluster.waitUntil(
                    () -> players.stream().allMatch(player -> player.getSdk().isConnected()));
            cluster.restartAfterPowerLoss();

            players.stream()
                    .map(player ->
                            player.getSdk().submitAsync(Actions.grantItems(List.of(TestCluster.createStone(1)), 0, 0)))
                    .toList()
                    .forEach(cluster::waitUntilSaved);
            cluster.assertInvariantsHold();
        }
    }

    private static List<PlayerClient> restartWithWaitingPlayers(TestCluster cluster) {
        List<ClusterNode> nodes = cluster.servers.getNodes();
        nodes.forEach(ClusterNode::losePower);
        nodes.stream().filter(node -> node.getId().role() != Role.COMMITLOG).forEach(ClusterNode::ensureRunning);
        List<PlayerClient> players = LongStream.rangeClosed(1, PLAYER_COUNT)
                .mapToObj(playerId -> cluster.startClient(playerId, 0))
                .toList();
        cluster.runMillis(1000);
        nodes.forEach(ClusterNode::ensureRunning);
        return players;
    }

    private static SimulationSettings createSettings() {
        SimulationSettings defaults = SimulationSettings.DEFAULTS;
        return new SimulationSettings(
                defaults.replicaCount(),
                defaults.storeCount(),
                defaults.workerCount(),
                new WorldSettings(1, 1, SimulationSettings.WORLD_SIDE_CHUNKS, PARTITION_COUNT, 0, 1),
                defaults.consensus(),
                defaults.lock(),
                defaults.commitLog(),
                defaults.chunkStore(),
                defaults.worker(),
                // All logins must be in progress together.
                defaults.gateway().withMaxAdmissionDelay(Duration.ZERO));
    }
}
