package dev.wildhearth.checker;

import static dev.wildhearth.checker.RunFixture.CHUNK_ID;
import static dev.wildhearth.checker.RunFixture.INITIAL_STONE_COUNT;
import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.PLAYER_ID;
import static dev.wildhearth.checker.RunFixture.POSITION;
import static dev.wildhearth.checker.RunFixture.STONE;
import static dev.wildhearth.checker.RunFixture.createPlacement;
import static dev.wildhearth.checker.RunFixture.createPosition;
import static dev.wildhearth.checker.RunFixture.writeBlock;
import static dev.wildhearth.checker.RunFixture.writeOutcome;
import static dev.wildhearth.checker.RunFixture.writeSlot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.PlaceBlock;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EditCheckTest {
    private static final PlaceBlock PLACEMENT = createPlacement(POSITION);
    private static final int RULE_ID = ActionId.PLACE_BLOCK_VALUE;

    private RunFixture run;

    @BeforeEach
    void createRun(@TempDir Path directory) {
        run = new RunFixture(directory);
    }

    @Test
    void acceptsSavedEdit() {
        run.placeStone(POSITION, 9);

        assertThat(run.assertViolations().statistics())
                .containsEntry("saved_edit_count", 2L)
                .containsEntry("item_count", 9L);
    }

    @Test
    void acceptsUnansweredEditsWhetherOrNotApplied() {
        commitPlacement(sendPlacement(EditStatus.UNKNOWN), EditStatus.SAVED, 9);
        sendPlacement(EditStatus.UNKNOWN);

        run.assertValid();
    }

    @Test
    void acceptsReuseOfSequenceNumberOfUnansweredEdit() {
        run.addRequest(new SentEdit(
                PLAYER_ID,
                Permissions.NONE,
                2,
                RULE_ID,
                createPlacement(createPosition(2)).toByteArray(),
                EditStatus.UNKNOWN,
                0,
                0));
        commitPlacement(sendPlacement(EditStatus.UNKNOWN), EditStatus.SAVED, 9);

        run.assertValid();
    }

    @Test
    void detectsTwoAcknowledgedEditsWithOneSequenceNumber() {
        run.placeStone(POSITION, 9);
        run.addRequest(new SentEdit(
                PLAYER_ID,
                Permissions.NONE,
                2,
                RULE_ID,
                createPlacement(createPosition(2)).toByteArray(),
                EditStatus.SAVED,
                0,
                0));

        run.assertViolations(Invariant.EXACTLY_ONCE);
    }

    @Test
    void detectsLostEdit() {
        sendPlacement(EditStatus.SAVED);

        assertThat(run.assertViolations(Invariant.DURABILITY).toString()).contains("playerId=1 sequenceNumber=2");
    }

    @Test
    void detectsSecondApplication() {
        long sequenceNumber = sendPlacement(EditStatus.SAVED);
        commitPlacement(sequenceNumber, EditStatus.SAVED, 9);
        commitPlacement(sequenceNumber, EditStatus.SAVED, 8);

        run.assertViolations(Invariant.EXACTLY_ONCE, Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    @Test
    void detectsSkippedSequenceNumber() {
        sendPlacement(EditStatus.UNKNOWN);
        run.placeStone(POSITION, 9);

        run.assertViolations(Invariant.EXACTLY_ONCE);
    }

    @Test
    void detectsEditThatNoClientSent() {
        commitPlacement(2, EditStatus.SAVED, 9);

        run.assertViolations(Invariant.EXACTLY_ONCE, Invariant.ITEM_CONSERVATION);
    }

    @Test
    void detectsMissingDelta() {
        run.placeStone(POSITION, 9);
        run.deltas.removeIf(delta -> delta.resourceId() == CHUNK_ID);

        assertThat(run.assertViolations(Invariant.ATOMICITY).toString()).contains("storedCount=1");
    }

    @Test
    void detectsEditSplitOverTwoPositions() {
        long sequenceNumber = sendPlacement(EditStatus.SAVED);
        run.commitWrites(PLAYER_ID, sequenceNumber, RULE_ID, writeBlock(POSITION, STONE));
        run.commitWrites(
                PLAYER_ID,
                sequenceNumber,
                RULE_ID,
                writeSlot(INVENTORY, STONE, 9),
                writeOutcome(PLAYER_ID, sequenceNumber, EditStatus.SAVED));

        run.assertViolations(Invariant.EXACTLY_ONCE);
    }

    @Test
    void detectsSavedEditThatWasReportedAsRejected() {
        commitPlacement(sendPlacement(EditStatus.REJECTED), EditStatus.SAVED, 9);

        run.assertViolations(Invariant.REJECTED_NOT_APPLIED);
    }

    @Test
    void detectsChangesOfExpiredEdit() {
        commitPlacement(sendPlacement(EditStatus.EXPIRED), EditStatus.EXPIRED, INITIAL_STONE_COUNT);

        run.assertViolations(Invariant.REJECTED_NOT_APPLIED);
    }

    @Test
    void detectsItemsCreatedByLogin() {
        run.commitWrites(PLAYER_ID, 0, 0, writeSlot(INVENTORY, STONE, 11));

        CheckResult checkResult = run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);

        assertThat(checkResult.toString()).contains("itemType=1 expectedTotal=10 storedTotal=11");
    }

    @Test
    void acceptsLoginThatEndsTeleport() {
        run.commitWrites(PLAYER_ID, 0, 0, writeTeleport(new byte[0]));

        run.assertViolations();
    }

    @Test
    void detectsTeleportByLoginWithoutRule() {
        run.commitWrites(PLAYER_ID, 0, 0, writeTeleport(new byte[] {1}));

        run.assertViolations(Invariant.ATOMICITY);
    }

    private static RunFixture.ResourceWrite writeTeleport(byte[] value) {
        return new RunFixture.ResourceWrite(INVENTORY.resourceId(), new Write.DataWrite("wildhearth/teleport", value));
    }

    private long sendPlacement(EditStatus replyStatus) {
        return run.sendEdit(PLAYER_ID, ActionId.PLACE_BLOCK, PLACEMENT, replyStatus);
    }

    private void commitPlacement(long sequenceNumber, EditStatus storedStatus, int remainingCount) {
        run.commitWrites(
                PLAYER_ID,
                sequenceNumber,
                RULE_ID,
                writeBlock(POSITION, STONE),
                writeSlot(INVENTORY, STONE, remainingCount),
                writeOutcome(PLAYER_ID, sequenceNumber, storedStatus));
    }
}
