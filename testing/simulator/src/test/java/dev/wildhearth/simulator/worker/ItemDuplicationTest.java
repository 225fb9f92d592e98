package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.NaturalBlocks;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences that duplicate or lose items in a server without atomic, fenced, exactly-once edits. */
class ItemDuplicationTest {
    private static final Position CHEST = Town.CHESTS.getFirst();
    private static final int STACK_SIZE = 10;
    private static final Action DEPOSIT = Actions.exchangeItems(CHEST, createStone(STACK_SIZE), null);

    private final TestCluster cluster = new TestCluster();
    private final PlayerClient player = cluster.logIn(1);

    /** Covers the time from an edit's submission until after its acknowledgement. */
    static Stream<Duration> listFaultDelays() {
        return IntStream.rangeClosed(0, 12).mapToObj(Duration::ofMillis);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void chunkFilledToItsSizeLimitRevertsNothingAfterRestart() {
        cluster.saveEdit(player, Town.installChest(CHEST, STACK_SIZE, 0));
        cluster.saveEdit(player, Actions.exchangeItems(CHEST, null, createStone(STACK_SIZE)));

        List<EditResult> results = IntStream.rangeClosed(1, 16)
                .mapToObj(y -> Actions.installContainer(InstallContainer.newBuilder()
                        .setPosition(CHEST.toBuilder().setY(y))
                        .setSlotCount(ContainerSpec.MAX_SLOT_COUNT)
                        .setStackLimit(1)
                        .build()))
                .map(action -> cluster.waitForResult(cluster.startEdit(player, action)))
                .toList();
        cluster.restartAfterPowerLoss();

        assertThat(results.subList(0, 15)).allMatch(EditResult::isSaved);
        assertThat(results.getLast().status()).isEqualTo(EditResult.Status.REJECTED);
        assertThat(cluster.countItems(player, CHEST)).isZero();
        assertThat(countStone(player)).isEqualTo(STACK_SIZE);
        cluster.assertInvariantsHold();
    }

    @ParameterizedTest
    @MethodSource("listFaultDelays")
    void doubleLoginDepositsStackOnce(Duration delay) {
        prepareDeposit();
        PlayerClient newClient = cluster.startClient(1, 1);
        var newDeposit = newClient.getSdk().submitAsync(DEPOSIT);
        cluster.simulation.runFor(delay);
        var oldDeposit = player.getSdk().submitAsync(DEPOSIT);

        assertThat(Stream.of(oldDeposit, newDeposit).map(cluster::waitForResult).filter(EditResult::isSaved))
                .hasSizeLessThan(2);
        cluster.waitUntil(player::isClosed);
        assertDepositedOnce(newClient);
    }

    @ParameterizedTest
    @MethodSource("listFaultDelays")
    void workerCrashAroundCommitDepositsStackOnce(Duration delay) {
        prepareDeposit();
        ClusterNode owner = cluster.servers.getNode(cluster.findOwner(CHEST));
        var deposit = player.getSdk().submitAsync(DEPOSIT);
        cluster.simulation.runFor(delay);

        owner.crashProcess();

        cluster.waitUntilSaved(deposit);
        owner.ensureRunning();
        assertDepositedOnce(player);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawalFromJustDestroyedChestIsRejected(boolean usesExplosive) {
        PlayerClient otherPlayer = cluster.logIn(2);
        Position explosive = Town.CHESTS.getLast();
        cluster.saveEdit(
                player,
                Actions.grantItems(
                        List.of(
                                createStone(STACK_SIZE),
                                Actions.createItems(Materials.SHARED_CHEST, 1),
                                Actions.createItems(Materials.EXPLOSIVE, 1)),
                        0,
                        0));
        Stream.of(
                        Town.changeAllChunks(),
                        Actions.placeBlock(CHEST, Materials.SHARED_CHEST),
                        Actions.placeBlock(explosive, Materials.EXPLOSIVE),
                        DEPOSIT)
                .forEach(action -> cluster.saveEdit(player, cluster.routeToWorker(0, action)));

        var destruction = player.getSdk()
                .submitAsync(cluster.routeToWorker(
                        0, usesExplosive ? Actions.igniteExplosive(explosive) : Actions.breakBlock(CHEST)));
        cluster.runMillis(4);
        assertThat(destruction).isNotDone();
        var withdrawal = cluster.startEdit(
                otherPlayer, cluster.routeToWorker(1, Actions.exchangeItems(CHEST, null, createStone(STACK_SIZE))));

        cluster.waitUntilSaved(destruction);
        assertThat(cluster.waitForResult(withdrawal).status()).isEqualTo(EditResult.Status.REJECTED);
        cluster.assertInvariantsHold();
        assertThat(countStone(player)).isEqualTo(STACK_SIZE);
        assertThat(countStone(otherPlayer)).isZero();
    }

    @ParameterizedTest
    @MethodSource("listFaultDelays")
    void traderWithFullInventoryWhoDisconnectsSwapsAllOrNothing(Duration delay) {
        PlayerClient trader = cluster.logIn(2);
        int stackLimit = 10_000;
        int slotCount = 40;
        Items sand = Actions.createItems(NaturalBlocks.SAND, stackLimit);
        cluster.saveEdit(trader, Actions.grantItems(Collections.nCopies(slotCount, sand), slotCount, stackLimit));
        cluster.saveEdit(player, Actions.grantItems(List.of(createStone(STACK_SIZE)), 0, 0));
        var offer = player.getSdk().submitAsync(Actions.offerTrade(2, List.of(createStone(STACK_SIZE)), List.of(sand)));
        trader = logInAgainAfter(delay, trader);

        var acceptance = trader.getSdk()
                .submitAsync(Actions.acceptTrade(1, cluster.waitForResult(offer).sequenceNumber()));
        trader = logInAgainAfter(delay, trader);

        cluster.assertInvariantsHold();
        boolean isSwapped = acceptance.join().isSaved() || countStone(trader) > 0;
        assertThat(countStone(isSwapped ? trader : player)).isEqualTo(STACK_SIZE);
        assertThat(countStone(isSwapped ? player : trader)).isZero();
        assertThat(player.getView().countInventoryItems(NaturalBlocks.SAND)).isEqualTo(isSwapped ? stackLimit : 0);
        assertThat(trader.getView().countInventoryItems(NaturalBlocks.SAND))
                .isEqualTo((isSwapped ? slotCount - 1L : slotCount) * stackLimit);
    }

    private PlayerClient logInAgainAfter(Duration delay, PlayerClient client) {
        cluster.simulation.runFor(delay);
        client.getSdk().close();
        return cluster.logIn(client.getPlayerId());
    }

    private void prepareDeposit() {
        cluster.saveEdit(player, Actions.grantItems(List.of(createStone(STACK_SIZE)), 0, 0));
        cluster.saveEdit(player, Town.installChest(CHEST, 0, 0));
    }

    private void assertDepositedOnce(PlayerClient client) {
        assertThat(cluster.countItems(client, CHEST)).isEqualTo(STACK_SIZE);
        assertThat(countStone(client)).isZero();
        cluster.assertInvariantsHold();
    }

    private static long countStone(PlayerClient client) {
        return client.getView().countInventoryItems(NaturalBlocks.STONE);
    }
}
