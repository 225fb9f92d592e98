package dev.wildhearth.engine;

import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.undo.ClaimTable;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoStep;
import java.util.ArrayList;
import java.util.Map;

/** Runs an {@link UndoStep} at most once, and records its result in the journal. */
record UndoRule(UndoStep step) {
    /** Leaves room beside the largest edit for the journal, quota totals and the sources of claims. */
    static final int MAX_RESOURCE_COUNT = 2 * ResourceDeclaration.MAX_RESOURCE_COUNT;

    void declareResources(ResourceSet resources) {
        resources.setMaxSize(MAX_RESOURCE_COUNT);
        for (EditEffect effect : step.effects()) {
            effect.locations()
                    .forEach(change ->
                            resources.addResource(change.location().resourceId(), LocationReverter.setsBlock(change)));
            effect.items()
                    .forEach(change -> resources.addResource(change.holding().resourceId(), false));
        }
    }

    void applyStep(WorkingSet workingSet) {
        Resource journal = workingSet.getResourceWithCustomData(JournalEntry.RESOURCE_ID);
        if (JournalEntry.readFrom(journal).stepNumber() != step.stepNumber() - 1) {
            return;
        }
        var claims = new ClaimTable();
        step.claims().forEach(claims::addClaim);
        var reversals = new ArrayList<Reversal>();
        for (EditEffect effect : step.effects()) {
            WorkingSet.Savepoint savepoint = workingSet.createSavepoint();
            Reversal reversal = revertEdit(workingSet, effect, claims);
            if (!reversal.isApplied()) {
                workingSet.rollBackTo(savepoint);
            }
            reversal.usedClaims().forEach(claims::subtractClaim);
            reversals.add(reversal);
        }
        workingSet.applyMutation(journal, new JournalEntry(step.runId(), step.stepNumber(), reversals).toMutation());
    }

    /** Unless the result is applied, the caller must discard the mutations. */
    private Reversal revertEdit(WorkingSet workingSet, EditEffect effect, ClaimTable claims) {
        Map<ItemStack, Long> createdItems = effect.sumCreatedItems();
        boolean isIndivisible = !createdItems.isEmpty() || mayConvertValue(effect);
        var locations = new LocationReverter(workingSet, effect.locations());
        if (isIndivisible && !locations.getConflicts().isEmpty()) {
            return Reversal.ofSkipped(effect.id(), locations.getConflicts());
        }
        // A container must exist before its items return, and must be empty before it is removed.
        locations.restoreFittingLocations();
        var items = new ItemReverter(workingSet, claims, createdItems);
        boolean isBalanced = items.revertChanges(effect.items());
        locations.restoreRemainingLocations();

        var conflicts = new ArrayList<>(locations.getConflicts());
        conflicts.addAll(items.getConflicts());
        if (!isBalanced
                || (isIndivisible && !conflicts.isEmpty())
                || (!step.allowsMissingItems() && !items.getConflicts().isEmpty())) {
            return Reversal.ofSkipped(effect.id(), conflicts);
        }
        // The commit fails unless the step has changed each item's total by exactly the opposite of its edits.
        createdItems.forEach(workingSet.ledger::adjustBalance);
        return new Reversal(
                effect.id(), locations.getChanges().add(items.getChanges()), items.listUsedClaims(), conflicts);
    }

    /**
     * Returns whether the edit wrote something whose worth only its rule knows, such as a balance in custom data. To
     * revert a part of such an edit could return its inputs and leave its outputs.
     */
    private static boolean mayConvertValue(EditEffect effect) {
        return effect.locations().stream()
                .flatMap(change -> change.values().stream())
                .anyMatch(value -> switch (value.newValue()) {
                    case Mutation.SetBlock _ -> false;
                    case Mutation.SetContainer set -> set.spec().isPresent();
                    case Mutation.SetMachine set -> set.machine().isPresent();
                    case Mutation.SetBlockData set -> set.value().length > 0;
                    default -> true;
                });
    }
}
