package dev.wildhearth.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoStep;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Edits that no built-in rule makes, and whose careless reversal would duplicate or lose something. */
class PluginUndoTest {
    private static final List<BlockPosition> ROW =
            IntStream.range(0, 3).mapToObj(x -> new BlockPosition(x, 240, 0)).toList();
    private static final ContainerSpec SPEC = new ContainerSpec(4, 64, ContainerSpec.NO_OWNER);
    private static final ItemStack STONE = ItemStack.of(NaturalBlocks.STONE, 5);

    private final RecordingWorld world = new RecordingWorld();

    @BeforeEach
    void grantStone() {
        world.runEdit(transaction -> {
            transaction.declareCreated(STONE);
            transaction.getActorInventory().addItems(STONE);
        });
    }

    @Test
    void pushedBlocksStayOnceTheLastIsMined() {
        setRow(NaturalBlocks.STONE, NaturalBlocks.SAND, NaturalBlocks.AIR);
        RecordedEdit push = setRow(NaturalBlocks.AIR, NaturalBlocks.STONE, NaturalBlocks.SAND);
        setRow(NaturalBlocks.AIR, NaturalBlocks.STONE, NaturalBlocks.AIR);

        assertThat(world.revertEdit(push).conflicts()).map(Conflict::kind).containsExactly(Conflict.Kind.CHANGED_SINCE);

        List<Integer> blockTypes = world.runQuery(
                transaction -> ROW.stream().map(transaction::getBlock).toList());
        assertThat(blockTypes).containsExactly(NaturalBlocks.AIR, NaturalBlocks.STONE, NaturalBlocks.AIR);
    }

    @Test
    void soldItemsDoNotReturnOnceTheBalanceIsSpentUnlessThatDataIsKept() {
        RecordedEdit sale = world.runEdit(transaction -> {
            destroyStone(transaction);
            transaction.getPlayerData(RecordingWorld.PLAYER_ID).setValue("coins", new byte[] {10});
        });
        world.runEdit(transaction ->
                transaction.getPlayerData(RecordingWorld.PLAYER_ID).setValue("coins", new byte[] {3}));

        assertThat(world.revertEdit(sale).isApplied()).isFalse();
        assertThat(countStone()).isZero();

        assertThat(world.revertEdit(sale, "coins").isApplied()).isTrue();
        assertThat(countStone()).isEqualTo(STONE.count());
    }

    @Test
    void resentStepRecreatesItemsOnce() {
        var step = new UndoStep(
                1,
                1,
                List.of(RecordingWorld.computeEffect(world.runEdit(PluginUndoTest::destroyStone))),
                List.of(),
                List.of());

        assertThat(world.runStep(step)).isEqualTo(world.runStep(step));

        assertThat(countStone()).isEqualTo(STONE.count());
    }

    @Test
    void restoresBlockWithItsData() {
        setRow(NaturalBlocks.STONE);
        world.runEdit(transaction -> transaction.getBlockData(ROW.getFirst()).setValue("client/text", new byte[] {7}));

        world.revertEdit(setRow(NaturalBlocks.AIR));

        byte[] text = world.runQuery(
                transaction -> transaction.getBlockData(ROW.getFirst()).getValue("client/text"));
        assertThat(text).containsExactly(7);
    }

    @Test
    void restoresRemovedRecordWithItsContainers() {
        world.runEdit(transaction -> transaction.createRecord("guild"));
        fillVault();

        world.revertEdit(world.runEdit(
                transaction -> transaction.removeRecord("guild").forEach(transaction.getActorInventory()::addItems)));

        assertThat(readVault()).isEqualTo(STONE);
        assertThat(countStone()).isZero();
    }

    @Test
    void keepsCreatedRecordThatOthersHaveFilled() {
        RecordedEdit creation = world.runEdit(transaction -> transaction.createRecord("guild"));
        fillVault();

        assertThat(world.revertEdit(creation).isApplied()).isFalse();

        assertThat(readVault()).isEqualTo(STONE);
    }

    @Test
    void skipsOnlyTheEditWhoseOldValueNoLongerFits() {
        setChunkData("first", 3 << 20);
        RecordedEdit removal = setChunkData("first", 0);
        RecordedEdit destruction = world.runEdit(PluginUndoTest::destroyStone);
        setChunkData("second", 3 << 20);

        List<Reversal> reversals = world.revertEdits(List.of(destruction, removal));

        assertThat(reversals.getLast().conflicts()).map(Conflict::kind).containsExactly(Conflict.Kind.TOO_LARGE);
        assertThat(countStone()).isEqualTo(STONE.count());
    }

    private static void destroyStone(ActionTransaction transaction) {
        transaction.getActorInventory().removeItems(STONE);
        transaction.declareDestroyed(STONE);
    }

    private RecordedEdit setRow(int... blockTypes) {
        return world.runEdit(transaction -> IntStream.range(0, blockTypes.length)
                .forEach(index -> transaction.setBlock(ROW.get(index), blockTypes[index])));
    }

    private RecordedEdit setChunkData(String key, int byteCount) {
        return world.runEdit(
                transaction -> transaction.getChunkData(ROW.getFirst()).setValue(key, new byte[byteCount]));
    }

    private void fillVault() {
        world.runEdit(transaction -> transaction
                .getActorInventory()
                .moveItems(STONE, transaction.getRecord("guild").createContainer("vault", SPEC)));
    }

    private ItemStack readVault() {
        return world.runQuery(transaction ->
                transaction.getRecord("guild").getContainer("vault").getSlot(0));
    }

    private long countStone() {
        return world.runQuery(transaction -> transaction.getActorInventory().countItems(STONE));
    }
}
