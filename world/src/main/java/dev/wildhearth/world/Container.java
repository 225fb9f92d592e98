package dev.wildhearth.world;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slots of a chest, machine or inventory. It changes only through {@link Resource#apply(Mutation)}. */
public final class Container {
    private ContainerSpec spec;
    /** Item type in the high half and count in the low half; 0 is an empty slot. */
    private long[] slots;
    /** Allocated with the first unique item. */
    private long @Nullable [] uniqueIds;

    Container(ContainerSpec spec) {
        this.spec = spec;
        slots = new long[spec.slotCount()];
    }

    public ContainerSpec getSpec() {
        return spec;
    }

    public ItemStack getSlot(int slotIndex) {
        long slot = slots[slotIndex];
        return slot == 0 ? ItemStack.EMPTY : new ItemStack((int) (slot >>> 32), (int) slot, getUniqueId(slotIndex));
    }

    /** Returns the first slot from {@code startIndex} with the item of {@code stack}, which may be empty, or -1. */
    public int findSlot(ItemStack stack, int startIndex) {
        for (int slotIndex = startIndex; slotIndex < slots.length; slotIndex++) {
            if (slots[slotIndex] >>> 32 == stack.type() && getUniqueId(slotIndex) == stack.uniqueId()) {
                return slotIndex;
            }
        }
        return -1;
    }

    /** Returns the number of slots up to the last one that is not empty. */
    public int getUsedSlotCount() {
        int slotCount = slots.length;
        while (slotCount > 0 && slots[slotCount - 1] == 0) {
            slotCount--;
        }
        return slotCount;
    }

    /** Returns the first {@link #getUsedSlotCount} slots. */
    public List<ItemStack> getSlots() {
        var stacks = new ItemStack[getUsedSlotCount()];
        Arrays.setAll(stacks, this::getSlot);
        return Arrays.asList(stacks);
    }

    int prefetchSlots() {
        return slots.length + spec.slotCount();
    }

    void setSpec(ContainerSpec newSpec) {
        spec = newSpec;
        slots = Arrays.copyOf(slots, newSpec.slotCount());
        uniqueIds = uniqueIds == null ? null : Arrays.copyOf(uniqueIds, slots.length);
    }

    void setSlot(int slotIndex, ItemStack stack) {
        slots[slotIndex] = ((long) stack.type() << 32) | stack.count();
        if (uniqueIds == null && stack.uniqueId() != 0) {
            uniqueIds = new long[slots.length];
        }
        if (uniqueIds != null) {
            uniqueIds[slotIndex] = stack.uniqueId();
        }
    }

    private long getUniqueId(int slotIndex) {
        return uniqueIds == null ? 0 : uniqueIds[slotIndex];
    }
}
