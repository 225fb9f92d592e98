package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The audit trail up to {@code endPosition}.
 *
 * @param onTrimming receives the time up to which a read may have missed records
 */
record History(UndoClients clients, long endPosition, LongConsumer onTrimming, Consumer<UndoProgress> onProgress) {
    /** Each page's request and response repeat the positions of a query. */
    private static final int MAX_QUERY_POSITIONS = 20_000;

    /** Returns this history for reads before the selected range, whose gaps do not make a report incomplete. */
    History withoutTrimmingReports() {
        return new History(clients, endPosition, _ -> {}, onProgress);
    }

    /** Returns queries that together select the batches at {@code positions}, in ascending order. */
    static List<AuditQuery> listBatchQueries(long[] positions) {
        long[] sortedPositions = Arrays.stream(positions).sorted().distinct().toArray();
        return IntStream.iterate(0, index -> index < sortedPositions.length, index -> index + MAX_QUERY_POSITIONS)
                .mapToObj(index -> AuditQuery.ofBatches(Arrays.copyOfRange(
                        sortedPositions, index, Math.min(sortedPositions.length, index + MAX_QUERY_POSITIONS))))
                .toList();
    }

    /** Returns those of {@code editIds} that the trail has with all deltas and old values, in execution order. */
    List<RecordedEdit> readRecordedEdits(Set<EditId> editIds) {
        var edits = new HashMap<EditId, RecordedEdit>();
        readWholeEdits(
                editIds,
                (editId, delta) -> edits.computeIfAbsent(editId, RecordedEdit::new)
                        .deltas()
                        .put(delta.resourceId(), delta));
        edits.values().removeIf(edit -> !edit.hasAllDeltas() || !edit.hasOldValues());
        return RecordedEdit.sortByExecution(edits.values());
    }

    /** Reads all deltas of {@code editIds}, with those of entities in the form of {@link EntityDeltas}. */
    void readWholeEdits(Set<EditId> editIds, BiConsumer<EditId, ResourceDelta> consumer) {
        var entitySources = new HashMap<EditId, List<ResourceDelta>>();
        readEdits(editIds, DeltaFilter.ALL, UndoProgress.Phase.TRACING, (editId, delta) -> {
            consumer.accept(editId, EntityDeltas.removeEntities(delta));
            addEntitySource(editId, delta, entitySources);
        });
        entitySources.forEach((editId, deltas) ->
                EntityDeltas.extractEntities(deltas).forEach(delta -> consumer.accept(editId, delta)));
    }

    /** Reads the stored deltas that match {@code filter} in the batches of {@code editIds}, and ignores other edits. */
    void readEdits(
            Set<EditId> editIds,
            DeltaFilter filter,
            UndoProgress.Phase phase,
            BiConsumer<EditId, ResourceDelta> consumer) {
        for (AuditQuery query :
                listBatchQueries(editIds.stream().mapToLong(EditId::position).toArray())) {
            var scan = new CheckedScan(clients, query.withFilter(filter), phase, onProgress, (editId, delta) -> {
                if (editIds.contains(editId)) {
                    consumer.accept(editId, delta);
                }
            });
            scan.requirePermanentOmissions(query.positions()[0]);
        }
    }

    /**
     * Reads the changes of {@code resourceIds} from {@code startPosition}, with those of entities in the form of {@link
     * EntityDeltas}. If retention has reached that range, it returns each resource's highest version that was not read. For
     * an entity that is the highest below one that was read; an undo step detects later ones.
     */
    Map<ResourceId, Long> readChanges(
            Set<ResourceId> resourceIds, long startPosition, BiConsumer<EditId, ResourceDelta> consumer) {
        if (resourceIds.isEmpty() || startPosition > endPosition) {
            return Map.of();
        }
        var lastVersions = new HashMap<ResourceId, Long>();
        var lostVersions = new HashMap<ResourceId, Long>();
        BiConsumer<ResourceId, Long> onVersion = (resourceId, version) -> {
            if (version - 1 > lastVersions.getOrDefault(resourceId, 0L)) {
                lostVersions.put(resourceId, version - 1);
            }
            lastVersions.put(resourceId, version);
        };
        BiConsumer<EditId, ResourceDelta> onDelta = (editId, delta) -> {
            if (resourceIds.contains(delta.resourceId())) {
                onVersion.accept(delta.resourceId(), delta.version());
                if (!delta.cause().isUndoStep()) {
                    consumer.accept(editId, delta);
                }
            }
        };
        var entitySources = new HashMap<EditId, List<ResourceDelta>>();
        HeapBudget budget = HeapBudget.createForLaterChanges();
        AuditScan.Coverage coverage = scanResources(resourceIds, startPosition - 1, endPosition, (editId, delta) -> {
            onDelta.accept(editId, EntityDeltas.removeEntities(delta));
            if (namesEntity(delta, resourceIds)) {
                budget.addDelta(delta);
                addEntitySource(editId, delta, entitySources);
            }
        });
        entitySources.entrySet().stream()
                .flatMap(edit -> EntityDeltas.extractEntities(edit.getValue()).stream()
                        .map(delta -> Map.entry(edit.getKey(), delta)))
                .sorted(Comparator.comparingLong(change -> change.getValue().version()))
                .forEachOrdered(change -> onDelta.accept(change.getKey(), change.getValue()));
        if (coverage.trimmedPosition() == 0) {
            return Map.of();
        }
        coverage.trimmedUntilMillis().ifPresent(onTrimming::accept);
        // Only the present versions show whether the last changes in the range are missing.
        var presentVersions = new HashMap<ResourceId, Long>();
        var storedIds = new TreeSet<>(resourceIds);
        storedIds.removeIf(ResourceId::isEntity);
        if (!storedIds.isEmpty()) {
            clients.readResources(storedIds, resource -> presentVersions.put(resource.getId(), resource.getVersion()));
            scanResources(
                    storedIds,
                    endPosition,
                    clients.fetchLogPosition(),
                    (_, delta) -> onVersion.accept(delta.resourceId(), delta.version()));
        }
        presentVersions.forEach((resourceId, version) -> onVersion.accept(resourceId, version + 1));
        return lostVersions;
    }

    private static boolean namesEntity(ResourceDelta delta, Set<ResourceId> resourceIds) {
        return delta.mutations().stream()
                .anyMatch(mutation -> mutation instanceof Mutation.SetEntityVersion set
                        && resourceIds.contains(ResourceId.ofEntity(set.entityId())));
    }

    private static void addEntitySource(EditId editId, ResourceDelta delta, Map<EditId, List<ResourceDelta>> sources) {
        if (EntityDeltas.hasVersions(delta) && !delta.cause().isUndoStep()) {
            sources.computeIfAbsent(editId, _ -> new ArrayList<>(2)).add(delta);
        }
    }

    private AuditScan.Coverage scanResources(
            Set<ResourceId> resourceIds,
            long afterPosition,
            long lastPosition,
            BiConsumer<EditId, ResourceDelta> consumer) {
        AuditQuery query = AuditQuery.ofPositions(afterPosition, lastPosition)
                .withFilter(DeltaFilter.ALL.withResources(resourceIds));
        return scanRange(query, UndoProgress.Phase.TRACING, consumer);
    }

    /** Fails if the scan omits records that another may return. */
    AuditScan.Coverage scanRange(
            AuditQuery query, UndoProgress.Phase phase, BiConsumer<EditId, ResourceDelta> consumer) {
        var scan = new CheckedScan(clients, query, phase, onProgress, consumer);
        scan.requirePermanentOmissions(query.afterPosition() + 1);
        return scan.getCoverage();
    }
}
