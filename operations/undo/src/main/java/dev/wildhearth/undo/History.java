package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The audit trail up to {@code endPosition}.
 *
 * @param onTrimming receives the time up to which a read may have missed records
 */
record History(UndoClients clients, long endPosition, LongConsumer onTrimming, Consumer<UndoProgress> onProgress) {
    /** Each page's request and response repeat the positions of a query. */
    private static final int MAX_QUERY_POSITIONS = 20_000;

    /** Reads the deltas that match {@code filter} in the batches of {@code editIds}, and ignores other edits. */
    void readEdits(
            Set<EditId> editIds,
            DeltaFilter filter,
            UndoProgress.Phase phase,
            BiConsumer<EditId, ResourceDelta> consumer) {
        long[] positions =
                editIds.stream().mapToLong(EditId::position).sorted().distinct().toArray();
        for (int index = 0; index < positions.length; index += MAX_QUERY_POSITIONS) {
            AuditQuery query = AuditQuery.ofBatches(
                    Arrays.copyOfRange(positions, index, Math.min(positions.length, index + MAX_QUERY_POSITIONS)));
            var scan = new CheckedScan(clients, query.withFilter(filter), phase, onProgress, (editId, delta) -> {
                if (editIds.contains(editId)) {
                    consumer.accept(editId, delta);
                }
            });
            scan.requirePermanentOmissions(positions[index]);
        }
    }

    /**
     * Reads the changes of {@code resourceIds} from {@code startPosition}. If retention has reached that range, it returns
     * each resource's highest version that was not read.
     */
    Map<ResourceId, Long> readChanges(
            Set<ResourceId> resourceIds, long startPosition, BiConsumer<EditId, ResourceDelta> consumer) {
        if (resourceIds.isEmpty()) {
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
        AuditScan.Coverage coverage = scanResources(resourceIds, startPosition - 1, endPosition, (editId, delta) -> {
            onVersion.accept(delta.resourceId(), delta.version());
            if (!delta.cause().isUndoStep()) {
                consumer.accept(editId, delta);
            }
        });
        if (coverage.trimmedPosition() == 0) {
            return Map.of();
        }
        coverage.trimmedUntilMillis().ifPresent(onTrimming::accept);
        // Only the present versions show whether the last changes in the range are missing.
        var presentVersions = new HashMap<ResourceId, Long>();
        clients.readResources(
                new TreeSet<>(resourceIds), resource -> presentVersions.put(resource.getId(), resource.getVersion()));
        scanResources(
                resourceIds,
                endPosition,
                clients.fetchLogPosition(),
                (_, delta) -> onVersion.accept(delta.resourceId(), delta.version()));
        presentVersions.forEach((resourceId, version) -> onVersion.accept(resourceId, version + 1));
        return lostVersions;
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
