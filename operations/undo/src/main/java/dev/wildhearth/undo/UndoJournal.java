package dev.wildhearth.undo;

import dev.wildhearth.world.undo.CancelledTransfers;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** What this command and earlier ones have reverted, and therefore what remains of each edit. */
final class UndoJournal {
    private final Map<EditId, Reversal> reversals = new LinkedHashMap<>();
    private final CancelledTransfers cancelledTransfers = new CancelledTransfers();

    /** Is called in the order of the steps. {@code reversal} is applied. */
    void addReversal(Reversal reversal) {
        reversals.put(reversal.editId(), reversal);
        // From now on the conflicts state what remains, and they exclude what was cancelled before.
        cancelledTransfers.removeEdit(reversal.editId());
        reversal.usedClaims().forEach(this::addClaim);
    }

    void addClaim(Claim claim) {
        cancelledTransfers.addClaim(claim);
    }

    void cancelHop(Claim.Hop hop, long count) {
        cancelledTransfers.addHop(hop, count);
    }

    Collection<Reversal> getReversals() {
        return reversals.values();
    }

    Optional<Reversal> findReversal(EditId editId) {
        return Optional.ofNullable(reversals.get(editId));
    }

    boolean keepsLocation(EditId editId, Location location) {
        return findReversal(editId)
                .map(reversal -> reversal.keepsLocation(location))
                .orElse(true);
    }

    /** {@code effect} is of an edit that is not reverted. */
    EditEffect reduceEffect(EditEffect effect) {
        return cancelledTransfers.reduceEffect(effect);
    }

    /** Returns {@code effect} with only the item changes that remain, also if its edit is reverted in part. */
    EditEffect computeKeptEffect(EditEffect effect) {
        return effect.withItems(effect.items().stream()
                .map(change -> {
                    long addedCount = change.sumAddedCount();
                    long keptCount = Math.max(0, computeRemainingCount(effect.id(), change.holding(), addedCount));
                    return change.subtractCount(addedCount - Long.signum(addedCount) * keptCount);
                })
                .filter(change -> change.sumAddedCount() != 0)
                .toList());
    }

    /** Returns the absolute value of the part of {@code addedCount}, an edit's change to {@code holding}, that remains. */
    long computeRemainingCount(EditId editId, Holding holding, long addedCount) {
        long unrevertedCount = findReversal(editId)
                .map(reversal -> sumUnrevertedItems(reversal, holding, addedCount < 0))
                .orElse(Long.MAX_VALUE);
        return Math.min(Math.abs(addedCount), unrevertedCount)
                - Math.abs(cancelledTransfers.getAddedCount(editId, holding));
    }

    /** {@code NO_ROOM} names the sender of the items that stayed, and the other kinds name their recipient. */
    private static long sumUnrevertedItems(Reversal reversal, Holding holding, boolean isSender) {
        return reversal.conflicts().stream()
                .filter(conflict -> (conflict.kind() == Conflict.Kind.NO_ROOM) == isSender
                        ? conflict.concernsHolding(holding)
                        : conflict.item().equals(holding.item()))
                .mapToLong(Conflict::itemCount)
                .sum();
    }
}
