package dev.wildhearth.system.promises;

import dev.wildhearth.protocol.Items;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.Holder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One client's copy of a holder's slots or blocks, with an incremental hash. */
final class HolderView {
    private final Map<Integer, Items> itemsByIndex = new HashMap<>();
    private long contentHash;

    void setItems(int index, Items items) {
        Items previous = items.getType() == 0 ? itemsByIndex.remove(index) : itemsByIndex.put(index, items);
        contentHash += computeHash(index, items) - (previous == null ? 0 : computeHash(index, previous));
    }

    long getContentHash() {
        return contentHash;
    }

    boolean containsBlock(Account block) {
        return itemsByIndex.containsKey((int) block.id());
    }

    int countItems(int type) {
        return itemsByIndex.values().stream()
                .filter(items -> items.getType() == type)
                .mapToInt(Items::getCount)
                .sum();
    }

    List<Items> listUniqueItems() {
        return itemsByIndex.values().stream()
                .filter(items -> items.getUniqueId() != 0)
                .toList();
    }

    void addBalances(Holder holder, Map<Account, Long> balances) {
        for (Items items : itemsByIndex.values()) {
            balances.merge(
                    new Account(holder, items.getType(), items.getUniqueId()), (long) items.getCount(), Long::sum);
        }
    }

    private static long computeHash(int index, Items items) {
        long hash = 0;
        if (items.getType() != 0) {
            for (long field : new long[] {index, items.getType(), items.getCount(), items.getUniqueId()}) {
                hash = new SplittableRandom(hash + field).nextLong();
            }
        }
        return hash;
    }
}
