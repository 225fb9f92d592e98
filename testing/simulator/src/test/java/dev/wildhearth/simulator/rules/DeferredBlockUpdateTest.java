package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.engine.BlockUpdate;
import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A suspended rule has more due updates in one chunk than a tick runs. */
class DeferredBlockUpdateTest {
    private static final int ACTION_ID = 1000;
    private static final int SUSPENDED_TYPE = 500;
    private static final int HEALTHY_TYPE = 501;
    private static final int SUSPENDED_COUNT = 2 * BlockUpdate.MAX_COUNT_PER_CHUNK_TICK + 1;
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(2, 2);
    private static final BlockPosition HEALTHY_POSITION = BlockPosition.ofBlockIndex(CHUNK_ID, 250 << 8);

    private final Set<BlockPosition> updatedPositions = new HashSet<>();
    private boolean isSuspended = true;

    @Test
    void runsOtherRuleDuringSuspensionAndDeferredUpdatesAfterIt() {
        try (TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, this::registerRules)) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, SUSPENDED_TYPE));
            cluster.runMillis(200);

            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, HEALTHY_TYPE));
            cluster.runMillis(500);
            assertThat(updatedPositions).containsExactly(HEALTHY_POSITION);

            isSuspended = false;
            cluster.runMillis(1000);
            assertThat(updatedPositions).hasSize(SUSPENDED_COUNT + 1);
        }
    }

    private void registerRules(GameRegistry registry) {
        registry.addAction(ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (blockType, transaction) -> {
            if (blockType == HEALTHY_TYPE) {
                transaction.setBlock(HEALTHY_POSITION, blockType);
                return;
            }
            for (int index = 0; index < SUSPENDED_COUNT; index++) {
                transaction.setBlock(BlockPosition.ofBlockIndex(CHUNK_ID, (220 << 8) + index), blockType);
            }
        }));
        registry.addBlockRule(1001, Set.of(SUSPENDED_TYPE), (position, _) -> {
            if (isSuspended) {
                throw new RuleNotReadyException();
            }
            updatedPositions.add(position);
        });
        registry.addBlockRule(1002, Set.of(HEALTHY_TYPE), (position, _) -> updatedPositions.add(position));
    }
}
