package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Players follow redirects between two gateways while they edit. All durations are simulated. */
class RegionalGatewayTest {
    private static final int PLAYER_COUNT = 16;
    private static final int LAST_CHUNK_INDEX =
            SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS - 1;

    private final TestCluster cluster = new TestCluster();
    private final List<PlayerClient> players = new ArrayList<>();
    private Duration maxEditDuration = Duration.ZERO;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void logsInOnceAtHomeAndFollowsFarTeleportWithoutDelayingEdits() {
        logInPlayers();
        assertThat(cluster.servers.sumMetric("gateway_logins_total")).isEqualTo(PLAYER_COUNT);
        assertThat(listConnectionCounts()).containsExactly(PLAYER_COUNT / 2L, PLAYER_COUNT / 2L);

        players.get(0).getSdk().moveTo(players.get(1).getSdk().getPosition().orElseThrow());
        editUntil(() -> listConnectionCounts().equals(List.of(PLAYER_COUNT / 2L - 1, PLAYER_COUNT / 2L + 1)));

        assertThat(maxEditDuration).isLessThan(Duration.ofMillis(100));
        cluster.assertInvariantsHold();
    }

    @Test
    void refillsRestartedGateway() {
        logInPlayers();
        ClusterNode gateway = cluster.servers.getNodes(Role.GATEWAY).getLast();
        gateway.crashProcess();
        editUntil(() -> countConnections(cluster.servers.getNodes(Role.GATEWAY).getFirst()) == PLAYER_COUNT);
        maxEditDuration = Duration.ZERO;

        gateway.ensureRunning();
        editUntil(() -> listConnectionCounts().equals(List.of(PLAYER_COUNT / 2L, PLAYER_COUNT / 2L)));

        assertThat(maxEditDuration).isLessThan(Duration.ofMillis(100));
        cluster.assertInvariantsHold();
    }

    @Test
    void emptiesStarvedGatewayWithinTenSecondsAndRefillsIt() {
        logInPlayers();
        ClusterNode gateway = cluster.servers.getNodes(Role.GATEWAY).getFirst();
        PlayerClient releasedClient = cluster.logIn(PLAYER_COUNT + 1);
        cluster.runMillis(10_000);

        Runnable stopThrottling = gateway.getMachine().startThrottling(Duration.ofMillis(50), Duration.ofMillis(100));
        assertThat(cluster.measureDuration(() -> editUntil(() -> countConnections(gateway) == 0)))
                .isLessThan(Duration.ofSeconds(10));
        cluster.waitUntil(releasedClient.getSdk()::isConnected);
        cluster.runMillis(10_000);
        maxEditDuration = Duration.ZERO;

        stopThrottling.run();
        editUntil(() -> countConnections(gateway) == PLAYER_COUNT / 2);

        assertThat(maxEditDuration).isLessThan(Duration.ofMillis(100));
        cluster.assertInvariantsHold();
    }

    @Test
    void keepsConnectionIfTargetIsUnreachable() {
        logInPlayers();
        PlayerClient player = players.getFirst();
        cluster.simulation.getNetwork().partition(List.of(player.getHostId()), List.of(new NodeId(Role.GATEWAY, 1)));
        long redirectCount = cluster.servers.sumMetric("gateway_redirects_total");

        player.getSdk().moveTo(players.get(1).getSdk().getPosition().orElseThrow());
        editUntil(() -> cluster.servers.sumMetric("gateway_redirects_total") == redirectCount + 3);

        assertThat(cluster.servers.sumMetric("gateway_logins_total")).isEqualTo(PLAYER_COUNT);
        assertThat(maxEditDuration).isLessThan(Duration.ofMillis(100));
    }

    /** Players alternate between the two ends of the world's curve, and all connect to gateway 0. */
    private void logInPlayers() {
        cluster.runMillis(2000);
        for (int index = 0; index < PLAYER_COUNT; index++) {
            int offset = index / 2 * SimulationSettings.WORLD_SIDE_CHUNKS * 2;
            PlayerClient player = cluster.startClient(index + 1, 0, true);
            player.getSdk()
                    .moveTo(TestCluster.createChunkPosition(
                            index % 2 == 0 ? offset : LAST_CHUNK_INDEX - offset, Town.BUILDING_HEIGHT));
            players.add(player);
        }
        cluster.waitUntil(
                () -> players.stream().allMatch(player -> player.getSdk().isConnected()));
        cluster.runMillis(1000);
    }

    /** Every player has an edit in progress at nearly all times, so moves interrupt some. */
    private void editUntil(BooleanSupplier condition) {
        Duration elapsed = Duration.ZERO;
        while (!condition.getAsBoolean()) {
            Duration duration = cluster.measureDuration(() -> players.stream()
                    .map(player -> player.getSdk().submitAsync(createEdit(player)))
                    .toList()
                    .forEach(cluster::waitUntilSaved));
            maxEditDuration = Collections.max(List.of(maxEditDuration, duration));
            elapsed = elapsed.plus(duration);
            assertThat(elapsed).isLessThan(SimulatedCluster.LIVENESS_TIMEOUT);
        }
    }

    private static Action createEdit(PlayerClient player) {
        return Actions.triggerExplosion(List.of(player.getSdk().getPosition().orElseThrow()), 1);
    }

    private List<Long> listConnectionCounts() {
        return cluster.servers.getNodes(Role.GATEWAY).stream()
                .map(RegionalGatewayTest::countConnections)
                .toList();
    }

    static long countConnections(ClusterNode gateway) {
        return gateway.getMachine().getMetrics().getValue("gateway_connections");
    }
}
