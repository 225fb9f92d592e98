package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.undo.DropActions.POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos of items that passed through an entity. */
class UndoCarriersTest {
    private static final ItemStack GOLD_STACK = ItemStack.of(GOLD, 20);

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld();

    private final DropActions drops = new DropActions(world);
    private final BlockPosition chest = world.createChest(4, GOLD, 20);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsAStolenDropToThePlayerWhoDroppedIt(boolean hasGivenItemsBack) {
        world.grantItems(OWNER_ID, GOLD, 20);
        long dropId = drops.dropItems(OWNER_ID, GOLD_STACK);
        world.startSelection();
        drops.pickUpItems(THIEF_ID, dropId, GOLD_STACK);
        if (hasGivenItemsBack) {
            world.giveGold(THIEF_ID, OWNER_ID, 20);
        }

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(OWNER_ID, GOLD)).isEqualTo(20);
        assertThat(drops.listDropIds()).isEmpty();
    }

    @Test
    void returnsStolenItemsThatAnAccompliceDroppedForTheThief() {
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.giveGold(THIEF_ID, HOLDER_ID, 20);
        drops.pickUpItems(THIEF_ID, drops.dropItems(HOLDER_ID, GOLD_STACK), GOLD_STACK);

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsStolenItemsIntoDeathLootAndToItsFinder(boolean isPickedUp) {
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        ItemStack loot = ItemStack.of(GOLD, 10);
        long dropId = drops.killPlayer(THIEF_ID, loot);
        if (isPickedUp) {
            drops.pickUpItems(HOLDER_ID, dropId, loot);
        }

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(20);
    }

    @Test
    void laterCommandForTheDropperMovesNothingAgain() {
        world.grantItems(OWNER_ID, GOLD, 20);
        world.grantItems(THIEF_ID, GOLD, 20);
        drops.pickUpItems(THIEF_ID, drops.dropItems(OWNER_ID, GOLD_STACK), GOLD_STACK);
        world.revertThief();

        UndoReport report = world.operator.revertEdits(world.selectPlayer(OWNER_ID));

        assertThat(report.conflicts()).isEmpty();
        assertThat(List.of(world.countItems(OWNER_ID, GOLD), world.countItems(THIEF_ID, GOLD)))
                .containsExactly(20L, 20L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoGiftBackForAPlayerWhoPickedUpTheirOwnDrop(boolean isDropSelected) {
        world.grantItems(THIEF_ID, GOLD, 20);
        long dropId = drops.dropItems(THIEF_ID, GOLD_STACK);
        if (!isDropSelected) {
            world.startSelection();
        }
        drops.pickUpItems(THIEF_ID, dropId, GOLD_STACK);
        world.giveGold(THIEF_ID, HOLDER_ID, 20);

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(20);
    }

    @Test
    void takesNoRefundOfAnOwnLoadedCartBackFromAHolder() {
        world.grantItems(THIEF_ID, GOLD, 5);
        world.grantItems(THIEF_ID, STONE, 8);
        world.saveEdit(THIEF_ID, transaction -> {
            ScriptedWorld.destroyItems(transaction, transaction.getActorInventory(), GOLD, 5);
            spawnCart(transaction);
        });
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(ItemStack.of(STONE, 8), findCart(transaction).getContainer()));
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.removeEntity(findCart(transaction)).forEach(transaction.getActorInventory()::addItems);
            ScriptedWorld.createItems(transaction, transaction.getActorInventory(), GOLD, 5);
        });
        world.giveGold(THIEF_ID, HOLDER_ID, 5);

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(5);
    }

    @Test
    void followsTheLootOfAnEntityThatTheThiefHadFed() {
        long animalId = drops.buildCart(OWNER_ID, POSITION);
        world.grantItems(THIEF_ID, STONE, 1);
        world.saveEdit(THIEF_ID, transaction -> {
            ScriptedWorld.destroyItems(transaction, transaction.getActorInventory(), STONE, 1);
            transaction.getEntity(animalId, POSITION).getData().setValue("food", new byte[] {1});
        });
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.removeEntity(animalId, POSITION);
            ScriptedWorld.createItems(transaction, transaction.getActorInventory(), GOLD, 5);
        });
        world.giveGold(THIEF_ID, HOLDER_ID, 5);

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isZero();
    }

    /** No player dropped these items, so only the entity can take them back. */
    @Test
    void restoredEntityHasTheAgeOfItsRemoval() {
        long lootId = world.runQuery(transaction -> {
            Entity loot = spawnCart(transaction);
            ScriptedWorld.createItems(transaction, loot.getContainer(), GOLD, 20);
            return loot.getId();
        });
        world.cluster.runMillis(5000);
        drops.pickUpItems(THIEF_ID, lootId, GOLD_STACK);
        world.cluster.runMillis(30_000);

        world.revertThief();

        assertThat(world.<Long>runQuery(transaction ->
                        transaction.getCurrentTick() - findCart(transaction).getSpawnTick()))
                .isBetween(95L, 140L);
    }

    @Test
    void previewEqualsAnUndoThatRemovesTheCartOfAPartlyRevertedTheft() {
        drops.buildCart(THIEF_ID, POSITION);
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getContainer(chest)
                        .moveItems(GOLD_STACK, findCart(transaction).getContainer()));
        world.saveEdit(
                HOLDER_ID,
                transaction ->
                        findCart(transaction).getContainer().moveItems(GOLD_STACK, transaction.getActorInventory()));
        world.consumeItems(HOLDER_ID, GOLD, 10);

        UndoReport preview = world.operator.previewEdits(world.selectPlayer(THIEF_ID));

        assertThat(world.revertThief())
                .usingRecursiveComparison()
                .ignoringFields("isPreview")
                .isEqualTo(preview);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
    }

    private static Entity spawnCart(Transaction transaction) {
        Entity cart = transaction.spawnEntity(2, EntityPosition.ofBlock(POSITION));
        cart.createContainer(new ContainerSpec(4, 64, ContainerSpec.NO_OWNER));
        return cart;
    }

    private static Entity findCart(Transaction transaction) {
        return transaction.listEntitiesNear(EntityPosition.ofBlock(POSITION), 1).getFirst();
    }
}
