package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.undo.EditId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads the edits of a selection from the audit trail. */
final class EditFinder {
    private final History history;
    private final UndoSelection selection;
    private final Map<EditId, RecordedEdit> edits = new HashMap<>();
    private final HeapBudget budget =
            new HeapBudget("the selection does not fit the heap; divide it by time, and revert the newest part first");

    private EditFinder(History history, UndoSelection selection) {
        this.history = history;
        this.selection = selection;
    }

    /** Returns the edits in execution order. {@code onKeptEdit} gets those of {@link UndoSelection#keepsSessionEdit} instead. */
    static List<RecordedEdit> findEdits(History history, UndoSelection selection, Consumer<RecordedEdit> onKeptEdit) {
        return new EditFinder(history, selection).readEdits(onKeptEdit);
    }

    private List<RecordedEdit> readEdits(Consumer<RecordedEdit> onKeptEdit) {
        AuditQuery query = selection.query();
        var scan = new CheckedScan(
                history.clients(),
                query.withPositions(query.afterPosition(), history.endPosition()),
                UndoProgress.Phase.SEARCHING,
                history.onProgress(),
                (editId, delta) -> {
                    if (editId.position() <= selection.lastPosition() && selectsEdit(delta)) {
                        addDelta(editId, delta);
                    }
                });
        history.readEdits(
                edits.values().stream()
                        .filter(edit -> !edit.hasAllDeltas())
                        .map(RecordedEdit::id)
                        .collect(Collectors.toSet()),
                query.filter().withRectangle(null).withResources(List.of()),
                UndoProgress.Phase.SEARCHING,
                this::addDelta);
        edits.values().stream().filter(selection::keepsSessionEdit).forEach(onKeptEdit);
        edits.values().removeIf(selection::keepsSessionEdit);
        edits.values().stream().filter(RecordedEdit::hasAllDeltas).forEach(RecordedEdit::separateEntities);
        edits.values().removeIf(edit -> edit.deltas().values().stream().noneMatch(this::hasRevertedMutation));
        scan.getCoverage().trimmedUntilMillis().ifPresent(history.onTrimming()::accept);
        List<RecordedEdit> sortedEdits = RecordedEdit.sortByExecution(edits.values());
        if (!sortedEdits.isEmpty()) {
            scan.requirePermanentOmissions(sortedEdits.getFirst().id().position());
        }
        return sortedEdits;
    }

    /** An outcome, a quota total or a scheduled block update does not change a selected resource's contents. */
    private boolean selectsEdit(ResourceDelta delta) {
        ResourceDelta.Cause cause = delta.cause();
        DeltaFilter filter = selection.query().filter();
        boolean selectsResource =
                filter.resourceIds().length > 0 || filter.rectangle().isPresent();
        return !cause.isUndoStep()
                && !cause.isErasure()
                && (cause.ruleId() != ResourceDelta.Cause.CROSSING_RULE_ID || hasRevertedMutation(delta))
                && (selection.getPlayerIds().isEmpty()
                        || selection.getPlayerIds().contains(cause.getAuthorId()))
                && (hasRevertedMutation(delta) || (cause.deltaCount() > 1 && !selectsResource));
    }

    /** A stored delta that sets no entity's version only moves entities. */
    private boolean hasRevertedMutation(ResourceDelta delta) {
        boolean changesEntity = delta.resourceId().isEntity() || EntityDeltas.hasVersions(delta);
        // An import is selected only to be reported.
        return delta.findReplacedBlocks().isPresent()
                || delta.mutations().stream()
                        .anyMatch(mutation -> selection.revertsMutation(mutation)
                                && (changesEntity || !EntityMutations.concernsEntity(mutation)));
    }

    private void addDelta(EditId editId, ResourceDelta delta) {
        if (edits.computeIfAbsent(editId, RecordedEdit::new).deltas().put(delta.resourceId(), delta) == null) {
            budget.addDelta(delta);
        }
    }
}
