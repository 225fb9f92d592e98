package dev.wildhearth.examples.water;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WaterPluginTest {
    private static final Actor PLAYER = new Actor(1, toBlock(32), List.of());

    private final TestWorld world = new TestWorld(new WildhearthPlugin(), new WaterPlugin());

    @BeforeEach
    void placeSpringOnFloor() {
        world.update(
                transaction -> listLayer(219).forEach(position -> transaction.setBlock(position, NaturalBlocks.STONE)));
        assertThat(placeBlock(PLAYER, 29, WaterPlugin.SPRING)).isEqualTo(SAVED);
    }

    @Test
    void advancesOneBlockPerTickAcrossChunkBorder() {
        for (int distance = 1; distance <= 7; distance++) {
            assertThat(world.getBlock(toBlock(29 + distance))).isEqualTo(NaturalBlocks.AIR);
            world.advanceTicks(1);
            assertThat(world.getBlock(toBlock(29 + distance))).isEqualTo(WaterPlugin.SPRING - distance);
        }

        world.advanceTicks(1);
        assertThat(countWaterBlocks()).isEqualTo(113);
        assertThat(world.hasPendingBlockUpdates()).isFalse();
    }

    @Test
    void drainsWithoutSpring() {
        world.advanceTicks(8);

        assertThat(runAction(PLAYER, Actions.breakBlock(toPosition(29)))).isEqualTo(SAVED);
        world.advanceTicks(10);

        assertThat(countWaterBlocks()).isZero();
        assertThat(world.hasPendingBlockUpdates()).isFalse();
    }

    @Test
    void fallsThroughBrokenFloor() {
        world.advanceTicks(8);

        runAction(PLAYER, Actions.breakBlock(Actions.createPosition(32, 219, 40)));
        world.advanceTicks(3);

        assertThat(world.getBlock(new BlockPosition(32, 217, 40))).isEqualTo(WaterPlugin.SPRING - 1);
        assertThat(world.getBlock(new BlockPosition(32, 216, 40))).isEqualTo(NaturalBlocks.AIR);
    }

    private long countWaterBlocks() {
        return listLayer(220).stream()
                .filter(position -> world.getBlock(position) != NaturalBlocks.AIR)
                .count();
    }

    private static List<BlockPosition> listLayer(int y) {
        return IntStream.range(0, 400)
                .mapToObj(index -> new BlockPosition(20 + index % 20, y, 30 + index / 20))
                .toList();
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
