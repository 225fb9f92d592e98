package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.world.Ban;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BanBeforeLoginTest {
    private static final int ACTION_ID = 1000;
    private static final long PLAYER_ID = 2;

    private final List<Long> spawnedIds = new ArrayList<>();
    private final List<Boolean> existenceResults = new ArrayList<>();

    @AutoClose
    private final TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, registry -> {
        registry.addAction(
                ACTION_ID,
                PluginAssembly.createRule(
                        (_, _) -> {}, (_, transaction) -> existenceResults.add(transaction.hasPlayer(PLAYER_ID))));
        registry.setSpawnRule(1001, transaction -> {
            spawnedIds.add(transaction.getActor().playerId());
            return transaction.getActor().position();
        });
    });

    @BeforeEach
    void kickPlayer() {
        NodeContext admin = cluster.servers.startClientHost();
        cluster.waitUntil(new BanClient(admin, new PlacementClient(admin))
                .setBan(PLAYER_ID, Optional.of(Ban.createKick("")))::isDone);
    }

    @Test
    void runsSpawnRuleAtFirstLogin() {
        cluster.logIn(PLAYER_ID);

        assertThat(spawnedIds).contains(PLAYER_ID);
    }

    @Test
    void countsNoKickAsLogin() {
        cluster.saveEdit(cluster.logIn(1), PluginAssembly.createAction(ACTION_ID, 0));

        assertThat(existenceResults).containsOnly(false);
    }
}
