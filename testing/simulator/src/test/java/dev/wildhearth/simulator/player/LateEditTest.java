package dev.wildhearth.simulator.player;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static dev.wildhearth.simulator.TestCluster.getWorkerId;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.DIRT;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A player's link stalls, and the world changes before the player's edit arrives. */
class LateEditTest {
    private static final Position TARGET = Town.createPosition(0, Town.BUILDING_HEIGHT, 0);
    private static final Position NEIGHBOR = Town.createPosition(-2, Town.BUILDING_HEIGHT, 0);
    private static final Position DISTANT = Town.createPosition(-5, Town.BUILDING_HEIGHT, 0);

    private final TestCluster cluster = new TestCluster();
    private final PlayerClient player = cluster.logIn(1);
    private final PlayerClient neighbor = cluster.logIn(2);

    @BeforeEach
    void grantItems() {
        Action grant = Actions.grantItems(
                Stream.of(DIRT, STONE, Materials.CHEST, Materials.SHARED_CHEST, Materials.EXPLOSIVE)
                        .map(type -> Actions.createItems(type, 64))
                        .toList(),
                0,
                0);
        cluster.saveEdit(player, grant);
        cluster.saveEdit(neighbor, grant);
    }

    @AfterEach
    void verifyRun() {
        try (cluster) {
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void breakingDirtSparesTheChestThatReplacedIt() {
        cluster.saveEdit(player, Actions.placeBlock(TARGET, DIRT));

        assertRejectedOnlyWhenLate(
                Actions.breakBlock(TARGET),
                "block has changed",
                Actions.breakBlock(TARGET),
                Actions.placeBlock(TARGET, Materials.SHARED_CHEST),
                Actions.exchangeItems(TARGET, createStone(64), null));
    }

    @Test
    void breakingAnOpenChestSparesItemsThatItsPlayerNeverSaw() {
        cluster.saveEdit(player, Actions.placeBlock(TARGET, Materials.SHARED_CHEST));
        player.getSdk().openContainer(TARGET);

        assertRejectedOnlyWhenLate(
                Actions.breakBlock(TARGET),
                "contents have changed",
                Actions.exchangeItems(TARGET, createStone(1), null));
    }

    @Test
    void depositDoesNotReachTheSharedChestThatReplacedThePlayersOwn() {
        cluster.saveEdit(player, Actions.placeBlock(TARGET, Materials.CHEST));

        assertRejectedOnlyWhenLate(
                Actions.exchangeItems(TARGET, createStone(1), null),
                "block has changed",
                Actions.breakBlock(TARGET),
                Actions.placeBlock(TARGET, Materials.SHARED_CHEST));
    }

    @Test
    void chainReactionSparesBlockThatItsPlayerNeverSaw() {
        cluster.saveEdit(player, Actions.placeBlock(TARGET, Materials.EXPLOSIVE));
        cluster.saveEdit(player, Actions.placeBlock(NEIGHBOR, Materials.EXPLOSIVE));

        assertRejectedOnlyWhenLate(
                Actions.igniteExplosive(TARGET),
                "blocks in the blast have changed",
                Actions.placeBlock(DISTANT, STONE));
        cluster.waitUntil(() -> player.getView().getBlock(DISTANT).orElseThrow() == AIR);
    }

    @Test
    void installationSparesBlockThatItsPlayerNeverSaw() {
        assertRejectedOnlyWhenLate(
                Town.installChest(TARGET, 1, 0), "block has changed", Actions.placeBlock(TARGET, STONE));
    }

    @Test
    void decliningAnOfferSparesTheOneThatReplacedIt() {
        cluster.saveEdit(neighbor, Actions.offerTrade(1, List.of(createStone(1)), List.of()));

        assertRejectedOnlyWhenLate(
                Actions.cancelTrade(2, 1),
                "offer was replaced",
                Actions.offerTrade(1, List.of(createStone(9)), List.of()));
    }

    @Test
    void editExpiresAtItsMaximumAgeAlsoAtAnotherGateway() {
        PlayerClient client = logInWithMaxAge();
        cluster.runMillis(20_000);
        cluster.saveEdit(client, Town.changeAllChunks());

        Fault stall = stallLink(client);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.runMillis(1500);
        client.getSdk().reconnect();
        stall.reversal().run();

        assertThat(cluster.waitForResult(result).status()).isEqualTo(EditResult.Status.EXPIRED);
        cluster.saveEdit(client, Town.changeAllChunks());
    }

    @Test
    void editExpiresAtItsMaximumAgeAlsoAtWorkerWhoseClockIsBehind() {
        PlayerClient client = logInWithMaxAge();
        cluster.saveEdit(client, Town.changeAllChunks());
        cluster.servers
                .getNodes(Role.WORKER)
                .forEach(worker -> worker.getMachine().getClock().stepWallClock(Duration.ofMinutes(-1)));

        Fault stall = stallLink(client);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.runMillis(2500);
        stall.reversal().run();

        assertThat(cluster.waitForResult(result).status())
                .as("status of the late edit")
                .isEqualTo(EditResult.Status.EXPIRED);
    }

    @Test
    void savedEditStaysSavedWhenItIsResentAfterItsMaximumAge() {
        PlayerClient client = logInWithMaxAge();
        Fault replyLoss = cluster.links.blockOneWay(List.of(getWorkerId(0)), cluster.servers.getNodeIds(Role.GATEWAY));

        Duration duration = cluster.measureDuration(
                () -> cluster.saveEdit(client, cluster.routeToWorker(0, Town.changeAllChunks())));

        replyLoss.reversal().run();
        assertThat(duration).isGreaterThan(Duration.ofSeconds(1));
    }

    private PlayerClient logInWithMaxAge() {
        PlayerClient client = cluster.startClient(
                3, ClientSettings.DEFAULTS.withViewRadiusChunks(1).withMaxEditAge(Duration.ofSeconds(1)));
        cluster.waitUntil(client.getSdk()::isConnected);
        return client;
    }

    private Fault stallLink(PlayerClient client) {
        return cluster.links.blockOneWay(List.of(client.getHostId()), cluster.servers.getNodeIds(Role.GATEWAY));
    }

    private void assertRejectedOnlyWhenLate(Action action, String expectedReason, Action... changes) {
        cluster.runMillis(500);
        Fault stall = stallLink(player);
        CompletableFuture<EditResult> lateResult = submitFromView(action);
        cluster.saveEdits(neighbor, List.of(changes));
        cluster.runMillis(2500);
        stall.reversal().run();

        assertThat(cluster.waitForResult(lateResult).status()).isEqualTo(EditResult.Status.REJECTED);
        assertThat(lateResult.join().reason()).startsWith(expectedReason);
        cluster.runMillis(500);
        cluster.waitUntilSaved(submitFromView(action));
    }

    private CompletableFuture<EditResult> submitFromView(Action action) {
        var result = new CompletableFuture<EditResult>();
        player.getView().submit(player.getSdk(), action, result::complete);
        return result;
    }
}
