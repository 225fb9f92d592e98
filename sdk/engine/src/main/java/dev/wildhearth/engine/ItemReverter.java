package dev.wildhearth.engine;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.undo.ChangeCounts;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.SlotChange;
import dev.wildhearth.world.undo.Holding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reverts the item changes of one edit. A container receives only what was withdrawn, or what the edit destroyed. */
final class ItemReverter {
    private final WorkingSet workingSet;
    private final Map<ItemStack, Long> createdItems;
    private final Set<Holding> withheldHoldings;

    /** The items that are in no container at present. A count is negative until created items are withdrawn. */
    private final Map<ItemStack, Long> balances = new HashMap<>();

    /** What the edit took from each holding, and has not returned yet. */
    private final Map<Holding, Long> owedCounts = new HashMap<>();

    private final List<Holding> unpaidHoldings = new ArrayList<>();

    /** The used claims whose items are already in the holding that they must return to. */
    private final List<Claim> offsets = new ArrayList<>();

    private final List<Claim> withdrawals = new ArrayList<>();

    private final List<Conflict> conflicts = new ArrayList<>();
    private long depositedCount;

    /** {@code createdItems} is the result of {@code EditEffect.sumCreatedItems}. {@code withheldHoldings} lose nothing. */
    ItemReverter(WorkingSet workingSet, Map<ItemStack, Long> createdItems, Set<Holding> withheldHoldings) {
        this.workingSet = workingSet;
        this.withheldHoldings = withheldHoldings;
        this.createdItems = createdItems;
        createdItems.forEach((item, count) -> balances.put(item, -count));
    }

    /**
     * Repays holdings in the order of {@code changes}, and returns whether every balance is 0. Otherwise the caller must
     * discard the mutations.
     */
    boolean revertChanges(List<ItemChange> changes) {
        changes.forEach(change -> owedCounts.put(change.holding(), Math.max(0, -change.sumAddedCount())));
        changes.stream().filter(change -> change.sumAddedCount() > 0).forEach(this::withdrawAddedItems);
        changes.stream().filter(change -> change.sumAddedCount() < 0).forEach(this::depositRemovedItems);
        // Later holders are the first to get back what had no room.
        withdrawals.sort(Comparator.comparing(ItemReverter::usesClaim));
        for (int index = withdrawals.size() - 1; index >= 0; index--) {
            Claim withdrawal = withdrawals.get(index);
            long surplusCount = Math.clamp(getBalance(withdrawal.source()), 0, withdrawal.count());
            withdrawals.set(
                    index,
                    withdrawal.withCount(withdrawal.count() - addItems(withdrawal.source(), surplusCount, List.of())));
        }
        return balances.values().stream().allMatch(balance -> balance == 0);
    }

    List<Conflict> getConflicts() {
        return conflicts;
    }

    /** Returns the holdings that did not get back all that the edit took. */
    List<Holding> getUnpaidHoldings() {
        return unpaidHoldings;
    }

    /** Returns the holdings that have lost items. */
    Stream<Holding> streamDebitedHoldings() {
        return withdrawals.stream().filter(claim -> claim.count() > 0).map(Claim::source);
    }

    List<Claim> listUsedClaims() {
        return Stream.concat(withdrawals.stream(), offsets.stream())
                .filter(claim -> claim.count() > 0 && usesClaim(claim))
                .toList();
    }

    ChangeCounts getChanges() {
        long recreatedCount = createdItems.values().stream()
                .mapToLong(count -> Math.max(0, -count))
                .sum();
        long removedCount = createdItems.values().stream()
                .mapToLong(count -> Math.max(0, count))
                .sum();
        return new ChangeCounts(0, 0, 0, 0, depositedCount - recreatedCount, recreatedCount, removedCount);
    }

    private void withdrawAddedItems(ItemChange change) {
        Holding holding = change.holding();
        long missingCount = change.sumAddedCount();
        if (withheldHoldings.contains(holding)) {
            conflicts.add(Conflict.ofItems(Conflict.Kind.NOT_REPAID, holding, missingCount));
            return;
        }
        missingCount -= withdrawOwnItems(change, missingCount, change.claims().isEmpty() ? 0 : change.reservedCount());
        for (Claim claim : change.claims()) {
            if (missingCount > 0) {
                missingCount -= useClaim(claim.withCount(Math.min(missingCount, claim.count())));
            }
        }
        missingCount -= withdrawOwnItems(change, missingCount, 0);
        if (missingCount > 0) {
            conflicts.add(Conflict.ofItems(Conflict.Kind.ITEMS_MISSING, holding, missingCount));
        }
    }

    /** Removes up to {@code count} items but leaves {@code keptCount}, and returns how many it removed. */
    private long withdrawOwnItems(ItemChange change, long count, long keptCount) {
        Holding holding = change.holding();
        Inventory container = count == 0 || change.isContainerReplaced() ? null : findContainer(holding);
        if (container == null) {
            return 0;
        }
        long availableCount = Math.clamp(container.countItems(holding.item()) - keptCount, 0, count);
        return withdrawItems(new Claim(holding, holding, availableCount, List.of()), change.slots());
    }

    /** Returns how many items {@code claim} supplied. */
    private long useClaim(Claim claim) {
        long offsetCount = Math.min(claim.count(), owedCounts.getOrDefault(claim.source(), 0L));
        owedCounts.merge(claim.source(), -offsetCount, Long::sum);
        depositedCount += offsetCount;
        offsets.add(new Claim(claim.holding(), claim.holding(), offsetCount, claim.path()));
        return offsetCount + withdrawItems(claim.withCount(claim.count() - offsetCount), List.of());
    }

    private void depositRemovedItems(ItemChange change) {
        long owedCount = owedCounts.getOrDefault(change.holding(), 0L);
        long availableCount = Math.clamp(getBalance(change.holding()), 0, owedCount);
        long addedCount = change.isContainerReplaced() ? 0 : addItems(change.holding(), availableCount, change.slots());
        depositedCount += addedCount;
        if (addedCount < availableCount) {
            conflicts.add(Conflict.ofItems(Conflict.Kind.NO_ROOM, change.holding(), availableCount - addedCount));
        }
        if (addedCount < owedCount) {
            unpaidHoldings.add(change.holding());
        }
    }

    /** Removes up to the count of {@code claim}, first from the slots that the edit filled, and returns how many. */
    private long withdrawItems(Claim claim, List<SlotChange> slots) {
        ItemStack item = claim.source().item();
        Inventory container = findContainer(claim.source());
        if (container == null) {
            return 0;
        }
        long count = Math.min(claim.count(), container.countItems(item));
        long remainingCount = count;
        for (SlotChange slot : slots) {
            int presentCount = countInSlot(container, slot, item);
            int removedCount = (int) Math.min(remainingCount, Math.min(presentCount, slot.addedCount()));
            if (removedCount > 0) {
                container.setSlot(slot.slotIndex(), item.withCount(presentCount - removedCount));
                remainingCount -= removedCount;
            }
        }
        for (; remainingCount > 0; remainingCount -= Integer.MAX_VALUE) {
            container.removeItems(item.withCount(Math.clamp(remainingCount, 1, Integer.MAX_VALUE)));
        }
        balances.merge(item, count, Long::sum);
        withdrawals.add(claim.withCount(count));
        return count;
    }

    /** Adds up to {@code count} items, first to the slots that the edit emptied, and returns how many. */
    private long addItems(Holding holding, long count, List<SlotChange> slots) {
        ItemStack item = holding.item();
        Inventory container = count == 0 ? null : findContainer(holding);
        if (container == null) {
            return 0;
        }
        long remainingCount = count;
        for (SlotChange slot : slots) {
            int presentCount = countInSlot(container, slot, item);
            int freeCount = presentCount < 0 ? 0 : container.getStackLimit(item.type()) - presentCount;
            int addedCount = (int) Math.min(remainingCount, Math.min(freeCount, -slot.addedCount()));
            if (addedCount > 0) {
                container.setSlot(slot.slotIndex(), item.withCount(presentCount + addedCount));
                remainingCount -= addedCount;
            }
        }
        int attemptedCount = Math.clamp(remainingCount, 0, Integer.MAX_VALUE);
        while (attemptedCount > 0) {
            if (container.tryAddItems(item.withCount(attemptedCount))) {
                remainingCount -= attemptedCount;
                attemptedCount = Math.clamp(remainingCount, 0, attemptedCount);
            } else {
                attemptedCount /= 2;
            }
        }
        balances.merge(item, remainingCount - count, Long::sum);
        return count - remainingCount;
    }

    private static boolean usesClaim(Claim withdrawal) {
        return !withdrawal.source().equals(withdrawal.holding())
                || !withdrawal.path().isEmpty();
    }

    /** Returns -1 if the slot no longer exists or has another item. */
    private static int countInSlot(Inventory container, SlotChange slot, ItemStack item) {
        if (slot.slotIndex() >= container.getSpec().slotCount()) {
            return -1;
        }
        ItemStack stack = container.getSlot(slot.slotIndex());
        return stack.isEmpty() || stack.withCount(1).equals(item) ? stack.count() : -1;
    }

    private long getBalance(Holding holding) {
        return balances.getOrDefault(holding.item(), 0L);
    }

    private @Nullable Inventory findContainer(Holding holding) {
        Resource resource = workingSet.getResource(holding.resourceId(), false);
        return resource.getContainer(holding.containerKey()) == null || ErasureEdit.isTombstone(resource)
                ? null
                : new ContainerAccess(workingSet, resource, holding.containerKey());
    }
}
