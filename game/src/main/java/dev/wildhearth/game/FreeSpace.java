package dev.wildhearth.game;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.world.ItemStack;
import java.util.HashMap;
import java.util.Map;

/** Tells which single items fit into a container, as it was when this object was created, without changing it. */
final class FreeSpace {
    /** Each key has count 1. */
    private final Map<ItemStack, Long> countsByItem = new HashMap<>();

    private final int stackLimit;

    /** The slots that are free once partial stacks are merged. */
    private long freeSlotCount;

    FreeSpace(Inventory container) {
        stackLimit = container.getSpec().stackLimit();
        int usedSlotCount = container.getUsedSlotCount();
        for (int slotIndex = 0; slotIndex < usedSlotCount; slotIndex++) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty()) {
                countsByItem.merge(stack.withCount(1), (long) stack.count(), Long::sum);
            }
        }
        freeSlotCount = container.getSpec().slotCount();
        countsByItem.values().forEach(count -> freeSlotCount -= Math.ceilDiv(count, stackLimit));
    }

    /** Returns whether {@code item} fits once {@code removedItem}, which may be empty, has left. Both have count 1. */
    boolean canAdd(ItemStack item, ItemStack removedItem) {
        return freeSlotCount > 0
                || countsByItem.getOrDefault(item, 0L) % stackLimit != 0
                || item.equals(removedItem)
                || (!removedItem.isEmpty() && (countsByItem.getOrDefault(removedItem, 0L) - 1) % stackLimit == 0);
    }
}
