package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.TerrainPlugin;
import dev.wildhearth.world.TerrainPlugins;
import dev.wildhearth.world.WorldSettings;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The terrain plug-in throws for the chunk at the center of the world, where new players start. */
class TerrainFailureTest {
    private static final int CENTER_CHUNK = SimulationSettings.WORLD_SIDE_CHUNKS / 2;
    private static final int CENTER_BLOCK = CENTER_CHUNK * BlockPosition.CHUNK_SIDE;
    private static final Position FAILING_BLOCK = Actions.createPosition(CENTER_BLOCK, 63, CENTER_BLOCK);
    private static final Position ERROR_BLOCK = Actions.createPosition(CENTER_BLOCK + 48, 63, CENTER_BLOCK);
    private static final Position NEIGHBOR_BLOCK = Actions.createPosition(CENTER_BLOCK - 1, 63, CENTER_BLOCK);

    private static final class FailingTerrain implements TerrainPlugin {
        @Override
        public int getVersion() {
            return 77;
        }

        @Override
        public void generateColumn(long seed, int x, int z, int[] blockTypes) {
            if (x / BlockPosition.CHUNK_SIDE == CENTER_CHUNK && z / BlockPosition.CHUNK_SIDE == CENTER_CHUNK) {
                throw new IllegalStateException("injected failure");
            }
            if (x == ERROR_BLOCK.getX() && z == ERROR_BLOCK.getZ()) {
                throw new Error("injected error");
            }
            Arrays.fill(blockTypes, 0, 64, NaturalBlocks.STONE);
        }
    }

    @AutoClose
    private final TestCluster cluster = new TestCluster(createSettings());

    @Test
    void rejectsEditIfGeneratorThrowsError() {
        EditResult result = cluster.runEdit(cluster.logIn(1), Actions.breakBlock(ERROR_BLOCK));

        assertThat(result.reason()).contains("the terrain generator failed");
    }

    @Test
    void failsOnlyRequestsThatNeedTheChunk() {
        PlayerClient player = cluster.logIn(1);

        EditResult result = cluster.runEdit(player, Actions.breakBlock(FAILING_BLOCK));
        cluster.saveEdit(player, Actions.breakBlock(NEIGHBOR_BLOCK));
        cluster.runMillis(2000);

        assertThat(result.status()).isEqualTo(EditResult.Status.EXPIRED);
        assertThat(result.reason()).contains("the terrain generator failed");
        assertThat(player.getView().getBlock(FAILING_BLOCK)).isEmpty();
        assertThat(player.getView().getBlock(NEIGHBOR_BLOCK)).hasValue(NaturalBlocks.AIR);
        assertThat(cluster.servers.sumMetric("store_computed_terrains_total"))
                .as("generator runs")
                .isLessThan(100);
        assertThat(cluster.servers.sumMetric("store_damaged_copies_total")).isZero();
    }

    private static SimulationSettings createSettings() {
        SimulationSettings defaults = SimulationSettings.DEFAULTS;
        int generatorVersion = TerrainPlugins.registerPlugin(new FailingTerrain());
        return new SimulationSettings(
                defaults.replicaCount(),
                defaults.storeCount(),
                defaults.workerCount(),
                new WorldSettings(1, generatorVersion, SimulationSettings.WORLD_SIDE_CHUNKS, 4, 0, 1),
                defaults.consensus(),
                defaults.lock(),
                defaults.commitLog(),
                defaults.chunkStore(),
                defaults.worker(),
                defaults.gateway());
    }
}
