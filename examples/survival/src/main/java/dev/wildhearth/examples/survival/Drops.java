package dev.wildhearth.examples.survival;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import java.util.List;
import java.util.Optional;

/** Items that lie on the ground, until one player picks them up or they expire. */
final class Drops {
    static final int TYPE = 1;
    static final int LIFETIME_TICKS = 6000;

    private Drops() {}

    static void dropSlot(ActionTransaction transaction, int slotIndex) {
        dropItems(transaction, slotIndex, Integer.MAX_VALUE);
    }

    static void dropOneItem(ActionTransaction transaction, int slotIndex) {
        dropItems(transaction, slotIndex, 1);
    }

    /** The drop belongs to the player, whose quota therefore bounds how many there are. */
    private static void dropItems(ActionTransaction transaction, int slotIndex, int maxCount) {
        Inventory inventory = transaction.getActorInventory();
        ItemStack slot = Payloads.getStack(inventory, slotIndex);
        ItemStack stack = slot.withCount(Math.min(slot.count(), maxCount));
        inventory.setSlot(slotIndex, slot.withCount(slot.count() - stack.count()));
        Entity drop = transaction.spawnEntity(
                TYPE, EntityPosition.ofBlock(transaction.getActor().position()));
        fillDrop(drop, List.of(stack));
        transaction.setReply(Payloads.encodeLong(drop.getId()));
    }

    /** Returns an empty drop without an owner, or nothing if the chunk has too many entities. */
    static Optional<Entity> trySpawnDrop(Transaction transaction, BlockPosition position) {

        try {
            return Optional.of(transaction.spawnEntity(TYPE, EntityPosition.ofBlock(position), Entity.NO_OWNER));
        } catch (RejectionException _) {
            return Optional.empty();
        }
    }

    static void fillDrop(Entity drop, List<ItemStack> stacks) {
        Inventory container =
                drop.createContainer(new ContainerSpec(stacks.size(), Integer.MAX_VALUE, ContainerSpec.NO_OWNER));
        for (int slotIndex = 0; slotIndex < stacks.size(); slotIndex++) {
            container.setSlot(slotIndex, stacks.get(slotIndex));
        }
        drop.getData()
                .setValue("client/item", Payloads.encodeLong(stacks.getFirst().type()));
    }

    /** Takes the stacks that fit. Two players cannot both get one, because their edits run one after the other. */
    static void pickUp(ActionTransaction transaction, Entity drop, int unusedArgument) {
        Inventory container = drop.getContainer();
        boolean hasTakenItems = false;
        for (int slotIndex = container.getUsedSlotCount() - 1; slotIndex >= 0; slotIndex--) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty() && transaction.getActorInventory().tryAddItems(stack)) {
                container.setSlot(slotIndex, ItemStack.EMPTY);
                hasTakenItems = true;
            }
        }
        if (!hasTakenItems) {
            throw new RejectionException("the inventory is full");
        }
        if (container.getUsedSlotCount() == 0) {
            transaction.removeEntity(drop);
        }
    }

    static void expireDrop(Entity drop, Transaction transaction) {
        if (transaction.getCurrentTick() - drop.getSpawnTick() >= LIFETIME_TICKS) {
            transaction.removeEntity(drop).forEach(transaction::declareDestroyed);
        }
    }
}
