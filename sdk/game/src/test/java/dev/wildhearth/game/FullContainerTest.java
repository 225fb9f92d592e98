package dev.wildhearth.game;

import static dev.wildhearth.world.NaturalBlocks.LOG;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Recipe;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.CraftItems;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change whose result fits is made, even if a part of it alone would not fit. */
class FullContainerTest extends RuleFixture {
    private static final int SAND = NaturalBlocks.SAND;

    @Test
    void movesAnotherStackIfOneDoesNotFitTheTarget() {
        createContainer(28, 3, 64, List.of(ItemStack.of(STONE, 64), ItemStack.of(SAND, 64), ItemStack.of(LOG, 64)));
        createContainer(34, 1, 64, List.of(ItemStack.of(LOG, 1)));
        linkConveyor(28, 34);

        world.advanceTicks(20 * 8);

        assertThat(world.countContainerItems(toBlock(34), LOG)).isEqualTo(21);
    }

    @Test
    void rotatesRingOfFullContainers() {
        createContainer(28, 1, 1, List.of(ItemStack.of(STONE, 1)));
        createContainer(30, 1, 1, List.of(ItemStack.of(SAND, 1)));
        createContainer(34, 1, 1, List.of(ItemStack.of(LOG, 1)));
        placeBlock(FIRST_PLAYER, 32, Materials.CONVEYOR);
        assertThat(linkMachine(FIRST_PLAYER, 32, true, 28, 30, 34)).isEqualTo(SAVED);

        world.advanceTicks(8);

        assertThat(Stream.of(28, 30, 34)
                        .map(x -> world.query(transaction ->
                                transaction.getContainer(toBlock(x)).getSlot(0).type())))
                .containsExactly(LOG, STONE, SAND);
    }

    @Test
    void craftsIntoSlotThatOnlyTheLastInputFrees() {
        fillInventory(ItemStack.of(LOG, 2));

        assertThat(craftItems("planks", 2)).isEqualTo(SAVED);
        assertThat(world.countPlayerItems(1, Materials.PLANKS)).isEqualTo(8);
    }

    @Test
    void craftsFromOutputOfEarlierRepetition() {
        world = new TestWorld(
                new WildhearthPlugin(),
                registry -> registry.addRecipe(
                        new Recipe("split", List.of(ItemStack.of(LOG, 2)), ItemStack.of(LOG, 3), false)));
        fillInventory(ItemStack.of(LOG, 2));

        assertThat(craftItems("split", 5)).isEqualTo(SAVED);
        assertThat(world.countPlayerItems(1, LOG)).isEqualTo(7);
    }

    @Test
    void mergesPartialStacksToMakeRoom() {
        createContainer(30, 2, 64, List.of(ItemStack.of(LOG, 64)));
        fillInventory(ItemStack.of(STONE, 64), ItemStack.of(STONE, 10));
        ExchangeItems.Builder exchange =
                ExchangeItems.newBuilder().setContainer(toPosition(30)).setWithdrawal(toItems(LOG, 1));

        assertThat(runAction(FIRST_PLAYER, ActionId.EXCHANGE_ITEMS, exchange.setDeposit(toItems(STONE, 9)))
                        .reason())
                .startsWith("no room");
        assertThat(runAction(FIRST_PLAYER, ActionId.EXCHANGE_ITEMS, exchange.setDeposit(toItems(STONE, 10))))
                .isEqualTo(SAVED);
        assertThat(world.countPlayerItems(1, STONE)).isEqualTo(64);
    }

    @Test
    void salvagesStacksBehindOneThatDoesNotFit() {
        createContainer(30, 2, 64, List.of(ItemStack.of(STONE, 5), ItemStack.of(LOG, 5)));
        placeBlock(SECOND_PLAYER, 31, Materials.EXPLOSIVE);
        fillInventory(ItemStack.of(LOG, 1));

        runAction(
                FIRST_PLAYER,
                ActionId.IGNITE_EXPLOSIVE,
                IgniteExplosive.newBuilder().setPosition(toPosition(31)));

        assertThat(world.countPlayerItems(1, LOG)).isEqualTo(6);
        assertThat(world.countContainerItems(toBlock(30), STONE)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void movesItemAcrossOneLinkOfRingPerStep(int containerCount) {
        int[] containerXs = Arrays.copyOf(new int[] {28, 30, 34}, containerCount);
        for (int x : containerXs) {
            createContainer(x, 1, 64, x == 28 ? List.of(ItemStack.of(STONE, 1)) : List.of());
        }
        placeBlock(FIRST_PLAYER, 32, Materials.CONVEYOR);
        assertThat(linkMachine(FIRST_PLAYER, 32, true, containerXs)).isEqualTo(SAVED);

        for (int stepCount = 1; stepCount <= 6; stepCount++) {
            world.advanceTicks(8);

            assertThat(world.countContainerItems(toBlock(containerXs[stepCount % containerCount]), STONE))
                    .as("stepCount=%d", stepCount)
                    .isEqualTo(1);
        }
    }

    @Test
    void movesItemAcrossOneLinkIfContainerIsListedTwice() {
        createContainer(28, 1, 64, List.of());
        createContainer(30, 1, 64, List.of());
        createContainer(34, 1, 64, List.of(ItemStack.of(STONE, 1)));
        placeBlock(FIRST_PLAYER, 32, Materials.CONVEYOR);
        assertThat(linkMachine(FIRST_PLAYER, 32, false, 28, 30, 34, 28)).isEqualTo(SAVED);

        world.advanceTicks(8);

        assertThat(world.countContainerItems(toBlock(28), STONE)).isEqualTo(1);
    }

    private Outcome craftItems(String recipe, int count) {
        return runAction(
                FIRST_PLAYER,
                ActionId.CRAFT_ITEMS,
                CraftItems.newBuilder().setRecipe(recipe).setCount(count));
    }
}
