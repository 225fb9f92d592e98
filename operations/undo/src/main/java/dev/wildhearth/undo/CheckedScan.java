package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A scan of the audit trail that can tell whether its omissions are permanent. After a temporary one, an undo would revert
 * older edits before the omitted ones, which a later undo cannot correct.
 */
final class CheckedScan {
    private final UndoClients clients;
    private final AuditQuery query;

    /** By resource: the first and last version of each range that was read. A scan of all its changes needs one entry. */
    private final Map<ResourceId, NavigableMap<Long, Long>> versionRanges = new HashMap<>();

    private final AuditScan.Coverage coverage;

    /** Runs the scan. See {@link UndoClients#scanAuditTrail}. */
    CheckedScan(
            UndoClients clients,
            AuditQuery query,
            UndoProgress.Phase phase,
            Consumer<UndoProgress> onProgress,
            BiConsumer<EditId, ResourceDelta> consumer) {
        this.clients = clients;
        this.query = query;
        coverage = clients.scanAuditTrail(query, phase, onProgress, (editId, delta) -> {
            addVersion(delta);
            consumer.accept(editId, delta);
        });
    }

    AuditScan.Coverage getCoverage() {
        return coverage;
    }

    /** Fails if the scan has omitted records from {@code startPosition} that another scan may return. */
    void requirePermanentOmissions(long startPosition) {
        List<Integer> partitions = coverage.missingPositions().entrySet().stream()
                .filter(entry -> entry.getValue() >= startPosition)
                .map(Map.Entry::getKey)
                .toList();
        if (partitions.isEmpty()) {
            return;
        }
        AuditQuery range = query.withPositions(startPosition - 1, query.endPosition());
        int index = clients.queryPartitions(partitions, partition -> checkUnconfirmedRecords(partition, range))
                .indexOf(true);
        // A store that answers now may have returned after the scan.
        var hasNewDelta = new AtomicBoolean();
        Map<Integer, Long> missingPositions = clients.scanAuditTrail(
                        range, UndoProgress.Phase.SEARCHING, _ -> {}, (_, delta) -> {
                            if (!wasRead(delta)) {
                                hasNewDelta.set(true);
                            }
                        })
                .missingPositions();
        if (hasNewDelta.get() || partitions.stream().anyMatch(partition -> !missingPositions.containsKey(partition))) {
            throw new UndoException(
                    "a store has confirmed audit records since the undo read them; run the command again");
        }
        if (index >= 0) {
            throw new UndoException(
                    "an unavailable store, or one that has just returned, must confirm audit records that the undo needs; check"
                            + " `cluster status`, and run the command again once it serves: partition="
                            + partitions.get(index));
        }
    }

    /**
     * Completes with whether the stores may still confirm an omission: no copy has deleted the last omitted record, every copy
     * has an omitted delta of {@code range}, or one has and another does not answer.
     */
    private CompletableFuture<Boolean> checkUnconfirmedRecords(int partition, AuditQuery range) {
        long missingPosition = coverage.missingPositions().getOrDefault(partition, 0L);
        List<NodeId> stores = clients.listServingStores(partition);
        var storesWithOmissions = new HashSet<NodeId>();
        var isDeleted = new AtomicBoolean();
        CompletableFuture<?>[] reads = stores.stream()
                .map(store -> clients.getStores()
                        .readAuditTrail(store, partition, range, record -> {
                            if (isOmitted(record)) {
                                storesWithOmissions.add(store);
                            }
                        })
                        .thenAccept(
                                trimmedPosition -> isDeleted.compareAndSet(false, trimmedPosition >= missingPosition)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(reads)
                .handle((_, failure) ->
                        !isDeleted.get() || storesWithOmissions.size() >= (failure == null ? stores.size() : 1));
    }

    private boolean isOmitted(AuditRecord record) {
        return record.decodeDeltas().stream().anyMatch(delta -> !wasRead(delta));
    }

    private void addVersion(ResourceDelta delta) {
        NavigableMap<Long, Long> ranges = versionRanges.computeIfAbsent(delta.resourceId(), _ -> new TreeMap<>());
        Map.Entry<Long, Long> range = ranges.floorEntry(delta.version());
        long firstVersion = range != null && range.getValue() >= delta.version() - 1 ? range.getKey() : delta.version();
        ranges.merge(firstVersion, delta.version(), Math::max);
    }

    private boolean wasRead(ResourceDelta delta) {
        Map.Entry<Long, Long> range = versionRanges
                .getOrDefault(delta.resourceId(), Collections.emptyNavigableMap())
                .floorEntry(delta.version());
        return range != null && range.getValue() >= delta.version();
    }
}
