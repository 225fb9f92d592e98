package dev.wildhearth.game;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.world.ItemStack;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The moves of one step of a conveyor. Link {@code i} leads from container {@code i} to the next. */
final class ConveyorStep {
    private static final int NO_SLOT = -1;

    private final List<@Nullable Inventory> containers;
    private final boolean isRing;
    private final long tick;

    /** The item that each container has received in this step, which crosses no further link. */
    private final ItemStack[] receivedItems;

    /** {@code containers} has null where a container is missing or inaccessible. */
    ConveyorStep(List<@Nullable Inventory> containers, boolean isRing, long tick) {
        this.containers = containers;
        this.isRing = isRing;
        this.tick = tick;
        receivedItems = new ItemStack[containers.size()];
        Arrays.fill(receivedItems, ItemStack.EMPTY);
    }

    /** The last link runs first, which makes room for the others. */
    void moveItems() {
        int lastIndex = containers.size() - 1;
        boolean isRingBlocked = isRing && !tryMoveItem(lastIndex);
        if (isRingBlocked && tryRotateItems()) {
            return;
        }
        for (int linkIndex = lastIndex - 1; linkIndex >= 0; linkIndex--) {
            tryMoveItem(linkIndex);
        }
        if (isRingBlocked) {
            tryMoveItem(lastIndex);
        }
    }

    /** Returns false if the source has items and none of them fits the target. */
    private boolean tryMoveItem(int linkIndex) {
        Inventory source = containers.get(linkIndex);
        Inventory target = containers.get((linkIndex + 1) % containers.size());
        if (source == null || target == null || source.equals(target)) {
            return true;
        }
        int slotIndex = findSlot(linkIndex, _ -> true);
        if (slotIndex == NO_SLOT || tryMoveFromSlot(linkIndex, slotIndex)) {
            return true;
        }
        var space = new FreeSpace(target);
        slotIndex = findSlot(linkIndex, item -> space.canAdd(item, ItemStack.EMPTY));
        return slotIndex != NO_SLOT && tryMoveFromSlot(linkIndex, slotIndex);
    }

    private boolean tryMoveFromSlot(int linkIndex, int slotIndex) {
        Inventory source = getContainer(linkIndex);
        int targetIndex = (linkIndex + 1) % containers.size();
        ItemStack stack = source.getSlot(slotIndex);
        boolean isMoved = getContainer(targetIndex).tryAddItems(stack.withCount(1));
        if (isMoved) {
            source.setSlot(slotIndex, stack.withCount(stack.count() - 1));
            receivedItems[targetIndex] = stack.withCount(1);
        }
        return isMoved;
    }

    /** In a ring, the first container can have room only because its own item leaves. All links then move at once. */
    private boolean tryRotateItems() {
        if (containers.contains(null) || new HashSet<>(containers).size() < containers.size()) {
            return false;
        }
        int lastIndex = containers.size() - 1;
        var items = new ItemStack[containers.size()];
        items[lastIndex] = findItem(lastIndex, _ -> true);
        for (int linkIndex = lastIndex - 1; linkIndex >= 0; linkIndex--) {
            var space = new FreeSpace(getContainer(linkIndex + 1));
            ItemStack removedItem = items[linkIndex + 1];
            items[linkIndex] = findItem(linkIndex, item -> space.canAdd(item, removedItem));
        }
        if (!new FreeSpace(getContainer(0)).canAdd(items[lastIndex], items[0])) {
            return false;
        }
        for (int index = 0; index <= lastIndex; index++) {
            ItemStack addedItem = items[index == 0 ? lastIndex : index - 1];
            if (!addedItem.equals(items[index])) {
                getContainer(index).removeItems(items[index]);
                getContainer(index).addItems(addedItem);
            }
        }
        return true;
    }

    private ItemStack findItem(int linkIndex, Predicate<ItemStack> itemFilter) {
        int slotIndex = findSlot(linkIndex, itemFilter);
        return slotIndex == NO_SLOT
                ? ItemStack.EMPTY
                : getContainer(linkIndex).getSlot(slotIndex).withCount(1);
    }

    /** Starts at a slot that depends on the tick, so that a conveyor does not drain one item type before the others. */
    private int findSlot(int linkIndex, Predicate<ItemStack> itemFilter) {
        Inventory source = getContainer(linkIndex);
        long hash = HashCommon.murmurHash3(tick * ResourceDeclaration.MAX_RESOURCE_COUNT + linkIndex);
        int usedSlotCount = source.getUsedSlotCount();
        for (int attempt = 0; attempt < usedSlotCount; attempt++) {
            int slotIndex = Math.floorMod((hash >>> 1) + attempt, usedSlotCount);
            ItemStack stack = source.getSlot(slotIndex);
            if (!stack.isEmpty() && isMovable(linkIndex, stack.withCount(1)) && itemFilter.test(stack.withCount(1))) {
                return slotIndex;
            }
        }
        return NO_SLOT;
    }

    /** A container may be listed at several indexes. */
    private boolean isMovable(int linkIndex, ItemStack item) {
        Inventory source = getContainer(linkIndex);
        int receivedCount = 0;
        for (int index = 0; index < receivedItems.length; index++) {
            if (item.equals(receivedItems[index]) && source.equals(containers.get(index))) {
                receivedCount++;
            }
        }
        return receivedCount == 0 || source.countItems(item) > receivedCount;
    }

    private Inventory getContainer(int index) {
        return requireNonNull(containers.get(index));
    }
}
