package dev.wildhearth.undo;

import dev.wildhearth.undo.UndoReport.KeptSessionEdit;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Reversal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The edits of login and logout rules that an undo keeps, by the inventory holdings from which they took items. */
final class KeptSessionEdits {
    private final Map<Holding, List<KeptSessionEdit>> editsByHolding = new HashMap<>();

    void addEdit(RecordedEdit edit) {
        var keptEdit = new KeptSessionEdit(edit.getCause().ruleId(), edit.id().position());
        edit.deltas().values().stream()
                .filter(delta -> delta.resourceId().isPlayer() && delta.oldValues().length > 0)
                .forEach(delta -> DeltaEffects.forEachItemChange(delta, (holding, addedCount) -> {
                    if (addedCount < 0) {
                        editsByHolding
                                .computeIfAbsent(holding, _ -> new ArrayList<>())
                                .add(keptEdit);
                    }
                }));
    }

    /** Returns the edits that took from a holding in which {@code reversals} miss items, oldest first. */
    List<KeptSessionEdit> listConflictingEdits(Collection<Reversal> reversals) {
        return reversals.stream()
                .flatMap(reversal -> reversal.conflicts().stream())
                .filter(conflict -> conflict.kind() == Conflict.Kind.ITEMS_MISSING
                        && conflict.location().resourceId().isPlayer())
                .map(conflict -> Holding.of(conflict.location(), conflict.item()))
                .distinct()
                .flatMap(holding -> editsByHolding.getOrDefault(holding, List.of()).stream())
                .distinct()
                .sorted(Comparator.comparingLong(KeptSessionEdit::position).thenComparingInt(KeptSessionEdit::ruleId))
                .toList();
    }
}
