package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AbortedFirstLoginTest {
    private static final int ACTION_ID = 1000;
    private static final int PLAYER_COUNT = 4;

    private final Set<Integer> existingIds = new HashSet<>();

    @AutoClose
    private final TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, registry -> {
        registry.addAction(ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (playerId, transaction) -> {
            if (transaction.hasPlayer(playerId)) {
                existingIds.add(playerId);
            }
        }));
        registry.addLoginRule(1001, _ -> {});
    });

    @Test
    void countsNoAbortedLoginAsLogin() {
        List<ClusterNode> workers = cluster.servers.getNodes(Role.WORKER);
        workers.forEach(ClusterNode::pauseProcess);
        for (int playerId = 1; playerId <= PLAYER_COUNT; playerId++) {
            PlayerClient client = cluster.startClient(playerId, playerId % 2);
            cluster.runMillis(200);
            client.getSdk().close();
        }
        workers.forEach(ClusterNode::crashProcess);
        workers.forEach(ClusterNode::ensureRunning);
        cluster.runMillis(20_000);
        PlayerClient observer = cluster.logIn(PLAYER_COUNT + 1);
        var operator = new UndoOperator(cluster.servers);

        int fencedCount = 0;
        for (int playerId = 1; playerId <= PLAYER_COUNT; playerId++) {
            cluster.saveEdit(observer, PluginAssembly.createAction(ACTION_ID, playerId));
            var player = (PlayerRecord) operator.readResource(ResourceId.ofPlayer(playerId));
            assertThat(existingIds.contains(playerId))
                    .as("playerId=%d", playerId)
                    .isEqualTo(player.hasLoggedIn());
            fencedCount += player.getVersion() > 0 && !player.hasLoggedIn() ? 1 : 0;
        }
        assertThat(fencedCount).isPositive();
    }
}
