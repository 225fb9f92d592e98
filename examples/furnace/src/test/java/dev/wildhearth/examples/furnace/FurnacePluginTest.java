package dev.wildhearth.examples.furnace;

import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FurnacePluginTest {
    private static final Actor PLAYER = new Actor(1, toBlock(32), List.of());

    private final TestWorld world = new TestWorld(new WildhearthPlugin(), new FurnacePlugin());

    @BeforeEach
    void placeFurnaceAndLamp() {
        assertThat(placeBlock(PLAYER, 31, FurnacePlugin.FURNACE)).isEqualTo(SAVED);
        assertThat(placeBlock(PLAYER, 32, FurnacePlugin.LAMP)).isEqualTo(SAVED);
        world.advanceTicks(1);
    }

    @Test
    void showsProgressLightsLampAndBecomesIdle() {
        depositInputs(2);

        world.advanceTicks(21);
        assertThat(world.getBlockData(toBlock(31), Furnace.PROGRESS_KEY)).containsExactly(50);
        assertThat(world.getBlock(toBlock(32))).isEqualTo(FurnacePlugin.LIT_LAMP);

        assertThat(world.advanceTicks(62)).containsOnly(SAVED);
        assertThat(countFurnaceItems(FurnacePlugin.STEEL_INGOT)).isEqualTo(2);
        assertThat(world.getBlock(toBlock(32))).isEqualTo(FurnacePlugin.LAMP);
        assertThat(world.hasPendingBlockUpdates()).isFalse();
    }

    /** Like an import, an update runs no interceptor. */
    @Test
    void completesAnImportedFurnaceAtItsFirstUpdate() {
        runAction(PLAYER, Actions.breakBlock(toPosition(31)));
        world.update(transaction -> transaction.setBlock(toBlock(31), FurnacePlugin.FURNACE));

        assertThat(world.advanceTicks(1)).containsOnly(SAVED);
        depositInputs(1);
        world.advanceTicks(50);

        assertThat(countFurnaceItems(FurnacePlugin.STEEL_INGOT)).isEqualTo(1);
    }

    @Test
    void keepsSpeedWhileContentsChangeInEachTick() {
        for (int tick = 0; tick < 40; tick++) {
            depositInputs(1);
            world.advanceTicks(1);
        }

        assertThat(countFurnaceItems(FurnacePlugin.STEEL_INGOT)).isZero();
        world.advanceTicks(1);
        assertThat(countFurnaceItems(FurnacePlugin.STEEL_INGOT)).isEqualTo(1);
    }

    @Test
    void stopsWhenOutputReachesStackLimit() {
        depositInputs(40);

        world.advanceTicks(40 * 40);

        assertThat(countFurnaceItems(FurnacePlugin.STEEL_INGOT)).isEqualTo(32);
        assertThat(countFurnaceItems(NaturalBlocks.IRON_ORE)).isEqualTo(8);
        assertThat(world.hasPendingBlockUpdates()).isFalse();
    }

    @Test
    void returnsInputsAndDropsWhenBroken() {
        depositInputs(1);
        world.advanceTicks(10);

        runAction(PLAYER, Actions.breakBlock(toPosition(32)));
        runAction(PLAYER, Actions.breakBlock(toPosition(31)));

        assertThat(List.of(FurnacePlugin.LAMP, FurnacePlugin.FURNACE, NaturalBlocks.IRON_ORE))
                .allMatch(itemType -> world.countPlayerItems(PLAYER.playerId(), itemType) == 1);
        assertThat(world.getBlockData(toBlock(31), Furnace.PROGRESS_KEY)).isEmpty();
    }

    private void depositInputs(int count) {
        for (int itemType : List.of(NaturalBlocks.IRON_ORE, NaturalBlocks.COAL_ORE)) {
            world.giveItems(PLAYER.playerId(), ItemStack.of(itemType, count));
            Action deposit = Actions.exchangeItems(toPosition(31), Actions.createItems(itemType, count), null);
            assertThat(runAction(PLAYER, deposit)).isEqualTo(SAVED);
        }
    }

    private long countFurnaceItems(int itemType) {
        return world.countContainerItems(toBlock(31), itemType);
    }

    private Outcome runAction(Actor actor, Action action) {
        return world.runAction(actor, action.actionId(), action.payload().toByteArray());
    }

    private Outcome placeBlock(Actor actor, int x, int blockType) {
        world.giveItems(actor.playerId(), ItemStack.of(blockType, 1));
        return runAction(actor, Actions.placeBlock(toPosition(x), blockType));
    }

    /** Blocks with x up to 31 are in one chunk, and those from 32 in the next. */
    private static BlockPosition toBlock(int x) {
        return new BlockPosition(x, 220, 40);
    }

    private static Position toPosition(int x) {
        return Actions.createPosition(x, 220, 40);
    }
}
