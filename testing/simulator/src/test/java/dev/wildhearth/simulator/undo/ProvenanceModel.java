package dev.wildhearth.simulator.undo;

import dev.wildhearth.world.ItemStack;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what an undo of one player may take from each holder. It numbers every item that a selected edit delivered, and
 * tracks who may have received it under any order in which containers give up interchangeable items.
 */
final class ProvenanceModel {
    /** {@code holder} is a player id or a position. */
    private record Account(Object holder, int itemType) {}

    private final Map<Account, BitSet> possibleItemNumbers = new HashMap<>();
    private final Map<Account, Integer> receivedCounts = new HashMap<>();
    private int nextItemNumber;

    /** A selected edit has given {@code items} to {@code holder}, who may lose them again. */
    void recordDelivery(Object holder, ItemStack items) {
        var account = new Account(holder, items.type());
        getItemNumbers(account).set(nextItemNumber, nextItemNumber + items.count());
        nextItemNumber += items.count();
        receivedCounts.merge(account, items.count(), Integer::sum);
    }

    void recordTransfer(Object sender, Object recipient, ItemStack items) {
        BitSet itemNumbers = getItemNumbers(new Account(sender, items.type()));
        var account = new Account(recipient, items.type());
        receivedCounts.merge(account, Math.min(items.count(), itemNumbers.cardinality()), Integer::sum);
        getItemNumbers(account).or(itemNumbers);
    }

    /** {@code recipient} has paid for {@code items}, and can lose them only by a reversal that returns the price. */
    void recordRefundableTransfer(Object sender, Object recipient, ItemStack items) {
        getItemNumbers(new Account(recipient, items.type())).or(getItemNumbers(new Account(sender, items.type())));
    }

    int getMaxLostCount(Object holder, int itemType) {
        var account = new Account(holder, itemType);
        return Math.min(
                receivedCounts.getOrDefault(account, 0), getItemNumbers(account).cardinality());
    }

    private BitSet getItemNumbers(Account account) {
        return possibleItemNumbers.computeIfAbsent(account, _ -> new BitSet());
    }
}
