package dev.wildhearth.undo;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.ClaimTable;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;

/** Divides edits into consecutively numbered steps, and runs one step at a time. */
final class StepSequence {
    // A step takes further edits up to these sizes, which bound how long it occupies a worker and holds leases.
    private static final int MAX_EDIT_COUNT = 128;
    private static final int MAX_RESOURCE_COUNT = 48;
    private static final int MAX_CHANGE_COUNT = 2048;

    private final UndoTarget target;
    private final long runId;
    private final Consumer<UndoProgress> onProgress;
    private long lastStepNumber;

    StepSequence(UndoTarget target, long runId, long lastStepNumber, Consumer<UndoProgress> onProgress) {
        this.target = target;
        this.runId = runId;
        this.lastStepNumber = lastStepNumber;
        this.onProgress = onProgress;
    }

    /** Returns the result for each of {@code effects}, which are in the order of their reversal. */
    List<Reversal> revertEffects(List<EditEffect> effects, ClaimTable claims, boolean allowsMissingItems) {
        var reversals = new ArrayList<Reversal>();
        int maxEditCount = MAX_EDIT_COUNT;
        while (reversals.size() < effects.size()) {
            List<EditEffect> stepEffects = selectPrefix(
                    effects.subList(reversals.size(), Math.min(effects.size(), reversals.size() + maxEditCount)));
            var step = new UndoStep(
                    runId, lastStepNumber + 1, stepEffects, selectClaims(stepEffects, claims), allowsMissingItems);
            JournalEntry entry = target.runStep(step).orElse(null);
            if (entry == null && stepEffects.size() > 1) {
                maxEditCount = stepEffects.size() / 2;
                continue;
            }
            // The entry may be that of a larger attempt with this number, which then began with the same edits.
            List<Reversal> stepReversals = entry == null ? skipEdit(stepEffects.getFirst()) : acceptEntry(entry);
            stepReversals.forEach(reversal -> reversal.usedClaims().forEach(claims::subtractClaim));
            reversals.addAll(stepReversals);
            maxEditCount = MAX_EDIT_COUNT;
            onProgress.accept(new UndoProgress(UndoProgress.Phase.REVERTING, reversals.size(), effects.size()));
        }
        return reversals;
    }

    private List<Reversal> acceptEntry(JournalEntry entry) {
        if (entry.runId() != runId || entry.stepNumber() != lastStepNumber + 1) {
            throw new UndoException(
                    "another undo has saved a step; run this one again once that has ended: step_number="
                            + entry.stepNumber());
        }
        lastStepNumber++;
        return entry.reversals();
    }

    /** Saves an empty step, so that no delayed attempt at {@code effect} is taken for the next step. */
    private List<Reversal> skipEdit(EditEffect effect) {
        List<Reversal> reversals =
                acceptEntry(target.runStep(new UndoStep(runId, lastStepNumber + 1, List.of(), List.of(), false))
                        .orElseThrow(() -> new UndoException("a worker rejected an empty undo step")));
        Location location = effect.locations().isEmpty()
                ? effect.items().getFirst().holding().getLocation()
                : effect.locations().getFirst().location();
        return reversals.isEmpty()
                ? List.of(Reversal.ofSkipped(
                        effect.id(), List.of(Conflict.ofLocation(Conflict.Kind.TOO_LARGE, location))))
                : reversals;
    }

    private static List<EditEffect> selectPrefix(List<EditEffect> effects) {
        var resourceIds = new HashSet<ResourceId>();
        int changeCount = 0;
        for (int index = 0; index < effects.size(); index++) {
            EditEffect effect = effects.get(index);
            resourceIds.addAll(effect.listResourceIds());
            changeCount += effect.locations().size() + effect.items().size();
            if (index > 0 && (resourceIds.size() > MAX_RESOURCE_COUNT || changeCount > MAX_CHANGE_COUNT)) {
                return effects.subList(0, index);
            }
        }
        return effects;
    }

    private static List<Claim> selectClaims(List<EditEffect> effects, ClaimTable claims) {
        return effects.stream()
                .flatMap(effect -> effect.items().stream())
                .map(EditEffect.ItemChange::holding)
                .distinct()
                .flatMap(holding -> claims.listClaims(holding).stream())
                .toList();
    }
}
