package dev.wildhearth.game;

import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.LOG;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.Preconditions.ExpectedBlock;
import dev.wildhearth.world.Preconditions.ExpectedItems;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ExpectedBlocksTest extends RuleFixture {
    @Test
    void comparesItemTotalsInAnyDivision() {
        placeChest(30, Materials.SHARED_CHEST, 100);

        assertThat(breakExpecting(30, expectLogs(30, Materials.SHARED_CHEST, 99))
                        .reason())
                .startsWith("contents have changed");
        assertThat(breakExpecting(30, expectLogs(30, Materials.SHARED_CHEST)).reason())
                .startsWith("contents have changed");
        assertThat(breakExpecting(30, expectLogs(30, Materials.SHARED_CHEST, 1, 99)))
                .isEqualTo(Outcome.SAVED);
    }

    @Test
    void guessRevealsNothingAboutPrivateChest() {
        placeChest(30, Materials.CHEST, 5);
        placeBlock(FIRST_PLAYER, 31, STONE);

        assertThat(breakExpecting(31, expectLogs(30, Materials.CHEST, 5)))
                .isEqualTo(breakExpecting(31, expectLogs(30, Materials.CHEST, 6)))
                .isNotEqualTo(Outcome.SAVED);
    }

    @Test
    void blockMustBeInReachOrInDeclaredChunk() {
        placeBlock(FIRST_PLAYER, 31, STONE);

        assertThat(breakExpecting(31, expectAir(47)).reason()).startsWith("out of reach");
        assertThat(breakExpecting(31, expectAir(-1)).reason()).startsWith("position out of range");
        assertThat(breakExpecting(31, expectAir(16), expectAir(33))).isEqualTo(Outcome.SAVED);
    }

    private Outcome breakExpecting(int x, ExpectedBlock... blocks) {
        return runAction(
                SECOND_PLAYER, ActionId.BREAK_BLOCK, BreakBlock.newBuilder().setPosition(toPosition(x)), blocks);
    }

    private static ExpectedBlock expectAir(int x) {
        return new ExpectedBlock(x, toBlock(0).y(), toBlock(0).z(), AIR, Optional.empty());
    }

    private static ExpectedBlock expectLogs(int x, int chestType, Integer... counts) {
        List<ExpectedItems> contents = List.of(counts).stream()
                .map(count -> new ExpectedItems(LOG, count, 0))
                .toList();
        return new ExpectedBlock(x, toBlock(0).y(), toBlock(0).z(), chestType, Optional.of(contents));
    }
}
