package dev.wildhearth.client;

import dev.wildhearth.protocol.Items;
import dev.wildhearth.world.GameContent;
import java.util.ArrayList;
import java.util.List;

/** A copy of an inventory or container. It selects the same slots as the server, so that no stack jumps. */
record PredictedSlots(List<Items> slots, int stackLimit, GameContent content) {
    PredictedSlots {
        slots = new ArrayList<>(slots);
    }

    PredictedSlots copy() {
        return new PredictedSlots(slots, stackLimit, content);
    }

    /** Removes as many of {@code items} as are present, and returns the missing count. */
    int removeItems(Items items) {
        int remainingCount = items.getCount();
        for (int index = 0; index < slots.size() && remainingCount > 0; index++) {
            if (holdsItem(index, items)) {
                int removedCount = Math.min(remainingCount, slots.get(index).getCount());
                changeCount(index, items, -removedCount);
                remainingCount -= removedCount;
            }
        }
        return remainingCount;
    }

    /** Adds as many of {@code items} as fit, first to the stacks of that item and then to empty slots. */
    void addItems(Items items) {
        fillSlots(items, fillSlots(items, items.getCount(), false), true);
    }

    private int fillSlots(Items item, int count, boolean usesEmptySlots) {
        int remainingCount = count;
        for (int index = 0; index < slots.size() && remainingCount > 0; index++) {
            int presentCount = slots.get(index).getCount();
            if (usesEmptySlots ? presentCount == 0 : holdsItem(index, item)) {
                int addedCount =
                        Math.clamp(content.getStackLimit(item.getType(), stackLimit) - presentCount, 0, remainingCount);
                changeCount(index, item, addedCount);
                remainingCount -= addedCount;
            }
        }
        return remainingCount;
    }

    private boolean holdsItem(int index, Items item) {
        return slots.get(index).getType() == item.getType() && slots.get(index).getUniqueId() == item.getUniqueId();
    }

    private void changeCount(int index, Items item, int difference) {
        int count = slots.get(index).getCount() + difference;
        slots.set(
                index,
                count == 0
                        ? Items.getDefaultInstance()
                        : item.toBuilder().setCount(count).build());
    }
}
