package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.undo.UnconfirmedPlayersException;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoConfirmation;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo takes items only from the players whom the operator has confirmed, and reports on every edit. */
class UndoConfirmationTest {
    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld();

    private final BlockPosition chest = world.createChest(4, GOLD, 16);
    private final BlockPosition sharedChest = world.createChest(6, GOLD, 0);

    @BeforeEach
    void stealGold() {
        world.withdrawItems(THIEF_ID, chest, GOLD, 16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsBeforeTakingFromAPlayerWhomThePreviewDidNotName(boolean storesItems) {
        BlockPosition ownChest = ScriptedWorld.createPosition(8);
        world.saveEdit(
                HOLDER_ID, transaction -> transaction.createContainer(ownChest, new ContainerSpec(4, 64, HOLDER_ID)));
        world.depositItems(THIEF_ID, sharedChest, GOLD, 16);
        List<Long> previewedIds = previewDebitedPlayers();
        assertThat(previewedIds).isEmpty();
        world.withdrawItems(HOLDER_ID, sharedChest, GOLD, 16);
        if (storesItems) {
            world.depositItems(HOLDER_ID, ownChest, GOLD, 16);
        }

        assertThatThrownBy(() -> revertThief(previewedIds))
                .isInstanceOf(UnconfirmedPlayersException.class)
                .hasMessageContaining(String.valueOf(HOLDER_ID));

        assertThat(world.countItems(HOLDER_ID, GOLD) + world.countItems(ownChest, GOLD))
                .isEqualTo(16);
        assertThat(previewDebitedPlayers()).containsExactly(HOLDER_ID);
        assertThat(revertThief(List.of(HOLDER_ID)).pausedResourceCount()).isZero();
        assertThat(world.countItems(chest, GOLD)).isEqualTo(16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsBeforeTakingMoreThanThePreviewShowed(boolean hasPreview) {
        Undo undo = world.operator.undo;
        UndoSelection selection = world.selectPlayer(THIEF_ID);
        world.giveGold(THIEF_ID, HOLDER_ID, 1);
        UndoConfirmation confirmation = hasPreview
                ? UndoConfirmation.ofPreview(undo.previewEdits(selection, _ -> {}))
                : UndoConfirmation.WITHOUT_PREVIEW;
        world.giveGold(THIEF_ID, HOLDER_ID, 15);

        assertThatThrownBy(() -> undo.revertConfirmedEdits(selection, confirmation, _ -> {}))
                .isInstanceOf(UnconfirmedPlayersException.class);

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(16);
        UndoReport preview = undo.previewEdits(selection, _ -> {});
        assertThat(preview.debits()).containsExactly(new UndoReport.Debit(HOLDER_ID, GOLD, 16));
        assertThat(confirmation.allowsReport(preview)).isFalse();
        undo.revertConfirmedEdits(selection, UndoConfirmation.ofPreview(preview), _ -> {});
        assertThat(world.countItems(chest, GOLD)).isEqualTo(16);
    }

    @Test
    void needsNoPreviewToTakeWhatTheUndoItselfReturnsToAHolder() {
        world.giveGold(THIEF_ID, HOLDER_ID, 16);
        world.giveGold(HOLDER_ID, THIEF_ID, 16);

        world.operator.undo.revertConfirmedEdits(
                world.selectPlayer(THIEF_ID), UndoConfirmation.WITHOUT_PREVIEW, _ -> {});

        assertThat(world.countItems(chest, GOLD)).isEqualTo(16);
    }

    /** The first step returns the gold to the holder, and the step that takes it again follows the interruption. */
    @Test
    @KnownBug(id = "undo-66", failure = "the first preview allows the remainder")
    void needsNoNewConfirmationAfterAnInterruption() {
        Undo undo = world.operator.undo;
        UndoSelection selection = world.selectPlayer(THIEF_ID);
        world.giveGold(THIEF_ID, HOLDER_ID, 16);
        for (int index = 0; index < 130; index++) {
            String key = "note/" + index;
            world.saveEdit(
                    THIEF_ID, transaction -> transaction.getPlayerData(THIEF_ID).setValue(key, new byte[1]));
        }
        world.giveGold(HOLDER_ID, THIEF_ID, 16);
        UndoConfirmation confirmation = UndoConfirmation.ofPreview(undo.previewEdits(selection, _ -> {}));
        assertThatThrownBy(() -> undo.revertConfirmedEdits(selection, confirmation, progress -> {
                    if (progress.phase() == UndoProgress.Phase.REVERTING && world.countItems(HOLDER_ID, GOLD) > 0) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);

        assertThat(confirmation.allowsReport(undo.previewEdits(selection, _ -> {})))
                .as("the first preview allows the remainder")
                .isTrue();
    }

    @Test
    void namesTheRecipientOfASelectedEdit() {
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(ItemStack.of(GOLD, 16), transaction.getInventory(HOLDER_ID)));

        assertThat(previewDebitedPlayers()).containsExactly(HOLDER_ID);

        assertThatThrownBy(() -> revertThief(List.of())).isInstanceOf(UnconfirmedPlayersException.class);
        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(16);
    }

    @Test
    void restoreStopsBeforeTakingFromAnAuthorWhomThePreviewDidNotName() {
        world.depositItems(THIEF_ID, sharedChest, GOLD, 16);
        UndoSelection selection = world.selectChunk(chest);
        Undo undo = world.operator.undo;
        List<Long> previewedIds = undo.previewEdits(selection, _ -> {}).debitedPlayerIds();
        world.withdrawItems(HOLDER_ID, sharedChest, GOLD, 16);

        assertThatThrownBy(() -> undo.revertConfirmedEdits(selection, previewedIds, _ -> {}))
                .isInstanceOf(UnconfirmedPlayersException.class);

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(16);
        List<Long> confirmedIds = undo.previewEdits(selection, _ -> {}).debitedPlayerIds();
        assertThat(confirmedIds).containsExactlyInAnyOrder(THIEF_ID, HOLDER_ID);
        assertThat(undo.revertConfirmedEdits(selection, confirmedIds, _ -> {}).conflicts())
                .isEmpty();
        assertThat(world.countItems(HOLDER_ID, GOLD)).isZero();
    }

    @Test
    void countsAnEditThatAClaimCancelsAsReverted() {
        world.depositItems(THIEF_ID, sharedChest, GOLD, 16);
        world.withdrawItems(HOLDER_ID, sharedChest, GOLD, 16);

        UndoReport report = world.revertThief();

        assertThat(report.revertedEditCount()).isEqualTo(2);
        assertThat(report.previouslyRevertedEditCount()).isZero();
        assertThat(report.skippedEditCount()).isZero();
        assertThat(world.revertThief().previouslyRevertedEditCount()).isEqualTo(2);
    }

    private List<Long> previewDebitedPlayers() {
        return world.operator
                .undo
                .previewEdits(world.selectPlayer(THIEF_ID), _ -> {})
                .debitedPlayerIds();
    }

    private UndoReport revertThief(List<Long> confirmedPlayerIds) {
        return world.operator.undo.revertConfirmedEdits(world.selectPlayer(THIEF_ID), confirmedPlayerIds, _ -> {});
    }
}
