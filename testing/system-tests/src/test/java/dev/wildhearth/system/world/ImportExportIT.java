package dev.wildhearth.system.world;

import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.backup.MarkerSnapshot;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.schematic.AreaReader;
import dev.wildhearth.schematic.ChunkSender;
import dev.wildhearth.schematic.ImportOptions;
import dev.wildhearth.schematic.ImportPlan;
import dev.wildhearth.schematic.NameMapping;
import dev.wildhearth.schematic.Schematic;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.world.BlockPosition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportExportIT {
    private static final int STONE = 1;
    private static final int AMULET = 20_001;
    private static final int CHEST_STONE_COUNT = 100;
    private static final int SIDE_CHUNKS = 12;

    /** The copy is this far from the original in x and z, and covers four areas. */
    private static final int OFFSET_BLOCKS = 20 * 16;

    private static final Position FIRST_CHEST = Actions.createPosition(3, 240, 3);
    private static final Position LAST_CHEST = Actions.createPosition(190, 240, 190);

    @TempDir
    private Path root;

    @Test
    void copiesAnAreaThroughAnInterruptionKillsAndARestore() throws Exception {
        Path source = root.resolve("source");
        Path series = root.resolve("series");
        Path file = root.resolve("town.schem");
        var settings = new HashMap<>(TestClusters.JVM_SETTINGS);
        settings.put("world.side_chunks", "64");
        settings.put("world.partition_count", "8");
        ClusterConfig config = new ClusterSpec(3, 3, 2, 1, 3, TestClusters.BASE_PORT, false, Map.of())
                .createConfig(source.resolve("cluster.yaml"));
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            config = config.withField(setting.getKey(), setting.getValue());
        }
        ClusterInitializer.initializeCluster(source, config, 1);
        String importCommand = "world import %s --at (%d,0,%d)".formatted(file, OFFSET_BLOCKS, OFFSET_BLOCKS);
        try (var cluster = new RunningCluster(source)) {
            WildhearthClient player = cluster.connectPlayer(cluster.issueToken(1));
            List.of(FIRST_CHEST, LAST_CHEST, translate(LAST_CHEST)).forEach(chest -> installChest(player, chest));
            assertThat(exportArea(cluster, 0, file).required("item_count").asInt())
                    .isEqualTo(2 * (CHEST_STONE_COUNT + 1));
            cluster.runCommand(importCommand + " --apply").assertFailure("required_version=2", "cluster finalize");
            cluster.runCommand("cluster finalize").assertSuccess();
            var changes = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            updateSeries(changes, series);
            assertBadInputFails(cluster, file);
            JsonNode preview = cluster.queryJson(importCommand);
            assertThat(preview.required("created_item_count").asInt()).isEqualTo(2 * (CHEST_STONE_COUNT + 1));
            assertThat(preview.required("destroyed_item_count").asInt()).isEqualTo(CHEST_STONE_COUNT + 1);
            assertTotals(cluster, 3);

            importFirstChunks(cluster.getCluster(), file, 30);
            var stone = Actions.createItems(STONE, CHEST_STONE_COUNT);
            saveEdit(player, Actions.exchangeItems(translate(FIRST_CHEST), null, stone));
            List<NodeId> killedIds = List.of(NodeId.parse("worker-0"), NodeId.parse("chunkstore-0"));
            cluster.getCluster().killNodes(killedIds);
            CommandResult result = cluster.runCommand(importCommand + " --apply");

            assertThat(result.assertSuccess())
                    .contains(
                            "previously_imported_chunk_count: 30\n",
                            "\nimported_chunk_count: 114\n",
                            "created_item_count: 101\n",
                            "destroyed_item_count: 101\n");
            assertThat(result.errorOutput()).contains("[##############################] 100%  144 of 144 chunks");
            assertTotals(cluster, 4);
            saveEdit(player, Actions.exchangeItems(translate(FIRST_CHEST), stone, null));
            cluster.getCluster().startNodes(killedIds);
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/world/fully_replicated").asBoolean());
            assertCopyEquals(cluster, file, "copy.schem");
            assertThat(cluster.runCommand("audit --area 20,20,1,1 --rule 997").assertSuccess())
                    .contains("an import changed chunk(20,20)", "imported_blocks");
            cluster.runCommand("world compare").assertSuccess();
            updateSeries(changes, series);
        }
        Path target = root.resolve("target");
        CommandResult.runCommand(target, TestClusters.formatRestoreCommand(source), series)
                .assertSuccess();
        try (var cluster = new RunningCluster(target)) {
            assertCopyEquals(cluster, file, "restored.schem");
            assertThat(cluster.runCommand(importCommand + " --apply").assertSuccess())
                    .contains("previously_imported_chunk_count: 144\n");
            assertThat(cluster.runCommand(importCommand + " --apply --label again")
                            .assertSuccess())
                    .contains("previously_imported_chunk_count: 0\n", "destroyed_item_count: 202\n");
            assertTotals(cluster, 4);
        }
    }

    private void assertBadInputFails(RunningCluster cluster, Path file) throws Exception {
        byte[] bytes = Files.readAllBytes(file);
        Path truncated = Files.write(root.resolve("truncated.schem"), Arrays.copyOf(bytes, bytes.length - 1));
        Path mapping = Files.writeString(root.resolve("names.csv"), "minecraft:stone,stoen");
        cluster.runCommand("world import --apply --at 0,0,0", truncated).assertFailure("truncated");
        cluster.runCommand("world import --apply --at 900,0,0", file).assertFailure("outside the world");
        cluster.runCommand("world import --apply --at 0,0,0", "--mapping", mapping, file)
                .assertFailure("line=1 target=stoen");
        cluster.runCommand("world export --area 0,0,1,1", file).assertFailure("the file exists");
        cluster.runCommand("world export --area 60,0,5,1", root.resolve("new.schem"))
                .assertFailure("outside the world");
    }

    /** Leaves the world as a command does that ends after {@code chunkCount} chunks. */
    private static void importFirstChunks(Cluster cluster, Path file, int chunkCount) {
        var mapping = new NameMapping(
                UndoClients.open(cluster.getAdminContext(), cluster.getWorldSettings())
                        .fetchContent(),
                Optional.empty());
        var origin = new BlockPosition(OFFSET_BLOCKS, 0, OFFSET_BLOCKS);
        ImportPlan plan = ImportPlan.create(
                Schematic.readFile(file),
                mapping,
                new AreaReader(cluster.getWorldSettings(), MarkerSnapshot.capture(cluster)::exportPage),
                ImportOptions.of(origin));
        var part = new ImportPlan(plan.box(), plan.chunks().subList(0, chunkCount), 0, 0, 0);
        RunningCluster.awaitResult(ChunkSender.sendChunks(cluster.getAdminContext(), part, Integer.MAX_VALUE, _ -> {}));
    }

    private void assertCopyEquals(RunningCluster cluster, Path original, String fileName) {
        exportArea(cluster, OFFSET_BLOCKS / 16, root.resolve(fileName));
        assertThat(root.resolve(fileName)).hasSameBinaryContentAs(original);
    }

    private static JsonNode exportArea(RunningCluster cluster, int firstChunk, Path file) {
        return cluster.queryJson(
                "world export %s --area %d,%d,%d,%d".formatted(file, firstChunk, firstChunk, SIDE_CHUNKS, SIDE_CHUNKS));
    }

    /** The census also fails if a unique item exists twice. */
    private static void assertTotals(RunningCluster cluster, int chestCount) {
        JsonNode totals = cluster.queryJson("world census").required("totals_by_type");
        assertThat(totals.required(String.valueOf(STONE)).asInt()).isEqualTo(chestCount * CHEST_STONE_COUNT);
        assertThat(totals.required(String.valueOf(AMULET)).asInt()).isEqualTo(chestCount);
    }

    private static void installChest(WildhearthClient player, Position position) {
        saveEdit(
                player,
                Actions.installContainer(InstallContainer.newBuilder()
                        .setPosition(position)
                        .setSlotCount(27)
                        .setStackLimit(CHEST_STONE_COUNT)
                        .addItems(Actions.createItems(STONE, CHEST_STONE_COUNT))
                        .setUniqueItemType(AMULET)
                        .setUniqueItemCount(1)
                        .build()));
    }

    private static Position translate(Position position) {
        return Actions.createPosition(
                position.getX() + OFFSET_BLOCKS, position.getY(), position.getZ() + OFFSET_BLOCKS);
    }

    private static void updateSeries(ClusterSource source, Path series) throws Exception {
        var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1));
        try (var backup = new ContinuousBackup(source, series, schedule)) {
            backup.updateSeries();
        }
    }
}
