package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static dev.wildhearth.simulator.ScriptedWorld.createPump;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.undo.Conflict;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which blocks and data an undo restores. */
class UndoLocationsTest {
    private static final List<BlockPosition> ROW =
            IntStream.range(4, 8).mapToObj(ScriptedWorld::createPosition).toList();
    private static final byte[] VALUE = {20};
    private static final String RECORD_NAME = "guild";

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld();

    @Test
    void restoresNoInputOfAConversionWhoseOutputWasMined() {
        setRow(OWNER_ID, GOLD, GOLD, GOLD, GOLD);
        setRow(THIEF_ID, STONE, AIR, AIR, AIR);
        setRow(HOLDER_ID, AIR);

        world.revertThief();

        assertThat(world.readBlocks(ROW)).containsOnly(AIR);
    }

    @Test
    void removesNoMovedBlockWhoseOriginIsOccupied() {
        setRow(OWNER_ID, GOLD);
        setRow(THIEF_ID, AIR, GOLD);
        setRow(OWNER_ID, STONE);

        world.revertThief();

        assertThat(world.readBlocks(ROW)).containsExactly(STONE, GOLD, AIR, AIR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresNoBalanceWhoseItemsAreMissing(boolean removesBlock) {
        BlockPosition bank = world.createChest(4, GOLD, 20);
        world.saveEdit(OWNER_ID, transaction -> transaction.getBlockData(bank).setValue("balance", VALUE));
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getBlockData(bank).removeValue("balance");
            transaction.getContainer(bank).moveItems(ItemStack.of(GOLD, 20), transaction.getActorInventory());
            if (removesBlock) {
                transaction.removeContainer(bank);
                transaction.setBlock(bank, AIR);
            }
        });
        world.consumeItems(THIEF_ID, GOLD, 20);

        world.revertThief();

        assertThat(listDataKeys(bank)).isEmpty();
    }

    @Test
    void keepsALaterRemovalOfAnAbsentValue() {
        setOffer(OWNER_ID, VALUE);
        setOffer(THIEF_ID, new byte[0]);
        setOffer(OWNER_ID, new byte[0]);

        world.revertThief();

        assertThat(readOffer()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresNoKeyOfRecreatedRecord(boolean isDuringCommand) {
        removeRecordKey();
        BlockPosition chest = world.createChest(20, GOLD, 128);
        // These fill the first step.
        for (int count = 0; count < 128; count++) {
            world.withdrawItems(THIEF_ID, chest, GOLD, 1);
        }
        if (!isDuringCommand) {
            recreateRecord(OWNER_ID);
        }
        var isRecreationPending = new AtomicBoolean(isDuringCommand);

        UndoReport report = world.operator.undo.revertEdits(world.selectPlayer(THIEF_ID), progress -> {
            if (progress.phase() == UndoProgress.Phase.REVERTING && isRecreationPending.getAndSet(false)) {
                recreateRecord(OWNER_ID);
            }
        });

        assertThat(listRecordKeys()).isEmpty();
        assertThat(report.conflicts()).map(UndoReport.ConflictTotal::kind).containsExactly(Conflict.Kind.CHANGED_SINCE);
    }

    @Test
    void restoresNoKeyOfRecordWhoseRecreationIsSkipped() {
        removeRecordKey();
        recreateRecord(THIEF_ID);
        world.saveEdit(
                HOLDER_ID,
                transaction -> transaction.getRecord(RECORD_NAME).getData().setValue("motto", VALUE));

        world.revertThief();

        assertThat(listRecordKeys()).containsExactly("motto");
    }

    @Test
    void restoresKeyOfRecordWhoseRecreationIsReverted() {
        removeRecordKey();
        recreateRecord(THIEF_ID);

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(listRecordKeys()).containsExactly("member");
    }

    @Test
    void keepsWhatOthersWriteDuringTheCommand() {
        setOffer(OWNER_ID, VALUE);
        setOffer(THIEF_ID, new byte[0]);
        ROW.forEach(position -> world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(position, STONE)));
        BlockPosition chest = world.createChest(20, GOLD, 128);
        // These fill the first step.
        for (int count = 0; count < 128; count++) {
            world.withdrawItems(THIEF_ID, chest, GOLD, 1);
        }
        var hasWritten = new AtomicBoolean();

        world.operator.undo.revertEdits(world.selectPlayer(THIEF_ID), progress -> {
            if (progress.phase() == UndoProgress.Phase.REVERTING && !hasWritten.getAndSet(true)) {
                setOffer(OWNER_ID, new byte[0]);
                setRow(OWNER_ID, STONE);
                world.saveEdit(
                        OWNER_ID,
                        transaction -> transaction.getBlockData(ROW.get(1)).setValue("text", VALUE));
            }
        });

        assertThat(world.readBlocks(ROW)).containsExactly(STONE, STONE, AIR, AIR);
        assertThat(listDataKeys(ROW.get(1))).containsExactly("text");
        assertThat(readOffer()).isEmpty();
    }

    @Test
    void areaSelectsNoEditThatOnlyChangedAQuotaOrScheduledAnUpdateThere() {
        BlockPosition sand = createPosition(15);
        world.saveEdit(OWNER_ID, transaction -> {
            transaction.setBlock(new BlockPosition(sand.x(), sand.y() - 1, sand.z()), STONE);
            transaction.setBlock(sand, NaturalBlocks.SAND);
        });
        world.cluster.runMillis(500);
        world.startSelection();
        List<BlockPosition> positions = List.of(createPosition(16), createPosition(100));
        world.saveEdit(HOLDER_ID, transaction -> transaction.setBlock(positions.getFirst(), STONE));
        world.saveEdit(HOLDER_ID, transaction -> {
            transaction.setBlock(positions.getLast(), STONE);
            transaction.setMachine(positions.getLast(), createPump(createPosition(101), createPosition(102)));
        });

        world.operator.revertEdits(world.selectChunk(sand));

        assertThat(world.readBlocks(positions)).containsOnly(STONE);
    }

    @Test
    void revertsValuesThatTogetherExceedTheSizeOfAMessage() {
        for (int index = 0; index < 128; index++) {
            setOffer(THIEF_ID, new byte[300_000 + index]);
            world.cluster.runMillis(1000);
        }

        world.revertThief();

        assertThat(readOffer()).isEmpty();
    }

    private void removeRecordKey() {
        world.saveEdit(
                OWNER_ID,
                transaction -> transaction.createRecord(RECORD_NAME).getData().setValue("member", VALUE));
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction.getRecord(RECORD_NAME).getData().removeValue("member"));
    }

    private void recreateRecord(long playerId) {
        world.saveEdit(playerId, transaction -> transaction.removeRecord(RECORD_NAME));
        world.saveEdit(playerId, transaction -> transaction.createRecord(RECORD_NAME));
    }

    private List<String> listRecordKeys() {
        return world.runQuery(
                transaction -> transaction.getRecord(RECORD_NAME).getData().listKeys(""));
    }

    private void setRow(long playerId, int... blockTypes) {
        world.saveEdit(
                playerId,
                transaction -> IntStream.range(0, blockTypes.length)
                        .forEach(index -> transaction.setBlock(ROW.get(index), blockTypes[index])));
    }

    private void setOffer(long playerId, byte[] value) {
        world.saveEdit(
                playerId, transaction -> transaction.getPlayerData(THIEF_ID).setValue("offer", value));
    }

    private byte[] readOffer() {
        return world.runQuery(transaction -> transaction.getPlayerData(THIEF_ID).getValue("offer"));
    }

    private List<String> listDataKeys(BlockPosition position) {
        return world.runQuery(transaction -> transaction.getBlockData(position).listKeys(""));
    }
}
