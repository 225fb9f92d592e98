package dev.wildhearth.simulator.player;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.VisibleWorld;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.view.PredictingPlayer;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedContainerTest {
    private static final Position CHEST = Town.createPosition(2, 240, 2);

    private final TestCluster cluster = new TestCluster();
    private final PredictingPlayer player =
            new PredictingPlayer(cluster, 1, ClientSettings.DEFAULTS.withViewRadiusChunks(1));
    private final PlayerClient neighbor = cluster.logIn(2);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void rejectsOnlyEditsFromViewOfFormerChest(boolean isOpen, boolean isPredicted) {
        VisibleWorld view = isPredicted ? player.view : player.client.getView();
        Action deposit = Actions.exchangeItems(CHEST, createStone(1), null);
        cluster.saveEdit(neighbor, installEmptyChest());
        cluster.runMillis(500);
        if (isOpen) {
            player.client.getSdk().openContainer(CHEST);
        }
        cluster.runMillis(500);
        assertThat(view.getContainer(CHEST).isPresent()).isEqualTo(isOpen);
        List<Action> lateEdits =
                List.of(view.addExpectations(deposit), view.addExpectations(Actions.breakBlock(CHEST)));
        cluster.saveEdit(neighbor, Town.installChest(CHEST.toBuilder().setY(241).build(), 1, 0));
        cluster.saveEdit(player.client, lateEdits.getFirst());

        cluster.saveEdit(neighbor, Actions.breakBlock(CHEST));
        cluster.saveEdit(neighbor, installEmptyChest());
        cluster.runMillis(10_000);
        cluster.restartAfterPowerLoss();

        for (Action lateEdit : lateEdits) {
            assertThat(cluster.runEdit(player.client, lateEdit).reason()).startsWith("container was replaced");
        }
        cluster.saveEdit(player.client, view.addExpectations(deposit));
        cluster.assertInvariantsHold();
    }

    /** A chunk's blocks can reach a client before the snapshot that replaces its open container. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rejectsDepositIntoFormerOpenChestAlthoughBlocksAreCurrent(boolean isPredicted) {
        VisibleWorld view = isPredicted ? player.view : player.client.getView();
        Action deposit = Actions.exchangeItems(CHEST, createStone(1), null);
        cluster.saveEdit(neighbor, installEmptyChest());
        cluster.runMillis(500);
        player.client.getSdk().openContainer(CHEST);
        cluster.waitUntil(() -> view.getContainer(CHEST).isPresent());
        ExpectedBlock formerBlock =
                view.addExpectations(deposit).expectedBlocks().getFirst();
        cluster.saveEdits(neighbor, List.of(Actions.breakBlock(CHEST), installEmptyChest()));
        cluster.runMillis(500);
        ExpectedBlock currentBlock =
                view.addExpectations(deposit).expectedBlocks().getFirst();
        ExpectedBlock mixedBlock = formerBlock.toBuilder()
                .setChunkVersion(currentBlock.getChunkVersion())
                .build();

        EditResult result = cluster.runEdit(
                player.client, new Action(deposit.actionId(), deposit.payload(), CHEST, List.of(mixedBlock)));

        assertThat(result.reason()).startsWith("container was replaced");
    }

    @Test
    void savesDepositIntoOwnUnconfirmedReplacement() {
        cluster.saveEdit(neighbor, installEmptyChest());
        cluster.runMillis(500);

        cluster.saveEdits(
                player.client,
                List.of(
                        Actions.breakBlock(CHEST),
                        installEmptyChest(),
                        player.view.addExpectations(Actions.exchangeItems(CHEST, createStone(1), null))));
    }

    private static Action installEmptyChest() {
        return Actions.installContainer(InstallContainer.newBuilder()
                .setPosition(CHEST)
                .setSlotCount(9)
                .setStackLimit(64)
                .build());
    }
}
