package dev.wildhearth.game;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.world.ItemStack;
import java.util.HashMap;
import java.util.Map;

/** Tells which single items fit into a container, as it was when this object was created, without changing it. */
final class FreeSpace {
    /** Each key has count 1. */
    private final Map<ItemStack, Long> countsByItem = new HashMap<>();

    private final Inventory container;

    /** The slots that are free once partial stacks are merged. */
    private long freeSlotCount;

    FreeSpace(Inventory container) {
        this.container = container;
        int usedSlotCount = container.getUsedSlotCount();
        for (int slotIndex = 0; slotIndex < usedSlotCount; slotIndex++) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty()) {
                countsByItem.merge(stack.withCount(1), (long) stack.count(), Long::sum);
            }
        }
        freeSlotCount = container.getSpec().slotCount();
        countsByItem.forEach(
                (item, count) -> freeSlotCount -= Math.ceilDiv(count, container.getStackLimit(item.type())));
    }

    /** Returns whether {@code item} fits once {@code removedItem}, which may be empty, has left. Both have count 1. */
    boolean canAdd(ItemStack item, ItemStack removedItem) {
        return freeSlotCount > 0
                || countsByItem.getOrDefault(item, 0L) % container.getStackLimit(item.type()) != 0
                || item.equals(removedItem)
                || (!removedItem.isEmpty()
                        && (countsByItem.getOrDefault(removedItem, 0L) - 1)
                                        % container.getStackLimit(removedItem.type())
                                == 0);
    }
}
