package dev.wildhearth.examples.survival;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;

/** Chests that roll when a player pushes them, and that anyone in reach may use meanwhile. They need no entity rule. */
final class Carts {
    static final int TYPE = 3;
    static final int STACK_LIMIT = 64;

    private static final ItemStack PRICE = ItemStack.of(NaturalBlocks.LOG, 5);
    private static final int PUSH_BLOCKS = 32;

    /** The offsets in x and z of the directions 0 to 3. */
    private static final int[][] DIRECTIONS = {{1, 0}, {0, 1}, {-1, 0}, {0, -1}};

    private Carts() {}

    static void buildCart(ActionTransaction transaction, int unusedArgument) {
        transaction.getActorInventory().removeItems(PRICE);
        transaction.declareDestroyed(PRICE);
        Entity cart = transaction.spawnEntity(
                TYPE, EntityPosition.ofBlock(transaction.getActor().position()));
        cart.createContainer(new ContainerSpec(27, STACK_LIMIT, ContainerSpec.NO_OWNER));
        transaction.setReply(Payloads.encodeLong(cart.getId()));
    }

    static void pushCart(ActionTransaction transaction, Entity cart, int direction) {
        int[] offsets = DIRECTIONS[Math.floorMod(direction, DIRECTIONS.length)];
        Walking.walk(transaction, cart, PUSH_BLOCKS * offsets[0], PUSH_BLOCKS * offsets[1], 6);
    }

    static void depositSlot(ActionTransaction transaction, Entity cart, int slotIndex) {
        moveSlot(transaction.getActorInventory(), slotIndex, transaction.openContainer(cart));
    }

    static void withdrawSlot(ActionTransaction transaction, Entity cart, int slotIndex) {
        moveSlot(transaction.openContainer(cart), slotIndex, transaction.getActorInventory());
    }

    /** The owner gets the contents and the price back, and the cart no longer counts toward their quota. */
    static void dismantleCart(ActionTransaction transaction, Entity cart, int unusedArgument) {
        if (cart.getOwnerId() != transaction.getActor().playerId()) {
            transaction.requirePermission(Actor.ADMIN_PERMISSION);
        }
        Inventory inventory = transaction.getActorInventory();
        transaction.removeEntity(cart).forEach(inventory::addItems);
        transaction.declareCreated(PRICE);
        inventory.addItems(PRICE);
    }

    private static void moveSlot(Inventory source, int slotIndex, Inventory target) {
        target.addItems(Payloads.getStack(source, slotIndex));
        source.setSlot(slotIndex, ItemStack.EMPTY);
    }
}
