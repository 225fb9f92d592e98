package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.EntityPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The mobs in each player's chunk want several times the steps that the workers can run. */
class EntityOverloadTest {
    private static final int SPAWN_ACTION_ID = 2000;
    private static final int MOB = 1;
    private static final int PLAYER_COUNT = 12;
    private static final int MOBS_PER_PLAYER = 50;
    private static final int PERIOD_TICKS = 2;
    private static final Duration DURATION = Duration.ofSeconds(6);

    private final Map<Long, Integer> stepCountsById = new HashMap<>();
    private boolean areMobsStopped = true;

    @Test
    void slowsEveryMobAndFailsNoPlayersEdit() {
        try (var cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, this::registerRules)) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT, 0, EntityOverloadTest::selectPosition);
            PlayerClient administrator = cluster.logIn(1);
            IntStream.range(0, PLAYER_COUNT)
                    .forEach(index ->
                            cluster.saveEdit(administrator, PluginAssembly.createAction(SPAWN_ACTION_ID, index)));
            cluster.waitUntil(() -> stepCountsById.size() == PLAYER_COUNT * MOBS_PER_PLAYER);
            cluster.servers
                    .getNodes(Role.WORKER)
                    .forEach(node -> node.getMachine().setCpuCosts(CpuCosts.MEASURED.scale(55)));
            areMobsStopped = false;
            stepCountsById.replaceAll((_, _) -> 0);

            OpenLoopLoad.Phase phase = load.runPhase(2 * PLAYER_COUNT, DURATION);
            int dueCount = (int) DURATION.toMillis() / 50 / PERIOD_TICKS;
            assertThat(stepCountsById.values()).allMatch(count -> count >= 3 && count < dueCount / 2);
            load.waitUntilResolved();
            assertThat(phase.getFailedCount()).as(phase.toString()).isZero();
            assertThat(phase.getMaxLatency()).isLessThan(Duration.ofSeconds(1));

            areMobsStopped = true;
            cluster.servers.setCpuCosts(CpuCosts.FREE);
            cluster.assertInvariantsHold();
        }
    }

    private void registerRules(GameRegistry registry) {
        registry.addAction(SPAWN_ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (playerIndex, transaction) -> {
            var position = EntityPosition.ofBlock(TestCluster.toBlockPosition(selectPosition(playerIndex)));
            IntStream.range(0, MOBS_PER_PLAYER).forEach(_ -> transaction.spawnEntity(MOB, position));
        }));
        registry.addEntityRule(SPAWN_ACTION_ID + 1, MOB, PERIOD_TICKS, 32, this::stepMob);
    }

    private void stepMob(Entity mob, Transaction transaction) {
        stepCountsById.merge(mob.getId(), 1, Integer::sum);
        if (!areMobsStopped) {
            mob.getData().setValue("tick", PluginAssembly.encodePayload((int) transaction.getCurrentTick()));
        }
    }

    private static Position selectPosition(int playerIndex) {
        return TestCluster.createChunkPosition(341 * playerIndex + 130, Town.BUILDING_HEIGHT);
    }
}
