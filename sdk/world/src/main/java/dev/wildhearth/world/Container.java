package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.DecodingException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slots of a chest, machine or inventory. It changes only through {@link Resource#apply(Mutation)}. */
public final class Container {
    /** Further slots are allocated when used, because a stored container of any size can be a few bytes. */
    private static final int MAX_INITIAL_SLOT_COUNT = 40;

    private ContainerSpec spec;
    /** Item type in the high half and count in the low half; 0 is an empty slot, as are those past the end. */
    private long[] slots;
    /** Allocated with the first unique item. */
    private long @Nullable [] uniqueIds;

    Container(ContainerSpec spec) {
        this.spec = spec;
        slots = new long[Math.min(spec.slotCount(), MAX_INITIAL_SLOT_COUNT)];
    }

    public ContainerSpec getSpec() {
        return spec;
    }

    public ItemStack getSlot(int slotIndex) {
        long slot = checkSlotIndex(slotIndex) < slots.length ? slots[slotIndex] : 0;
        return slot == 0 ? ItemStack.EMPTY : new ItemStack((int) (slot >>> 32), (int) slot, getUniqueId(slotIndex));
    }

    /** Returns the first slot from {@code startIndex} with the item of {@code stack}, which may be empty, or -1. */
    public int findSlot(ItemStack stack, int startIndex) {
        for (int slotIndex = startIndex; slotIndex < slots.length; slotIndex++) {
            if (slots[slotIndex] >>> 32 == stack.type() && getUniqueId(slotIndex) == stack.uniqueId()) {
                return slotIndex;
            }
        }
        int unallocatedIndex = Math.max(startIndex, slots.length);
        return stack.type() == 0 && stack.uniqueId() == 0 && unallocatedIndex < spec.slotCount()
                ? unallocatedIndex
                : -1;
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

    /** Writes {@link #getSlots} as a derived codec would. */
    void writeSlots(ByteWriter writer) {
        int slotCount = getUsedSlotCount();
        writer.writeInt(slotCount);
        for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
            long slot = slots[slotIndex];
            writer.writeInt((int) (slot >>> 32));
            writer.writeInt((int) slot);
            writer.writeLong(slot == 0 ? 0 : getUniqueId(slotIndex));
        }
    }

    void readSlots(ByteReader reader) {
        int slotCount = reader.readLength();
        if (slotCount > spec.slotCount()) {
            throw new DecodingException("too many slots: slotCount=%d spec=%s".formatted(slotCount, spec));
        }
        for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
            setSlot(slotIndex, MutationCodec.readStack(reader));
        }
    }

    int prefetchSlots() {
        return slots.length + spec.slotCount();
    }

    void setSpec(ContainerSpec newSpec) {
        spec = newSpec;
        resizeArrays(Math.min(newSpec.slotCount(), Math.max(slots.length, MAX_INITIAL_SLOT_COUNT)));
    }

    void setSlot(int slotIndex, ItemStack stack) {
        if (checkSlotIndex(slotIndex) >= slots.length) {
            resizeArrays(Math.min(spec.slotCount(), Math.max(slotIndex + 1, 2 * slots.length)));
        }
        slots[slotIndex] = ((long) stack.type() << 32) | stack.count();
        if (uniqueIds == null && stack.uniqueId() != 0) {
            uniqueIds = new long[slots.length];
        }
        if (uniqueIds != null) {
            uniqueIds[slotIndex] = stack.uniqueId();
        }
    }

    private void resizeArrays(int length) {
        slots = Arrays.copyOf(slots, length);
        uniqueIds = uniqueIds == null ? null : Arrays.copyOf(uniqueIds, length);
    }

    /** Rules see the type of this exception, so it does not depend on whether the slot is allocated. */
    private int checkSlotIndex(int slotIndex) {
        if (slotIndex < 0 || slotIndex >= spec.slotCount()) {
            throw new ArrayIndexOutOfBoundsException(
                    "slotIndex=%d slotCount=%d".formatted(slotIndex, spec.slotCount()));
        }
        return slotIndex;
    }

    private long getUniqueId(int slotIndex) {
        return uniqueIds == null ? 0 : uniqueIds[slotIndex];
    }
}
