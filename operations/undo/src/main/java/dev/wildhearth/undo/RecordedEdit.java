package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A selected edit, with the deltas that have been read so far. */
record RecordedEdit(EditId id, SortedMap<ResourceId, ResourceDelta> deltas) {
    RecordedEdit(EditId id) {
        this(id, new TreeMap<>());
    }

    ResourceDelta.Cause getCause() {
        return requireNonNull(deltas.firstEntry()).getValue().cause();
    }

    boolean hasAllDeltas() {
        return streamStoredIds().count() == getCause().deltaCount();
    }

    /** Returns the changed resources other than entities. */
    Stream<ResourceId> streamStoredIds() {
        return deltas.keySet().stream().filter(resourceId -> !resourceId.isEntity());
    }

    /** Moves the changes of entities into deltas of their own. Requires {@link #hasAllDeltas}. */
    void separateEntities() {
        List<ResourceDelta> entityDeltas = EntityDeltas.extractEntities(deltas.values());
        deltas.replaceAll((_, delta) -> EntityDeltas.removeEntities(delta));
        entityDeltas.forEach(delta -> deltas.put(delta.resourceId(), delta));
    }

    /** An import records no old blocks. */
    boolean hasOldValues() {
        return !getCause().isImport() && deltas.values().stream().anyMatch(delta -> delta.oldValues().length > 0);
    }

    /** Returns the version of {@code resourceId} after the edit. */
    long getVersion(ResourceId resourceId) {
        return requireNonNull(deltas.get(resourceId)).version();
    }

    /** Returns the machine that made the edit, if the audit trail names one. */
    Optional<Location> findMachine() {
        return deltas.values().stream()
                .flatMap(delta -> delta.listReversibleMutations().stream()
                        .filter(mutation -> mutation instanceof Mutation.SetBlockData set
                                && set.key().equals(UndoKeys.MACHINE_STEP))
                        .map(mutation -> Location.of(delta.resourceId(), mutation)))
                .findFirst();
    }

    Stream<Location> streamLocations() {
        return deltas.values().stream()
                .flatMap(delta -> delta.listReversibleMutations().stream()
                        .map(mutation -> Location.of(delta.resourceId(), mutation)));
    }

    /** Returns {@code edits} in an order in which they could have run. */
    static List<RecordedEdit> sortByExecution(Collection<RecordedEdit> edits) {
        var batches = new TreeMap<Long, List<RecordedEdit>>();
        edits.forEach(edit -> batches.computeIfAbsent(edit.id.position(), _ -> new ArrayList<>())
                .add(edit));
        return batches.values().stream()
                .flatMap(batch -> sortBatch(batch).stream())
                .toList();
    }

    /** The edits of a batch share its position, so only the versions of their common resources order them. */
    private static List<RecordedEdit> sortBatch(List<RecordedEdit> batch) {
        var queues = new HashMap<ResourceId, TreeMap<Long, RecordedEdit>>();
        for (RecordedEdit edit : batch) {
            edit.deltas.forEach((resourceId, delta) ->
                    queues.computeIfAbsent(resourceId, _ -> new TreeMap<>()).put(delta.version(), edit));
        }
        batch.sort(Comparator.comparingLong((RecordedEdit edit) -> edit.id.playerId())
                .thenComparingLong(edit -> edit.id.sequenceNumber()));
        var sortedEdits = new ArrayList<RecordedEdit>();
        var candidates = new ArrayDeque<>(batch);
        while (!candidates.isEmpty()) {
            RecordedEdit edit = candidates.remove();
            List<SequencedCollection<RecordedEdit>> editQueues = edit.deltas.keySet().stream()
                    .map(id -> requireNonNull(queues.get(id)).sequencedValues())
                    .toList();
            if (editQueues.stream()
                    .allMatch(queue -> !queue.isEmpty() && queue.getFirst().id.equals(edit.id))) {
                sortedEdits.add(edit);
                for (SequencedCollection<RecordedEdit> queue : editQueues) {
                    queue.removeFirst();
                    if (!queue.isEmpty()) {
                        candidates.add(queue.getFirst());
                    }
                }
            }
        }
        return sortedEdits;
    }
}
