package dev.wildhearth.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.client.Actions;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades data that was damaged under release 0.1.0. Player 1 placed a block in each of 40 areas. A truncated {@code
 * MANIFEST} then lost those rows on chunkstore-0, which reported no error. Player 3 placed two blocks in chunk (0,0) on
 * top of that loss, which forked the chunk and made the other two stores exit at every start.
 */
class DamagedReleasedWorldIT {
    private static final String ARCHIVE = "/damaged-world-0.1.0.zip";
    private static final long INSTANCE_ID = 5581549740886614554L;
    private static final int AREA_COUNT = 40;
    private static final int AREA_SIDE_BLOCKS = 128;

    @TempDir
    private Path root;

    @Test
    void replacesDamagedCopiesAndStopsOnlyForkedPartition() throws Exception {
        ReleasedArchive.initializeCluster(ARCHIVE, INSTANCE_ID, root);

        try (var cluster = new RunningCluster(root)) {
            WorldSettings world = cluster.getCluster().getWorldSettings();
            int partition = world.getPartition(ResourceId.ofChunk(0, 0));
            String stop = "partition is stopped because the history has forked: partition=" + partition;
            cluster.waitForJson(
                    "world branches", report -> report.path("partitions").size() == 1);
            assertThat(cluster.runCommand("cluster status").output()).contains(stop);
            cluster.runCommand("inspect block 0,220,0").assertFailure(stop);
            assertFirstBlocksExist(cluster, chunkId -> world.getPartition(chunkId) != partition);
            CommandResult comparison = cluster.runCommand("world compare");
            assertThat(comparison.exitCode()).isOne();
            assertThat(comparison.output()).contains("matched_partition_count: 7", "result: stopped");

            JsonNode branches = cluster.queryJson("world branches").at("/partitions/0/branches");
            assertThat(branches.at("/0/stores")).hasToString("[\"chunkstore-0\"]");
            assertThat(branches.at("/0/edits").findValuesAsText("location")).containsExactly("(0,221,0)", "(0,222,0)");
            assertThat(branches.at("/1/stores")).hasToString("[\"chunkstore-1\",\"chunkstore-2\"]");
            assertThat(branches.at("/1/edits").findValuesAsText("location"))
                    .contains("(0,220,0)")
                    .doesNotContain("(0,222,0)");

            cluster.runCommand("world choose-branch --store chunkstore-0 --partition " + (partition + 1))
                    .assertFailure("not stopped");
            cluster.runCommand("world choose-branch --store worker-0 --partition " + partition)
                    .assertFailure("--store must hold");
            cluster.runCommand("world choose-branch --store chunkstore-1 --partition 8")
                    .assertFailure("from 0 to 7");
            cluster.runCommand("world choose-branch --store chunkstore-1 --partition " + partition)
                    .assertSuccess();

            assertFirstBlocksExist(cluster, _ -> true);
            RunningCluster.saveEdit(
                    cluster.connectPlayer(cluster.issueToken(1)),
                    Actions.placeBlock(Actions.createPosition(0, 221, 0), NaturalBlocks.STONE));
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/world/fully_replicated").asBoolean());
            assertThat(cluster.queryJson("world compare")
                            .path("matched_partition_count")
                            .asInt())
                    .isEqualTo(8);
        }
    }

    private static void assertFirstBlocksExist(RunningCluster cluster, Predicate<ResourceId> isSelected) {
        AdminSession session = AdminSession.open(cluster.getCluster());
        List<BlockPosition> blocks = IntStream.range(0, AREA_COUNT)
                .mapToObj(index -> new BlockPosition(index % 8 * AREA_SIDE_BLOCKS, 220, index / 8 * AREA_SIDE_BLOCKS))
                .filter(block -> isSelected.test(block.getChunkId()))
                .toList();
        assertThat(blocks)
                .hasSizeGreaterThan(AREA_COUNT / 2)
                .allSatisfy(block -> assertThat(
                                ((Chunk) session.readResource(block.getChunkId())).getBlock(block.getBlockIndex()))
                        .isEqualTo(NaturalBlocks.STONE));
    }
}
