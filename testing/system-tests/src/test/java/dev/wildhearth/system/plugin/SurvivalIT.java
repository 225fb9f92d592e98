package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the survival example on real processes, through a worker kill, an undo and a restore. */
class SurvivalIT {
    private static final int DROP_ACTION_ID = 1800;
    private static final int PICK_UP_ACTION_ID = 1801;
    private static final int SPAWN_ZOMBIE_ACTION_ID = 1803;
    private static final int BUILD_CART_ACTION_ID = 1804;
    private static final int PUSH_CART_ACTION_ID = 1805;
    private static final int DEPOSIT_ACTION_ID = 1806;
    private static final int LIST_CART_QUERY_ID = 1808;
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
    }

    @TempDir
    Path directory;

    @Test
    void keepsEveryEntityAndItemThroughAWorkerKillAnUndoAndARestore() throws IOException {
        Path backup = directory.resolve("backup");
        long cartId;
        VisibleEntity parkedCart;
        JsonNode expectedCensus;
        try (var cluster = new ExampleCluster(directory.resolve("cluster"), List.of("custom-world", "survival"))) {
            RunningCluster running = cluster.running;
            Player player = connectPlayer(running, 9);
            RunningCluster.saveEdit(
                    player.client(),
                    Actions.grantItems(
                            List.of(
                                    Actions.createItems(NaturalBlocks.LOG, 5),
                                    Actions.createItems(NaturalBlocks.GOLD_ORE, 7)),
                            0,
                            0));
            cartId = spawnEntity(player, BUILD_CART_ACTION_ID, 0);
            VisibleEntity cart = player.waitForEntity(cartId, _ -> true);
            RunningCluster.saveEdit(player.client(), createAction(DEPOSIT_ACTION_ID, cart, 2));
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
                    .contains("entities=1");
            player.waitForEntity(dropId, _ -> true);
            assertThat(running.runCommand("audit --since 1h").assertSuccess())
                    .contains("an entity's crossing", "entity_id=" + cartId);

            expectedCensus = takeCensus(running);
            assertThat(expectedCensus.path("unique_item_count").asInt()).isEqualTo(2);
            running.runCommand("backup create", "--output", backup).assertSuccess();
        }
        Path restoredRoot = directory.resolve("restored");
        CommandResult.runCommand(restoredRoot, "backup restore " + TestClusters.LAYOUT_OPTIONS, backup)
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
            assertThat(RunningCluster.awaitResult(player.client()
                                    .queryAsync(
                                            LIST_CART_QUERY_ID,
                                            createAction(0, parkedCart, 0).payload()))
                            .getPayload()
                            .toByteArray())
                    .containsExactly(0, 0, 0, NaturalBlocks.GOLD_ORE, 0, 0, 0, 7);
            JsonNode fullHealth = readHealth(running);
            assertThat(fullHealth.isMissingNode()).isFalse();
            assertThat(spawnEntity(player, SPAWN_ZOMBIE_ACTION_ID, 20)).isGreaterThan(cartId);
            running.waitForJson(
                    "inspect player 9",
                    record -> !record.path("custom_data").path(HEALTH_KEY).equals(fullHealth));
        }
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
