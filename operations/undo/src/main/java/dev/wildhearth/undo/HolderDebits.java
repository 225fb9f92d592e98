package dev.wildhearth.undo;

import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Reversal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What claims take from players, less what reversals return to the same containers. */
final class HolderDebits {
    private record Account(long playerId, int itemType) {}

    private final Map<Holding, Long> counts = new HashMap<>();
    private final Map<Holding, Long> ownerIds = new HashMap<>();

    /** Returns the debits of both, as if they had run one after the other. */
    static HolderDebits sumDebits(HolderDebits first, HolderDebits second) {
        var sum = new HolderDebits();
        for (HolderDebits debits : List.of(first, second)) {
            debits.counts.forEach((holding, count) -> sum.counts.merge(holding, count, Long::sum));
            sum.ownerIds.putAll(debits.ownerIds);
        }
        return sum;
    }

    /** Only the holdings in {@code claimOwnerIds} count. */
    void addClaims(List<Claim> claims, Map<Holding, Long> claimOwnerIds) {
        for (Claim claim : claims) {
            Long ownerId = claimOwnerIds.get(claim.source());
            if (ownerId != null && !claim.source().equals(claim.holding())) {
                counts.merge(claim.source(), claim.count(), Long::sum);
                ownerIds.put(claim.source(), ownerId);
            }
        }
    }

    /** {@code reversal} is applied. Items that it offset or left behind count as missing from every sender. */
    void addReversal(EditEffect effect, Reversal reversal, Map<Holding, Long> claimOwnerIds) {
        addClaims(reversal.usedClaims(), claimOwnerIds);
        var unmovedCounts = new HashMap<ItemStack, Long>();
        reversal.conflicts().forEach(conflict -> unmovedCounts.merge(conflict.item(), conflict.itemCount(), Long::sum));
        reversal.usedClaims().stream()
                .filter(claim -> claim.source().equals(claim.holding()))
                .forEach(claim -> unmovedCounts.merge(claim.holding().item(), claim.count(), Long::sum));
        for (ItemChange withdrawal : effect.listWithdrawals()) {
            long unmovedCount = unmovedCounts.getOrDefault(withdrawal.holding().item(), 0L);
            counts.merge(withdrawal.holding(), Math.min(0, withdrawal.sumAddedCount() + unmovedCount), Long::sum);
        }
    }

    /** Returns the debits in ascending order of player and item type. */
    List<UndoReport.Debit> listDebits() {
        var totals = new TreeMap<Account, Long>(
                Comparator.comparingLong(Account::playerId).thenComparingInt(Account::itemType));
        ownerIds.forEach((holding, ownerId) -> totals.merge(
                new Account(ownerId, holding.item().type()), Math.max(0, counts.getOrDefault(holding, 0L)), Long::sum));
        return totals.entrySet().stream()
                .filter(total -> total.getValue() > 0)
                .map(total -> new UndoReport.Debit(
                        total.getKey().playerId(), total.getKey().itemType(), total.getValue()))
                .toList();
    }
}
