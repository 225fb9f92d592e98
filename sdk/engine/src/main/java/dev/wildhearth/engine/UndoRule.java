package dev.wildhearth.engine;

import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EntityHint;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.PassResults;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoOperation;
import dev.wildhearth.world.undo.UndoStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Runs an {@link UndoStep} at most once, and records its result in the journal. */
record UndoRule(UndoStep step) {
    /** Leaves room beside the largest edit for the journal, quota totals and the sources of claims. */
    static final int MAX_RESOURCE_COUNT = 2 * ResourceDeclaration.MAX_RESOURCE_COUNT;

    void declareResources(ResourceSet resources) {
        resources.setMaxSize(MAX_RESOURCE_COUNT);
        step.streamResourceIds().forEach(resourceId -> resources.addResource(resourceId, false));
        step.effects()
                .forEach(effect ->
                        EditReverter.streamDataOwners(effect).forEach(id -> resources.addResource(id, false)));
        step.effects().stream()
                .flatMap(effect -> effect.locations().stream())
                .filter(LocationReverter::setsBlock)
                .forEach(change -> resources.addResource(change.location().resourceId(), true));
    }

    void applyStep(WorkingSet workingSet) {
        Resource journal = workingSet.getResourceWithCustomData(JournalEntry.RESOURCE_ID);
        JournalEntry previousEntry = JournalEntry.readFrom(journal);
        if (previousEntry.stepNumber() != step.stepNumber() - 1) {
            return;
        }
        var pauses = new UndoPauses(workingSet);
        UndoOperation operation = updatePauses(workingSet, previousEntry.operation());
        var debitedPlayerIds = new TreeSet<Long>();
        var results = new PassResults();
        var reversals = new ArrayList<Reversal>();
        Map<Long, EntityHint> hintsById =
                step.entityHints().stream().collect(Collectors.toMap(EntityHint::entityId, hint -> hint));
        boolean mayHaveReturns = step.guards().stream()
                .anyMatch(guard -> countItems(workingSet, hintsById, guard.sender()) > guard.senderCount()
                        && countItems(workingSet, hintsById, guard.recipient()) < guard.recipientCount());
        for (EditEffect plannedEffect : mayHaveReturns ? List.<EditEffect>of() : step.effects()) {
            EditEffect effect = pauses.addRecordedWrites(results.updateEffect(plannedEffect), step.runId());
            Reversal reversal = new EntityResolver(workingSet, hintsById)
                    .revertEffect(effect, storedEffect -> {
                        var reverter = new EditReverter(workingSet, storedEffect);
                        Optional<Reversal> result = reverter.revertEdit(this::isConfirmed);
                        debitedPlayerIds.addAll(reverter.getDebitedPlayerIds());
                        return result;
                    })
                    .orElse(null);
            if (reversal == null) {
                break;
            }
            results.addResult(effect, reversal);
            reversals.add(reversal);
        }
        workingSet.applyMutation(
                journal,
                new JournalEntry(step.runId(), step.stepNumber(), reversals, operation, List.copyOf(debitedPlayerIds))
                        .toMutation());
    }

    private static long countItems(WorkingSet workingSet, Map<Long, EntityHint> hintsById, Holding holding) {
        Location location = new EntityResolver(workingSet, hintsById)
                .findStoredLocation(holding.getLocation())
                .orElse(null);
        if (location == null) {
            return 0;
        }
        Resource resource = workingSet.getResource(location.resourceId(), false);
        return resource.getContainer(location.blockIndex()) == null
                ? 0
                : new ContainerAccess(workingSet, resource, location.blockIndex()).countItems(holding.item());
    }

    private boolean isConfirmed(long playerId) {
        return step.confirmedPlayerIds().map(ids -> ids.contains(playerId)).orElse(true);
    }

    private UndoOperation updatePauses(WorkingSet workingSet, UndoOperation operation) {
        var pauses = new UndoPauses(workingSet);
        long addedCount = 0;
        for (ResourceId id : step.pausedIds()) {
            if (pauses.pauseResource(
                    workingSet.getResource(id, false), step.runId(), operation.getCurrentNumber(), step.pauseScope())) {
                addedCount++;
            }
        }
        for (ResourceId id : step.resumedIds()) {
            if (pauses.resumeResource(
                    workingSet.getResource(id, false), operation.getCurrentNumber(), step.pauseScope())) {
                addedCount--;
            }
        }
        return step.abortsOperation() ? operation.endOperation() : operation.addPauses(addedCount);
    }
}
