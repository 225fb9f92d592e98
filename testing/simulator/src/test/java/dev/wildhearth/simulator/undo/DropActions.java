package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The drops, deaths, carts and mailboxes of a game like the survival and auction examples. */
record DropActions(ScriptedWorld world) {
    static final BlockPosition POSITION = ScriptedWorld.createPosition(12);
    static final String MAILBOX = "mailbox";

    private static final int DROP_TYPE = 1;
    private static final int CART_TYPE = 2;
    private static final ContainerSpec PUBLIC_SPEC = new ContainerSpec(8, 64, ContainerSpec.NO_OWNER);

    /** Returns the id of a cart that {@code playerId} has built empty. */
    long buildCart(long playerId, BlockPosition position) {
        return saveSpawn(playerId, transaction -> {
            Entity cart = transaction.spawnEntity(CART_TYPE, EntityPosition.ofBlock(position));
            cart.createContainer(PUBLIC_SPEC);
            return cart;
        });
    }

    long dropItems(long playerId, ItemStack... stacks) {
        return saveSpawn(playerId, transaction -> spawnDrop(transaction, playerId, stacks));
    }

    /** Another author's edit drops the items and writes the player's health, which a later edit overwrites. */
    long killPlayer(long playerId, ItemStack... stacks) {
        long dropId = saveSpawn(ADMIN_ID, transaction -> {
            transaction.getPlayerData(playerId).setValue("health", new byte[] {20});
            return spawnDrop(transaction, playerId, stacks);
        });
        world.saveEdit(
                ADMIN_ID, transaction -> transaction.getPlayerData(playerId).setValue("health", new byte[] {19}));
        return dropId;
    }

    /** Removes the drop once it is empty. */
    void pickUpItems(long playerId, long dropId, ItemStack... stacks) {
        world.saveEdit(playerId, transaction -> {
            Entity drop = transaction.getEntity(dropId, POSITION);
            List.of(stacks).forEach(stack -> drop.getContainer().moveItems(stack, transaction.getActorInventory()));
            if (drop.getContainer().getUsedSlotCount() == 0) {
                transaction.removeEntity(drop);
            }
        });
    }

    /** Another author's edit moves the items into the player's mailbox, and the player collects them. */
    void passThroughMailbox(long playerId, ItemStack stack) {
        world.saveEdit(
                ADMIN_ID,
                transaction -> transaction
                        .getInventory(playerId)
                        .moveItems(
                                stack,
                                transaction
                                        .createRecord(MAILBOX + playerId)
                                        .createContainer(MAILBOX, new ContainerSpec(4, 64, playerId))));
        world.saveEdit(
                playerId,
                transaction -> transaction
                        .removeRecord(MAILBOX + playerId)
                        .forEach(transaction.getActorInventory()::addItems));
    }

    List<Long> listDropIds() {
        return world.runQuery(transaction -> transaction.listEntitiesNear(EntityPosition.ofBlock(POSITION), 1).stream()
                .filter(entity -> entity.getType() == DROP_TYPE)
                .map(Entity::getId)
                .toList());
    }

    private long saveSpawn(long playerId, Function<Transaction, Entity> spawn) {
        var entityIds = new ArrayList<Long>();
        world.saveEdit(
                playerId, transaction -> entityIds.add(spawn.apply(transaction).getId()));
        return entityIds.getLast();
    }

    private static Entity spawnDrop(Transaction transaction, long playerId, ItemStack... stacks) {
        Entity drop = transaction.spawnEntity(DROP_TYPE, EntityPosition.ofBlock(POSITION));
        Inventory container = drop.createContainer(PUBLIC_SPEC);
        List.of(stacks).forEach(stack -> transaction.getInventory(playerId).moveItems(stack, container));
        drop.getData().setValue("item", new byte[] {1});
        return drop;
    }
}
