package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.system.faults.Build;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the survival example on real processes, through failures, undos, a deployment, restores and an upgrade. */
class SurvivalIT {
    private static final int DROP_ACTION_ID = 1800;
    private static final int PICK_UP_ACTION_ID = 1801;
    private static final int SPAWN_ZOMBIE_ACTION_ID = 1803;
    private static final int BUILD_CART_ACTION_ID = 1804;
    private static final int PUSH_CART_ACTION_ID = 1805;
    private static final int DEPOSIT_ACTION_ID = 1806;
    private static final Items GOLD = Actions.createItems(NaturalBlocks.GOLD_ORE, 7);
    private static final String HEALTH_KEY = "client/survival/health";

    /** A client with its entities, which are read on the client's event loop. */
    private record Player(WildhearthClient client, EntityView view, Executor loop) {
        VisibleEntity waitForEntity(long entityId, Predicate<VisibleEntity> condition) {
            var result = new AtomicReference<VisibleEntity>();
            Polling.waitUntil(
                    () -> {
                        result.set(RunningCluster.awaitResult(CompletableFuture.supplyAsync(
                                () -> view.getEntities().get(entityId), loop)));
                        return result.get() != null && condition.test(result.get());
                    },
                    RunningCluster.TIMEOUT,
                    () -> "the entity is not as expected: entity=" + result);
            return result.get();
        }

        void waitForCargo(long entityId, Items expectedItems) {
            loop.execute(() -> client.openEntityContainer(entityId));
            Polling.waitUntil(
                    () -> RunningCluster.awaitResult(
                                    CompletableFuture.supplyAsync(() -> view.findContainer(entityId), loop))
                            .filter(container -> container.slots().contains(expectedItems))
                            .isPresent(),
                    RunningCluster.TIMEOUT,
                    () -> "the container lacks the items: entityId=" + entityId);
        }
    }

    @TempDir
    Path directory;

    @Test
    void refusesEntitiesUntilTheUpgradeIsFinalized() throws IOException {
        Path root = directory.resolve("cluster");
        int oldVersion = EntityState.CLUSTER_VERSION - 1;
        Build.createWithRange(directory.resolve("old"), oldVersion, oldVersion)
                .runCommand(
                        root,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var running = new RunningCluster(root)) {
            deployExamples(running, List.of("survival"));
            Player player = connectPlayer(running, 9);
            grantSupplies(player);
            assertThat(RunningCluster.awaitResult(
                                    player.client().submitAsync(ExampleCluster.createAction(BUILD_CART_ACTION_ID, 0)))
                            .reason())
                    .contains("cluster finalize", "feature=entities required_version=2 cluster_version=1");
            running.runCommand("audit --entity 1").assertFailure("feature=entities required_version=2");
            assertThat(readHealth(running).isMissingNode()).isTrue();

            running.runCommand("cluster finalize").assertSuccess();
            long cartId = spawnEntity(player, BUILD_CART_ACTION_ID, 0);
            RunningCluster.saveEdit(
                    player.client(), createAction(DEPOSIT_ACTION_ID, player.waitForEntity(cartId, _ -> true), 1));
            player.waitForCargo(cartId, GOLD);
            player.loop().execute(player.client()::reconnect);
            running.waitForJson(
                    "inspect player 9", record -> record.path("custom_data").has(HEALTH_KEY));
        }
    }

    @Test
    void keepsEveryEntityAndItemThroughFailuresUndosAndRestores() throws Exception {
        Path series = directory.resolve("series");
        long cartId;
        VisibleEntity parkedCart;
        JsonNode expectedCensus;
        try (var cluster = new ExampleCluster(directory.resolve("cluster"), List.of("custom-world", "survival"))) {
            RunningCluster running = cluster.running;
            Player player = connectPlayer(running, 9);
            grantSupplies(player);
            cartId = spawnEntity(player, BUILD_CART_ACTION_ID, 0);
            VisibleEntity cart = player.waitForEntity(cartId, _ -> true);
            RunningCluster.saveEdit(player.client(), createAction(DEPOSIT_ACTION_ID, cart, 2));
            // The full backup has the cart, and a restore replays everything that follows.
            updateSeries(running, series);
            RunningCluster.saveEdit(player.client(), createAction(PUSH_CART_ACTION_ID, cart, 0));
            cluster.runWithKilledHolder(
                    "%d,%d".formatted(cart.chunkId().getChunkX(), cart.chunkId().getChunkZ()),
                    () -> player.waitForEntity(
                            cartId,
                            moved -> !moved.chunkId().equals(cart.chunkId())
                                    && moved.chunkId()
                                            .equals(moved.motion().computeEnd().getChunkId())));
            parkedCart = player.waitForEntity(cartId, _ -> true);
            assertThat(cluster.countItems(NaturalBlocks.GOLD_ORE)).containsExactly(7L);

            JsonNode inventory = running.queryJson("inspect player 9").required("containers");
            long dropId = spawnEntity(player, DROP_ACTION_ID, 0);
            Action pickup = createAction(PICK_UP_ACTION_ID, player.waitForEntity(dropId, _ -> true), 0);
            List<WildhearthClient> rivals = LongStream.of(2, 3, 4)
                    .mapToObj(id -> running.connectPlayer(running.issueToken(id)))
                    .toList();
            assertThat(rivals.stream().map(rival -> rival.submitAsync(pickup)).toList().stream()
                            .map(RunningCluster::awaitResult))
                    .filteredOn(EditResult::isSaved)
                    .hasSize(1);
            assertThat(running.runCommand("undo --rule %d --since 1h --apply".formatted(PICK_UP_ACTION_ID))
                            .assertSuccess())
                    .contains("reverted=1", "entities=0");
            assertThat(running.queryJson("inspect player 9").required("containers"))
                    .isEqualTo(inventory);
            player.waitForEntity(spawnEntity(player, DROP_ACTION_ID, 0), _ -> true);
            assertThat(running.runCommand("audit --entity " + cartId).assertSuccess())
                    .contains("an entity's crossing", "rule_id=" + DEPOSIT_ACTION_ID)
                    .doesNotContain("entity_id=" + dropId);
            assertThat(running.runCommand("undo --rule %d --since 1h".formatted(DEPOSIT_ACTION_ID))
                            .assertSuccess())
                    .contains("moved_back=7");
            deployExamples(running, List.of("custom-world", "survival", "auction"));
            player.waitForCargo(cartId, GOLD);
            assertThat(running.queryJson("world compare").required("findings")).isEmpty();

            expectedCensus = takeCensus(running);
            assertThat(expectedCensus.path("unique_item_count").asInt()).isEqualTo(2);
            updateSeries(running, series);
        }
        Path restoredRoot = directory.resolve("restored");
        CommandResult.runCommand(restoredRoot, TestClusters.formatRestoreCommand(directory.resolve("cluster")), series)
                .assertSuccess();
        try (var running = new RunningCluster(restoredRoot)) {
            assertThat(takeCensus(running)).isEqualTo(expectedCensus);
            assertThat(running.queryJson("inspect chunk %d,%d"
                                    .formatted(
                                            parkedCart.chunkId().getChunkX(),
                                            parkedCart.chunkId().getChunkZ()))
                            .at("/entities/0/entity_id")
                            .asLong())
                    .isEqualTo(cartId);
            Player player = connectPlayer(running, 9);
            player.waitForEntity(cartId, parkedCart::equals);
            player.waitForCargo(cartId, GOLD);
            JsonNode fullHealth = readHealth(running);
            assertThat(fullHealth.isMissingNode()).isFalse();
            assertThat(spawnEntity(player, SPAWN_ZOMBIE_ACTION_ID, 20)).isGreaterThan(cartId);
            running.waitForJson(
                    "inspect player 9",
                    record -> !record.path("custom_data").path(HEALTH_KEY).equals(fullHealth));
        }
    }

    private void deployExamples(RunningCluster running, List<String> names) throws IOException {
        Path jars = Files.createDirectory(directory.resolve("jars"));
        names.forEach(name -> DurableFiles.copyFile(ExampleCluster.getJar(name), jars.resolve(name + ".jar")));
        running.runCommand("plugins deploy", "--from", jars).assertSuccess();
    }

    private static void updateSeries(RunningCluster running, Path series) throws Exception {
        var source = new ClusterSource(running.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
        var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1));
        try (var backup = new ContinuousBackup(source, series, schedule)) {
            backup.updateSeries();
        }
    }

    private static void grantSupplies(Player player) {
        RunningCluster.saveEdit(
                player.client(), Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.LOG, 5), GOLD), 0, 0));
    }

    private static Player connectPlayer(RunningCluster running, long playerId) {
        var view = new EntityView();
        String token = running.issueToken(playerId);
        ClientLoop loop = running.getClientLoop();
        return new Player(
                loop.startClient(
                        () -> token,
                        ClientSettings.DEFAULTS.withViewRadiusChunks(3).withEditTimeout(RunningCluster.TIMEOUT),
                        view),
                view,
                loop::execute);
    }

    private static long spawnEntity(Player player, int actionId, int argument) {
        EditResult result = RunningCluster.awaitResult(
                player.client().submitAsync(ExampleCluster.createAction(actionId, argument)));
        assertThat(result.reason()).isEmpty();
        return result.payload().asReadOnlyByteBuffer().getLong();
    }

    private static Action createAction(int actionId, VisibleEntity entity, int argument) {
        Position hint = entity.computeHint(0);
        ByteBuffer payload = ByteBuffer.allocate(24)
                .putLong(entity.id())
                .putInt(hint.getX())
                .putInt(hint.getY())
                .putInt(hint.getZ())
                .putInt(argument);
        return new Action(actionId, ByteString.copyFrom(payload.array()), hint);
    }

    private static JsonNode readHealth(RunningCluster running) {
        return running.queryJson("inspect player 9").path("custom_data").path(HEALTH_KEY);
    }

    private static JsonNode takeCensus(RunningCluster cluster) {
        return ((ObjectNode) cluster.queryJson("world census")).without(List.of("position", "resource_count"));
    }
}
