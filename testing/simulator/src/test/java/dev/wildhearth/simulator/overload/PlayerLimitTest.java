package dev.wildhearth.simulator.overload;

import static dev.wildhearth.simulator.PluginAssembly.createAction;
import static dev.wildhearth.simulator.PluginAssembly.createRule;
import static dev.wildhearth.simulator.TestCluster.createChunkPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a player without permissions can make the servers spend. */
class PlayerLimitTest {
    private static final int CHECKS_FIRST_ID = 2000;
    private static final int READS_INVENTORY_FIRST_ID = 2001;
    private static final int CHECKS_LAST_ID = 2002;
    private static final int CHUNKS_PER_EDIT = 250;
    private static final long PLAYER_ID = PlayerTransport.FIRST_ORDINARY_PLAYER_ID;

    private final TestCluster cluster =
            PluginAssembly.startCluster(SimulationSettings.DEFAULTS.withWorkerCount(1), PlayerLimitTest::registerRules);
    private final PlayerClient admin = cluster.logIn(1);
    private final PlayerClient player = cluster.logIn(PLAYER_ID);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    static Stream<Action> listUnauthorizedActions() {
        Position distant = createChunkPosition(1, 230);
        return Stream.of(
                Actions.triggerExplosion(listChunks(0), 1),
                Actions.placeBlock(distant, NaturalBlocks.STONE),
                Actions.breakBlock(distant),
                Actions.igniteExplosive(distant),
                Actions.exchangeItems(distant, null, null),
                Actions.transferItems(distant, distant, TestCluster.createStone(1)),
                Actions.linkMachine(distant, List.of(distant, distant), false),
                Actions.cancelTrade(7, 8),
                Actions.grantItemsToPlayer(7, List.of(), 0, 0),
                Town.installChest(distant, 0, 0),
                Town.installConveyor("conveyor", List.of(distant), false, 1),
                createAction(CHECKS_FIRST_ID, 0),
                createAction(READS_INVENTORY_FIRST_ID, 0));
    }

    @Test
    void leasesNothingForUnauthorizedEdits() {
        long grantCount = countLeaseGrants();

        List<CompletableFuture<EditResult>> results =
                listUnauthorizedActions().map(player.getSdk()::submitAsync).toList();

        assertThat(results)
                .extracting(result -> cluster.waitForResult(result).reason())
                .allMatch(reason -> reason.matches("(missing permission|out of reach|player is not a party).*"));
        cluster.runMillis(500);
        assertThat(countLeaseGrants()).isEqualTo(grantCount);
        cluster.saveEdit(admin, createAction(CHECKS_FIRST_ID, 0));
        cluster.saveEdit(admin, createAction(READS_INVENTORY_FIRST_ID, 1));
        assertThat(countLeaseGrants()).isEqualTo(grantCount + 2 * CHUNKS_PER_EDIT);
    }

    @Test
    void limitsLeasesOfRuleThatChecksPermissionLast() {
        // These edits lease nothing. They earn the credits for all later ones, so the budget has no time to refill.
        IntStream.range(0, 48)
                .mapToObj(_ -> player.getSdk().submitAsync(createAction(CHECKS_FIRST_ID, 0)))
                .toList()
                .forEach(cluster::waitForResult);
        List<CompletableFuture<EditResult>> results = IntStream.range(0, 16)
                .mapToObj(index -> player.getSdk().submitAsync(createAction(CHECKS_LAST_ID, index)))
                .toList();

        assertThat(cluster.waitForResult(results.getLast()).reason()).startsWith("rate limit exceeded");
        assertThat(countLeaseGrants()).isLessThan(10 * CHUNKS_PER_EDIT);
        cluster.runMillis(60_000);
        assertThat(cluster.runEdit(player, createAction(CHECKS_LAST_ID, 0)).reason())
                .startsWith("missing permission");
    }

    @Test
    void refusesConveyorsBeyondQuotaUntilAdministratorRemovesOne() {
        Position origin = player.getSdk().getPosition().orElseThrow();
        List<Position> positions = IntStream.range(0, 68)
                .mapToObj(index -> Actions.createPosition(
                        origin.getX() + index % 7 - 3,
                        origin.getY() + 3 + index / 49,
                        origin.getZ() + index / 7 % 7 - 3))
                .toList();
        positions.forEach(position -> cluster.runEdit(admin, Actions.breakBlock(position)));
        cluster.saveEdit(
                admin,
                Actions.grantItemsToPlayer(
                        PLAYER_ID,
                        List.of(Actions.createItems(Materials.CHEST, 2), Actions.createItems(Materials.CONVEYOR, 66)),
                        0,
                        0));
        List<Position> chests = positions.subList(66, 68);
        chests.forEach(chest -> cluster.saveEdit(player, Actions.placeBlock(chest, Materials.CHEST)));
        for (Position position : positions.subList(0, 64)) {
            cluster.saveEdit(player, Actions.placeBlock(position, Materials.CONVEYOR));
            cluster.saveEdit(player, Actions.linkMachine(position, chests, true));
        }
        Action placement = Actions.placeBlock(positions.get(64), Materials.CONVEYOR);

        assertThat(cluster.runEdit(player, placement).reason()).startsWith("quota exceeded: playerMachine");
        cluster.restartAfterPowerLoss();
        assertThat(cluster.runEdit(player, placement).reason()).startsWith("quota exceeded: playerMachine");
        cluster.saveEdit(admin, Actions.breakBlock(positions.getFirst()));
        cluster.saveEdit(admin, Actions.breakBlock(chests.getFirst()));
        cluster.saveEdit(player, placement);
        cluster.assertInvariantsHold();
    }

    @Test
    void spawnsNewPlayerInFreeSpace() {
        Position spawn = player.getSdk().getPosition().orElseThrow();
        cluster.saveEdit(admin, Town.installChest(spawn, 0, 0));

        PlayerClient newcomer = cluster.logIn(PLAYER_ID + 1);

        Position position = newcomer.getSdk().getPosition().orElseThrow();
        cluster.waitUntil(() -> newcomer.getView().getBlock(position).isPresent());
        assertThat(newcomer.getView().getBlock(position)).hasValue(NaturalBlocks.AIR);
        assertThat(TestCluster.toBlockPosition(position).computeSquaredDistance(TestCluster.toBlockPosition(spawn)))
                .isBetween(1L, 2L);
    }

    private long countLeaseGrants() {
        return cluster.servers.sumMetric("worker_lease_grants_total");
    }

    /** Returns chunks that no other {@code editIndex} returns. */
    private static List<Position> listChunks(int editIndex) {
        return IntStream.range(0, CHUNKS_PER_EDIT)
                .mapToObj(index -> createChunkPosition(editIndex * CHUNKS_PER_EDIT + index, 250))
                .toList();
    }

    /** Rules without an authorization step, which check their player in {@code apply}. */
    private static void registerRules(GameRegistry registry) {
        BiConsumer<Integer, ResourceDeclaration> declaration = (editIndex, resources) ->
                listChunks(editIndex).forEach(position -> resources.addChunk(TestCluster.toBlockPosition(position)));
        BiConsumer<Integer, ActionTransaction> check =
                (_, transaction) -> transaction.requirePermission(Actor.ADMIN_PERMISSION);
        BiConsumer<Integer, ActionTransaction> readInventory = (_, transaction) -> transaction.getActorInventory();
        BiConsumer<Integer, ActionTransaction> readChunks = (editIndex, transaction) -> listChunks(editIndex)
                .forEach(position -> transaction.findContainer(TestCluster.toBlockPosition(position)));
        registry.addAction(CHECKS_FIRST_ID, createRule(declaration, check.andThen(readChunks)));
        registry.addAction(
                READS_INVENTORY_FIRST_ID,
                createRule(declaration, readInventory.andThen(check).andThen(readChunks)));
        registry.addAction(CHECKS_LAST_ID, createRule(declaration, readChunks.andThen(check)));
    }
}
