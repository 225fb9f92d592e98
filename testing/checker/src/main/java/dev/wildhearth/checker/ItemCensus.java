package dev.wildhearth.checker;

import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.Write;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.TreeSet;

/** Compares the exported items with the initial ones plus those that the actions define. Only merging is thread-safe. */
final class ItemCensus {
    private final Int2LongOpenHashMap expectedTotals = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap storedTotals = new Int2LongOpenHashMap();
    private final LongArrayList storedUniqueIds = new LongArrayList();

    void addExpected(int itemType, long count) {
        expectedTotals.addTo(itemType, count);
    }

    void addStored(ResourceState state) {
        for (Write write : state.contents()) {
            if (write instanceof Write.SlotWrite slot) {
                storedTotals.addTo(slot.itemType(), slot.count());
                if (slot.uniqueId() != 0) {
                    storedUniqueIds.add(slot.uniqueId());
                }
            }
        }
    }

    synchronized void mergeSubtotal(ItemCensus subtotal) {
        subtotal.expectedTotals.forEach(expectedTotals::addTo);
        subtotal.storedTotals.forEach(storedTotals::addTo);
        storedUniqueIds.addAll(subtotal.storedUniqueIds);
    }

    void checkTotals(Findings findings) {
        var itemTypes = new TreeSet<>(expectedTotals.keySet());
        itemTypes.addAll(storedTotals.keySet());
        for (int itemType : itemTypes) {
            if (expectedTotals.get(itemType) != storedTotals.get(itemType)) {
                findings.addViolation(
                        Invariant.ITEM_CONSERVATION,
                        "total differs from the defined actions: itemType=%d expectedTotal=%d storedTotal=%d"
                                .formatted(itemType, expectedTotals.get(itemType), storedTotals.get(itemType)));
            }
            findings.addStatistic("item_count", storedTotals.get(itemType));
        }
        var distinctIds = new LongOpenHashSet();
        storedUniqueIds
                .longStream()
                .filter(uniqueId -> !distinctIds.add(uniqueId))
                .forEach(uniqueId -> findings.addViolation(
                        Invariant.ITEM_CONSERVATION, "unique item exists twice: uniqueId=" + uniqueId));
    }
}
