package dev.wildhearth.engine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetSlot;
import dev.wildhearth.world.Resource;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A rule's access to one container. It enforces the slot count and the stack limit. */
record ContainerAccess(WorkingSet workingSet, Resource resource, int containerKey) implements Inventory {
    @Override
    public ContainerSpec getSpec() {
        return getContainer().getSpec();
    }

    @Override
    public void setSpec(ContainerSpec spec) {
        if (!canHold(spec, getContainer().getSlots())) {
            throw new RejectionException("contents do not fit: spec=" + spec);
        }
        workingSet.applyMutation(resource, new SetContainer(containerKey, Optional.of(spec)));
    }

    @Override
    public int getStackLimit(int itemType) {
        return getStackLimit(getContainer(), itemType);
    }

    @Override
    public ItemStack getSlot(int slotIndex) {
        return getContainer().getSlot(slotIndex);
    }

    @Override
    public int getUsedSlotCount() {
        return getContainer().getUsedSlotCount();
    }

    @Override
    public void setSlot(int slotIndex, ItemStack stack) {
        // A stack from before its item's limit was lowered may shrink gradually.
        if (stack.count() > getStackLimit(stack.type())
                && (stack.type() != getSlot(slotIndex).type()
                        || stack.count() > getSlot(slotIndex).count())) {
            throw new RejectionException(
                    "stack is too large: count=" + stack.count() + " stackLimit=" + getStackLimit(stack.type()));
        }
        writeSlot(slotIndex, stack);
    }

    @Override
    public long countItems(ItemStack stack) {
        return countItems(getContainer(), stack, Long.MAX_VALUE);
    }

    @Override
    public boolean tryAddItems(ItemStack items) {
        Container container = getContainer();
        if (ErasureEdit.isTombstone(resource)) {
            return items.isEmpty();
        }
        if (computeMissingRoom(container, items) > 0 && !tryMergeStacks(container, items)) {
            return false;
        }
        int remainingCount = fillSlots(container, items, items, items.count());
        fillSlots(container, ItemStack.EMPTY, items, remainingCount);
        return true;
    }

    @Override
    public void removeItems(ItemStack items) {
        Container container = getContainer();
        if (countItems(container, items, items.count()) < items.count()) {
            // The reason omits the count that is present, because the container may be another player's.
            throw new RejectionException("too few items: type=" + items.type() + " count=" + items.count());
        }
        int slotIndex = -1;
        for (int remainingCount = items.count(); remainingCount > 0; ) {
            slotIndex = container.findSlot(items, slotIndex + 1);
            int presentCount = container.getSlot(slotIndex).count();
            int removedCount = Math.min(remainingCount, presentCount);
            writeSlot(slotIndex, items.withCount(presentCount - removedCount));
            remainingCount -= removedCount;
        }
    }

    static boolean canHold(ContainerSpec spec, List<ItemStack> slots) {
        return slots.size() <= spec.slotCount() && slots.stream().allMatch(stack -> stack.count() <= spec.stackLimit());
    }

    /** Removes the container, and returns its contents. */
    List<ItemStack> removeContainer() {
        var contents = new ArrayList<ItemStack>();
        List<ItemStack> slots = getContainer().getSlots();
        for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
            if (!slots.get(slotIndex).isEmpty()) {
                contents.add(slots.get(slotIndex));
                writeSlot(slotIndex, ItemStack.EMPTY);
            }
        }
        workingSet.applyMutation(resource, new SetContainer(containerKey, Optional.empty()));
        return contents;
    }

    /** Counts the item of {@code stack}, stopping once {@code sufficientCount} is reached. */
    private static long countItems(Container container, ItemStack stack, long sufficientCount) {
        long count = 0;
        int slotIndex = -1;
        while (count < sufficientCount && (slotIndex = container.findSlot(stack, slotIndex + 1)) >= 0) {
            count += container.getSlot(slotIndex).count();
        }
        return count;
    }

    private int getStackLimit(Container container, int itemType) {
        return workingSet
                .rules
                .getContent()
                .getStackLimit(itemType, container.getSpec().stackLimit());
    }

    /** Returns how many of {@code items} do not fit, which is at most 0 if all do. */
    private long computeMissingRoom(Container container, ItemStack items) {
        int stackLimit = getStackLimit(container, items.type());
        long missingRoom = subtractRoom(container, items, stackLimit, items.count());
        return subtractRoom(container, ItemStack.EMPTY, stackLimit, missingRoom);
    }

    /** Merges the partial stacks of other item types if that frees enough slots for {@code items}. */
    private boolean tryMergeStacks(Container container, ItemStack items) {
        var partialSlotsByType = new Int2ObjectLinkedOpenHashMap<IntArrayList>();
        for (int slotIndex = 0; slotIndex < container.getSpec().slotCount(); slotIndex++) {
            ItemStack stack = container.getSlot(slotIndex);
            boolean isOtherType = stack.type() != items.type() || items.uniqueId() != 0;
            if (!stack.isEmpty()
                    && stack.uniqueId() == 0
                    && stack.count() < getStackLimit(container, stack.type())
                    && isOtherType) {
                partialSlotsByType
                        .computeIfAbsent(stack.type(), _ -> new IntArrayList())
                        .add(slotIndex);
            }
        }
        long missingRoom = computeMissingRoom(container, items);
        for (IntArrayList slots : partialSlotsByType.values()) {
            int stackLimit =
                    getStackLimit(container, container.getSlot(slots.getInt(0)).type());
            long freedSlotCount = slots.size() - Math.ceilDiv(sumCounts(container, slots), stackLimit);
            missingRoom -= freedSlotCount * getStackLimit(container, items.type());
        }
        if (missingRoom > 0) {
            return false;
        }
        partialSlotsByType.values().stream()
                .filter(slots -> slots.size() > 1)
                .forEach(slots -> mergeStacks(container, slots));
        return true;
    }

    /** Moves the items of {@code slots}, which are of one type, to the first of those slots. */
    private void mergeStacks(Container container, IntArrayList slots) {
        ItemStack item = container.getSlot(slots.getInt(0));
        long remainingCount = sumCounts(container, slots);
        for (int slotIndex : slots) {
            int count = (int) Math.min(remainingCount, getStackLimit(container, item.type()));
            writeSlot(slotIndex, item.withCount(count));
            remainingCount -= count;
        }
    }

    private static long sumCounts(Container container, IntArrayList slots) {
        return slots.intStream()
                .mapToLong(slotIndex -> container.getSlot(slotIndex).count())
                .sum();
    }

    /** Subtracts the room in slots that match {@code slotItem} from {@code requiredRoom}, until none is required. */
    private static long subtractRoom(Container container, ItemStack slotItem, int stackLimit, long requiredRoom) {
        long missingRoom = requiredRoom;
        int slotIndex = -1;
        while (missingRoom > 0 && (slotIndex = container.findSlot(slotItem, slotIndex + 1)) >= 0) {
            missingRoom -= Math.max(0, stackLimit - container.getSlot(slotIndex).count());
        }
        return missingRoom;
    }

    /** Adds up to {@code count} of {@code item} to slots that match {@code slotItem}, and returns the remainder. */
    private int fillSlots(Container container, ItemStack slotItem, ItemStack item, int count) {
        int remainingCount = count;
        int slotIndex = -1;
        while (remainingCount > 0 && (slotIndex = container.findSlot(slotItem, slotIndex + 1)) >= 0) {
            int presentCount = container.getSlot(slotIndex).count();
            int addedCount = Math.min(remainingCount, getStackLimit(container, item.type()) - presentCount);
            if (addedCount > 0) {
                writeSlot(slotIndex, item.withCount(presentCount + addedCount));
                remainingCount -= addedCount;
            }
        }
        return remainingCount;
    }

    private void writeSlot(int slotIndex, ItemStack stack) {
        workingSet.applyMutation(resource, new SetSlot(containerKey, slotIndex, stack));
    }

    private Container getContainer() {
        workingSet.countAccess();
        return requireNonNull(resource.getContainer(containerKey), "container was removed");
    }
}
