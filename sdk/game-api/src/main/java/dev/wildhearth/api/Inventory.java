package dev.wildhearth.api;

import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;

/** The slots of a player or container, within one transaction. An empty stack is accepted and has no effect. */
public interface Inventory {
    ContainerSpec getSpec();

    /** Changes the capacity or owner, or rejects the edit if the contents would not fit. */
    void setSpec(ContainerSpec spec);

    /** Returns the most items of {@code itemType} in one slot: the lower of the container's and the item's limit. */
    int getStackLimit(int itemType);

    ItemStack getSlot(int slotIndex);

    /** Returns the number of slots up to the last one that is not empty. */
    int getUsedSlotCount();

    /** Replaces a slot, or rejects the edit if {@code stack} exceeds the stack limit. */
    void setSlot(int slotIndex, ItemStack stack);

    /** Returns how many of the item in {@code stack} are present, ignoring its count. */
    long countItems(ItemStack stack);

    /** Adds all of {@code items} and returns true, or adds none if they do not fit even with partial stacks merged. */
    boolean tryAddItems(ItemStack items);

    /** Adds {@code items}, or rejects the edit if they do not fit. */
    default void addItems(ItemStack items) {
        if (!tryAddItems(items)) {
            throw new RejectionException("no room: type=" + items.type() + " count=" + items.count());
        }
    }

    /** Removes {@code items}, or rejects the edit if too few are present. */
    void removeItems(ItemStack items);

    default void moveItems(ItemStack items, Inventory target) {
        removeItems(items);
        target.addItems(items);
    }
}
