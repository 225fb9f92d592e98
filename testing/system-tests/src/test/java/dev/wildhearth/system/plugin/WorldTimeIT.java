package dev.wildhearth.system.plugin;

import static dev.wildhearth.client.Actions.createItems;
import static dev.wildhearth.client.Actions.createPosition;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A world whose time differs from the Unix time, as after a start under a wrong clock. */
class WorldTimeIT {
    private static final int FURNACE = 12_000;
    private static final String STEEL_INGOT = "31000";
    private static final int ORE_COUNT = 64;

    @Test
    void restoredFurnaceContinuesFromBackupsWorldTime(@TempDir Path directory) throws IOException {
        Path sourceRoot = directory.resolve("source");
        Path backup = directory.resolve("backup");
        CommandResult.runCommand(
                        sourceRoot,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS,
                        "--set",
                        "lock.initial_world_time_millis="
                                + Instant.now().plus(Duration.ofDays(365)).toEpochMilli())
                .assertSuccess();
        DurableFiles.copyFile(ExampleCluster.getJar("furnace"), sourceRoot.resolve("plugins/furnace.jar"));
        try (var source = new RunningCluster(sourceRoot)) {
            startFurnace(source);
            source.runCommand("backup create", "--output", backup).assertSuccess();
        }
        Path restoredRoot = directory.resolve("restored");

        CommandResult.runCommand(restoredRoot, TestClusters.formatRestoreCommand(sourceRoot), backup)
                .assertSuccess();

        try (var restored = new RunningCluster(restoredRoot)) {
            int initialCount = countIngots(restored.queryJson("world census"));
            assertThat(initialCount).isLessThan(ORE_COUNT);
            restored.waitForJson("world census", census -> countIngots(census) > initialCount);
        }
    }

    private static void startFurnace(RunningCluster cluster) {
        WildhearthClient smith = cluster.connectPlayer(
                cluster.runCommand("token issue --permission admin --permission remote --player 1")
                        .assertSuccess()
                        .strip());
        Items ore = createItems(NaturalBlocks.IRON_ORE, ORE_COUNT);
        Items coal = createItems(NaturalBlocks.COAL_ORE, ORE_COUNT);
        Position furnace = createPosition(160, 220, 34);
        saveEdit(smith, Actions.grantItemsToPlayer(1, List.of(createItems(FURNACE, 1), ore, coal), 0, 0));
        saveEdit(smith, Actions.placeBlock(furnace, FURNACE));
        saveEdit(smith, Actions.exchangeItems(furnace, ore, null));
        saveEdit(smith, Actions.exchangeItems(furnace, coal, null));
    }

    private static int countIngots(JsonNode census) {
        return census.path("totals_by_type").path(STEEL_INGOT).asInt();
    }
}
