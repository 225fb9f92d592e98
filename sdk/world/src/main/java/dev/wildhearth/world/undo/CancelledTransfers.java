package dev.wildhearth.world.undo;

import java.util.HashMap;
import java.util.Map;

/** The parts of edits that used claims have cancelled. No undo may follow or revert them again. */
public final class CancelledTransfers {
    private final Map<EditId, Map<Holding, Long>> addedCountsByEdit = new HashMap<>();

    public void addClaim(Claim claim) {
        claim.path().forEach(hop -> addHop(hop, claim.count()));
    }

    public void addHop(Claim.Hop hop, long count) {
        Map<Holding, Long> addedCounts = addedCountsByEdit.computeIfAbsent(hop.editId(), _ -> new HashMap<>());
        addedCounts.merge(hop.sender(), -count, Long::sum);
        addedCounts.merge(hop.recipient(), count, Long::sum);
    }

    public void removeEdit(EditId editId) {
        addedCountsByEdit.remove(editId);
    }

    /** Returns the cancelled part of the edit's change to {@code holding}, which is negative for a withdrawal. */
    public long getAddedCount(EditId editId, Holding holding) {
        return addedCountsByEdit.getOrDefault(editId, Map.of()).getOrDefault(holding, 0L);
    }

    /** Returns {@code effect} without its cancelled parts. */
    public EditEffect reduceEffect(EditEffect effect) {
        if (!addedCountsByEdit.containsKey(effect.id())) {
            return effect;
        }
        return effect.withItems(effect.items().stream()
                        .map(change -> change.subtractCount(getAddedCount(effect.id(), change.holding())))
                        .filter(change -> change.sumAddedCount() != 0)
                        .toList())
                .requireCreatedItemsOf(effect);
    }
}
