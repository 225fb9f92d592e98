package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.undo.ClaimTable;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One undo or preview, in three passes. The first stops the selected machines, which would otherwise move items while
 * their earlier steps are reverted. The second skips every edit whose items cannot all return, because reverting an
 * older edit may supply them. The third returns as many of the remaining items as it can.
 */
final class UndoRun {
    private final UndoClients clients;
    private final UndoSelection selection;
    private final boolean isPreview;
    private final Consumer<UndoProgress> onProgress;

    private final UndoTarget target;
    private final StepSequence steps;
    private final LaterChanges laterChanges;

    /** The last result for each selected edit. */
    private final Map<EditId, Reversal> reversals = new LinkedHashMap<>();

    /** What earlier commands have reverted, whether or not it is selected. */
    private final Map<EditId, Reversal> previousReversals = new HashMap<>();

    private final Set<EditId> attemptedIds = new HashSet<>();

    /** The edits that no pass has reverted yet, in execution order. */
    private final Map<EditId, RecordedEdit> pendingEdits = new LinkedHashMap<>();

    private History history;

    /** An edit before this position may have been reverted by a step that the audit trail no longer has. */
    private long journalTrimmedPosition;

    UndoRun(UndoClients clients, UndoSelection selection, boolean isPreview, Consumer<UndoProgress> onProgress) {
        this.clients = clients;
        this.selection = selection;
        this.isPreview = isPreview;
        this.onProgress = onProgress;
        laterChanges = new LaterChanges(selection);
        // The first step fails if any other follows this position, so the trail up to it names all reverted edits.
        UndoClients.JournalState journal = clients.readJournalState();
        history = openHistory(journal.position());
        target = isPreview ? new PreviewWorld(clients, journal.stepNumber()) : clients;
        steps = new StepSequence(target, clients.drawRunId(), journal.stepNumber(), onProgress);
    }

    UndoReport runPasses() {
        EditFinder.Result found = EditFinder.findEdits(history, selection);
        if (!found.edits().isEmpty()) {
            readJournal(found.edits().getFirst().id().position());
        }
        found.edits().forEach(this::addEdit);
        runPass(
                pendingEdits.values().stream()
                        .filter(RecordedEdit::startsMachineWithoutItems)
                        .toList(),
                false);
        runPass(List.copyOf(pendingEdits.values()), false);
        runPass(List.copyOf(pendingEdits.values()), true);
        return UndoReport.summarizeReversals(
                isPreview,
                reversals.values(),
                reversals.keySet().stream()
                        .filter(previousReversals::containsKey)
                        .count(),
                found.trimmedUntilMillis());
    }

    private History openHistory(long endPosition) {
        return new History(
                clients,
                endPosition,
                editId -> attemptedIds.contains(editId) || previousReversals.containsKey(editId),
                onProgress);
    }

    private void readJournal(long afterPosition) {
        AuditQuery query = AuditQuery.ofPositions(afterPosition, history.endPosition())
                .withFilter(DeltaFilter.ALL.withResources(List.of(JournalEntry.RESOURCE_ID)));
        journalTrimmedPosition = clients.scanAuditTrail(query, UndoProgress.Phase.SEARCHING, onProgress, (_, delta) -> {
                    for (Mutation mutation : delta.mutations()) {
                        if (mutation instanceof Mutation.SetCustomData(String key, byte[] value)
                                && key.equals(JournalEntry.DATA_KEY)) {
                            JournalEntry.decode(value).reversals().stream()
                                    .filter(Reversal::isApplied)
                                    .forEach(reversal -> previousReversals.put(reversal.editId(), reversal));
                        }
                    }
                })
                .trimmedPosition();
    }

    private void addEdit(RecordedEdit edit) {
        findFinalResult(edit).ifPresentOrElse(reversal -> reversals.put(edit.id(), reversal), () -> {
            attemptedIds.add(edit.id());
            laterChanges.addEdit(edit);
            pendingEdits.put(edit.id(), edit);
        });
    }

    /** {@code edits} is in execution order. */
    private void runPass(List<RecordedEdit> edits, boolean allowsMissingItems) {
        List<EditEffect> effects = laterChanges.computeEffects(history, edits);
        ClaimTable claims = selection.followsItems()
                ? ItemTracer.findClaims(history, target, effects, selection.getPlayerIds())
                : new ClaimTable();
        // Reverting a removal restarts that machine until the edit that started it is reverted. Its new steps are
        // reverted before any older edit, which could remove their containers.
        int endIndex = effects.size();
        for (int index = endIndex - 1; index > 0; index--) {
            if (startsMachine(effects.get(index)) && !startsMachine(effects.get(index - 1))) {
                if (revertEffects(effects.subList(index, endIndex), claims, allowsMissingItems)) {
                    List<RecordedEdit> machineSteps = addLastMachineSteps();
                    revertEffects(laterChanges.computeEffects(history, machineSteps), new ClaimTable(), false);
                }
                endIndex = index;
            }
        }
        if (revertEffects(effects.subList(0, endIndex), claims, allowsMissingItems)) {
            addLastMachineSteps();
        }
    }

    private boolean startsMachine(EditEffect effect) {
        return requireNonNull(pendingEdits.get(effect.id())).startsMachineWithoutItems();
    }

    /** {@code effects} is in execution order. Returns whether a machine of the running world has changed. */
    private boolean revertEffects(List<EditEffect> effects, ClaimTable claims, boolean allowsMissingItems) {
        boolean hasChangedMachines = false;
        for (Reversal reversal : steps.revertEffects(effects.reversed(), claims, allowsMissingItems)) {
            reversals.put(reversal.editId(), reversal);
            hasChangedMachines |= reversal.changes().machineCount() > 0;
            if (reversal.isApplied()) {
                pendingEdits.remove(reversal.editId());
            }
        }
        return hasChangedMachines && !isPreview;
    }

    private List<RecordedEdit> addLastMachineSteps() {
        UndoSelection laterEdits = selection.withAfterPosition(history.endPosition());
        history = openHistory(Math.max(history.endPosition(), clients.fetchLogPosition()));
        List<RecordedEdit> machineSteps = EditFinder.findEdits(history, laterEdits).edits().stream()
                .filter(edit -> edit.getCause().isMachineStep())
                .toList();
        machineSteps.forEach(this::addEdit);
        return machineSteps.stream()
                .filter(edit -> pendingEdits.containsKey(edit.id()))
                .toList();
    }

    /** Returns the result for an edit that must not be attempted. */
    private Optional<Reversal> findFinalResult(RecordedEdit edit) {
        Reversal previous = previousReversals.get(edit.id());
        if (previous != null
                || (edit.hasAllDeltas() && edit.hasOldValues() && edit.id().position() >= journalTrimmedPosition)) {
            return Optional.ofNullable(previous);
        }
        Location location = edit.streamLocations().findFirst().orElseThrow();
        return Optional.of(
                Reversal.ofSkipped(edit.id(), List.of(Conflict.ofLocation(Conflict.Kind.NOT_RECORDED, location))));
    }
}
