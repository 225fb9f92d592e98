package dev.wildhearth.engine;

import dev.wildhearth.world.ItemStack;
import java.util.HashMap;
import java.util.Map;

/** For each item, the actual change in an edit minus the declared change. A valid edit ends with all of them at 0. */
final class ItemLedger {
    /** Only nonzero balances are present. Each key has count 1. */
    private final Map<ItemStack, Long> balances = new HashMap<>(4);

    void addItems(ItemStack items) {
        adjustBalance(items, items.count());
    }

    void subtractItems(ItemStack items) {
        adjustBalance(items, -(long) items.count());
    }

    void requireBalance() {
        balances.forEach((item, balance) -> {
            throw new RuleFaultException("items are not conserved: type=%d uniqueId=%d undeclaredChange=%d"
                    .formatted(item.type(), item.uniqueId(), balance));
        });
    }

    void adjustBalance(ItemStack items, long change) {
        if (change != 0) {
            balances.merge(
                    items.withCount(1), change, (balance, addend) -> balance + addend == 0 ? null : balance + addend);
        }
    }
}
