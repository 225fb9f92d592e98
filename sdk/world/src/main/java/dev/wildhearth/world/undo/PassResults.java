package dev.wildhearth.world.undo;

import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How the results of newer edits change the reversal of older ones. A worker applies the results of the current step,
 * and the command those of the earlier steps of its pass.
 */
public final class PassResults {
    private final Set<Location> keptLocations = new HashSet<>();
    private final Set<Location> restoredLocations = new HashSet<>();
    private final Set<Location> replacedContainers = new HashSet<>();
    private final Map<Holding, Long> reservedCounts = new HashMap<>();
    private final Set<EditId> revertedIds = new HashSet<>();
    private final CancelledTransfers cancelledTransfers = new CancelledTransfers();

    public void addResult(EditEffect effect, Reversal reversal) {
        for (LocationChange change : effect.locations()) {
            if (reversal.keepsLocation(change.location())) {
                keptLocations.add(change.location());
                if (change.replacesContainer()) {
                    replacedContainers.add(change.location());
                }
            } else {
                restoredLocations.add(change.location());
            }
        }
        if (reversal.isApplied()) {
            revertedIds.add(effect.id());
            reversal.usedClaims().forEach(cancelledTransfers::addClaim);
        } else {
            effect.items().stream()
                    .filter(change -> reversal.conflicts().stream()
                            .anyMatch(conflict -> conflict.kind() == Conflict.Kind.ITEMS_MISSING
                                    && conflict.concernsHolding(change.holding())))
                    .forEach(change -> reservedCounts.merge(change.holding(), change.sumAddedCount(), Long::sum));
        }
    }

    /** {@code effect} is older than all edits whose results were added. */
    public EditEffect updateEffect(EditEffect effect) {
        // A partial reversal is final, so it waits for another pass if the results have changed what is possible.
        boolean isPlanCurrent = effect.listClaims().stream().allMatch(this::isValid)
                && effect.locations().stream().noneMatch(change -> restoredLocations.contains(change.location()))
                && effect.items().stream()
                        .noneMatch(change ->
                                restoredLocations.contains(change.holding().getLocation()));
        return cancelledTransfers
                .reduceEffect(effect.withItems(
                        effect.items().stream().map(this::updateChange).toList()))
                .withLaterWrites(keptLocations::contains, replacedContainers::contains)
                .withAllowsPartialReversal(effect.allowsPartialReversal() && isPlanCurrent);
    }

    private ItemChange updateChange(ItemChange change) {
        return new ItemChange(
                change.holding(),
                change.slots(),
                change.isContainerReplaced(),
                change.reservedCount() + reservedCounts.getOrDefault(change.holding(), 0L),
                change.claims().stream().filter(this::isValid).toList());
    }

    private boolean isValid(Claim claim) {
        return claim.path().stream().map(Claim.Hop::editId).noneMatch(revertedIds::contains);
    }
}
