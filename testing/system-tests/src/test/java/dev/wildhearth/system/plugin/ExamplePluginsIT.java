package dev.wildhearth.system.plugin;

import static dev.wildhearth.client.Actions.createItems;
import static dev.wildhearth.client.Actions.createPosition;
import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static dev.wildhearth.system.plugin.ExampleCluster.createAction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.game.Materials;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.system.plugin.ExampleCluster.Player;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each example runs through the kill of a worker. The tests share a cluster, and each has its own item types and players.
 * Player {@code n} below 8 spawns at (64n + 32, 64, 32), which is the corner of a chunk.
 */
class ExamplePluginsIT {
    private static final int CLAIM_CHUNK_ACTION_ID = 1200;
    private static final int RETURN_HOME_ACTION_ID = 1500;
    private static final int FURNACE = 12_000;
    private static final int LAMP = 12_001;
    private static final int LIT_LAMP = 12_002;
    private static final int SPRING = 12_108;
    private static final int TORCH = 12_200;
    private static final int STEEL_INGOT = 31_000;

    private static ExampleCluster cluster;
    private static Player administrator;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new ExampleCluster(root, List.of("custom-world", "land-claims", "furnace", "flowing-water"));
        administrator = cluster.connectPlayer(63, Actor.ADMIN_PERMISSION, Actor.REMOTE_PERMISSION);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void claimStopsEveryTheftThroughWorkerKill() {
        Player owner = connectWithItems(1, createItems(Materials.SHARED_CHEST, 1), createItems(Materials.BRICKS, 200));
        Player thief = cluster.connectPlayer(65);
        Position chest = createPosition(97, 64, 33);
        saveEdit(owner.client(), createAction(CLAIM_CHUNK_ACTION_ID, 97, 64, 33));
        saveEdit(owner.client(), Actions.placeBlock(chest, Materials.SHARED_CHEST));
        thief.waitUntil(
                "the claim is visible",
                view -> view.getBlockData(createPosition(96, 0, 32)).containsKey("client/claim"));
        var deposits = new ArrayList<CompletableFuture<EditResult>>();
        var thefts = new ArrayList<CompletableFuture<EditResult>>();
        Runnable submitEdits = () -> IntStream.range(0, 100).forEach(_ -> {
            deposits.add(
                    owner.client().submitAsync(Actions.exchangeItems(chest, createItems(Materials.BRICKS, 1), null)));
            thefts.add(thief.client().submitAsync(Actions.breakBlock(chest)));
        });

        submitEdits.run();
        cluster.runWithKilledHolder("6,2", () -> {
            submitEdits.run();
            assertThat(thefts).map(RunningCluster::awaitResult).noneMatch(EditResult::isSaved);
            assertThat(awaitResult(thief.client().submitAsync(Actions.breakBlock(chest)))
                            .reason())
                    .startsWith("land is claimed");
        });

        long savedCount = deposits.stream()
                .map(RunningCluster::awaitResult)
                .filter(EditResult::isSaved)
                .count();
        assertThat(savedCount).isPositive();
        owner.waitUntil(
                "each saved deposit has left", view -> view.countInventoryItems(Materials.BRICKS) == 200 - savedCount);
        assertThat(cluster.countItems(Materials.BRICKS, Materials.SHARED_CHEST)).containsExactly(200L, 0L);
    }

    @Test
    void furnaceSmeltsEachOreOnceThroughWorkerKill() {
        Items ore = createItems(NaturalBlocks.IRON_ORE, 4);
        Items coal = createItems(NaturalBlocks.COAL_ORE, 5);
        Player smith = connectWithItems(2, createItems(FURNACE, 1), createItems(LAMP, 1), ore, coal);
        Player neighbor = cluster.connectPlayer(66);
        Position furnace = createPosition(160, 64, 34);
        Position lamp = createPosition(159, 64, 34);
        saveEdit(smith.client(), Actions.placeBlock(furnace, FURNACE));
        saveEdit(smith.client(), Actions.placeBlock(lamp, LAMP));
        saveEdit(smith.client(), Actions.exchangeItems(furnace, ore, null));
        saveEdit(smith.client(), Actions.exchangeItems(furnace, coal, null));
        neighbor.waitUntil(
                "progress is visible and the lamp is lit",
                view -> view.getBlockData(furnace).keySet().equals(Set.of("client/furnace/progress"))
                        && hasBlock(view, lamp, LIT_LAMP));

        cluster.runWithKilledHolder(
                "10,2",
                () -> neighbor.waitUntil(
                        "the furnace is idle",
                        view -> view.getBlockData(furnace).isEmpty() && hasBlock(view, lamp, LAMP)));

        assertThat(cluster.countItems(STEEL_INGOT, NaturalBlocks.IRON_ORE, NaturalBlocks.COAL_ORE))
                .containsExactly(4L, 0L, 1L);
        assertThat(neighbor.readView(WorldView::getContent).findName(STEEL_INGOT))
                .contains("steel_ingot");
    }

    @Test
    void waterFallsThroughWorkerKillAndStopsAtClaim() {
        Player owner = cluster.connectPlayer(3);
        saveEdit(owner.client(), createAction(CLAIM_CHUNK_ACTION_ID, 224, 64, 31));
        saveEdit(administrator.client(), Actions.grantItems(List.of(createItems(SPRING, 1)), 0, 0));
        Position spring = createPosition(225, 150, 33);
        saveEdit(administrator.client(), Actions.placeBlock(spring, SPRING));
        Position farthestWater = createPosition(219, 64, 33);

        cluster.runWithKilledHolder(
                "14,2", () -> owner.waitUntil("water has spread", view -> hasBlock(view, farthestWater, SPRING - 7)));

        List<Integer> borderBlocks = owner.readView(view -> Stream.of(32, 31)
                .map(z -> view.getBlock(createPosition(225, 64, z)).orElseThrow())
                .toList());
        assertThat(borderBlocks).containsExactly(SPRING - 2, NaturalBlocks.AIR);
        saveEdit(administrator.client(), Actions.breakBlock(spring));
        owner.waitUntil("water has drained", view -> hasBlock(view, farthestWater, NaturalBlocks.AIR));
        cluster.running.waitForJson(
                "inspect chunk 14,2",
                chunk -> chunk.path("pending_update_count").asInt(-1) == 0);
        assertThat(cluster.countItems(SPRING)).containsExactly(1L);
    }

    @Test
    void playerSpawnsOnceStopsAtWallAndTeleportsThroughWorkerKill() {
        long previousTorchCount = cluster.countItems(TORCH).getFirst();
        Player player = cluster.connectPlayer(4);
        Position home = createPosition(288, 64, 32);
        player.waitForPosition(home);

        player.moveTo(createPosition(256, 64, 32));
        player.waitForPosition(createPosition(257, 64, 32));
        cluster.runWithKilledHolder("4", () -> saveEdit(player.client(), createAction(RETURN_HOME_ACTION_ID)));

        player.waitForPosition(home);
        cluster.connectPlayer(4).waitForPosition(home);
        assertThat(cluster.countItems(TORCH)).containsExactly(previousTorchCount + 8);
    }

    @Test
    void restoresTerrainPluginFromBackup(@TempDir Path directory) {
        cluster.running
                .runCommand("backup create", "--output", directory.resolve("backup"))
                .assertSuccess();

        Path restored = directory.resolve("restored");
        CommandResult.runCommand(restored, "backup restore", directory.resolve("backup"))
                .assertFailure("--authority");
        CommandResult.runCommand(
                        restored,
                        TestClusters.formatRestoreCommand(
                                cluster.running.getCluster().getDirectory().root()),
                        directory.resolve("backup"))
                .assertSuccess();

        assertThat(restored.resolve(TerrainJar.FILE_NAME))
                .hasSameBinaryContentAs(ExampleCluster.getJar("custom-world"));
    }

    private static Player connectWithItems(long playerId, Items... items) {
        Player player = cluster.connectPlayer(playerId);
        saveEdit(administrator.client(), Actions.grantItemsToPlayer(playerId, List.of(items), 0, 0));
        return player;
    }

    private static boolean hasBlock(WorldView view, Position position, int blockType) {
        return view.getBlock(position).equals(OptionalInt.of(blockType));
    }
}
