package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.StepWriteVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the data keys of players' records and named records that none of the deleted changes has written. */
final class ExpiredStepWrites {
    /** @param missingPosition the position up to which the players' chain may lack changes of the record */
    private record RecordHistory(long missingPosition, long[] versionsByBucket) {}

    private final Map<ResourceId, RecordHistory> historiesByRecord = new HashMap<>();

    /** Must follow the scan that found gaps from {@code startPosition} in the versions of {@code resourceIds}. */
    void readRecords(History history, Set<ResourceId> resourceIds, long startPosition) {
        UndoClients clients = history.clients();
        List<ResourceId> recordIds = resourceIds.stream()
                .filter(id -> id.isPlayer() || id.isNamedRecord())
                .sorted()
                .toList();
        if (recordIds.isEmpty()) {
            return;
        }
        // A query for the journal reads only the players' chain.
        AuditQuery query = AuditQuery.ofPositions(startPosition - 1, history.endPosition())
                .withFilter(DeltaFilter.ALL.withResources(Set.of(JournalEntry.RESOURCE_ID)));
        List<Integer> partitions = recordIds.stream()
                .map(clients.getWorld()::getPartition)
                .distinct()
                .toList();
        List<Long> missingPositions =
                clients.queryPartitions(partitions, partition -> fetchMissingPosition(clients, partition, query));
        clients.readResources(
                recordIds,
                record -> historiesByRecord.put(
                        record.getId(),
                        new RecordHistory(
                                missingPositions.get(
                                        partitions.indexOf(clients.getWorld().getPartition(record.getId()))),
                                StepWriteVersions.readVersions(record))));
    }

    /** Returns false if no deleted change has written {@code location} since {@code edit}. */
    boolean mayBeWrittenAfter(Location location, RecordedEdit edit) {
        RecordHistory record = historiesByRecord.get(location.resourceId());
        return record == null
                || location.dataKey().isEmpty()
                || record.missingPosition() >= edit.id().position()
                || location.streamWithRecordName()
                        .flatMap(written -> written.dataKey().stream())
                        .anyMatch(key -> StepWriteVersions.getMaxWriteVersion(record.versionsByBucket(), key)
                                > edit.getVersion(location.resourceId()));
    }

    /** Completes with the highest missing position of the stores that answer, or {@link Long#MAX_VALUE} if none does. */
    private static CompletableFuture<Long> fetchMissingPosition(UndoClients clients, int partition, AuditQuery query) {
        long noAnswer = -1;
        return clients.listServingStores(partition).stream()
                .map(store -> clients.getStores()
                        .readAuditTrail(store, partition, query, _ -> {})
                        .exceptionally(_ -> noAnswer))
                .reduce(
                        CompletableFuture.completedFuture(noAnswer),
                        (first, second) -> first.thenCombine(second, Math::max))
                .thenApply(position -> position == noAnswer ? Long.MAX_VALUE : position);
    }
}
