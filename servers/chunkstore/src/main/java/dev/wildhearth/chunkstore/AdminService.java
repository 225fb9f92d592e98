package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.feed.GenerationScheduler;
import dev.wildhearth.chunkstore.feed.LoadedChunks;
import dev.wildhearth.chunkstore.integrity.ComparisonService;
import dev.wildhearth.chunkstore.integrity.CopyHasher;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaConflict;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.GenerationProgress;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.cluster.store.StoreAdminProtocol.Refusal;
import dev.wildhearth.cluster.store.StoreAdminProtocol.Response;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers {@link StoreAdminProtocol} requests. */
final class AdminService {
    /** Before abbreviation. With ordinary pages, one client would need 6 million requests for three copies of 2 TB. */
    private static final int ABBREVIATED_PAGE_BYTES = 8 << 20;

    private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final int MAX_DEADLINE_COUNT = 64;

    private final StoreContext context;
    private final SnapshotRegistry snapshots;
    private final ComparisonService comparisons;
    private final CopyHasher hasher;
    private final GenerationScheduler generation;
    private final Metrics.Gauge backupEndTime;
    private final SequencedMap<Long, Long> deadlinesByPosition = new LinkedHashMap<>();

    AdminService(
            StoreContext context,
            SnapshotRegistry snapshots,
            ComparisonService comparisons,
            CopyHasher hasher,
            GenerationScheduler generation) {
        this.context = context;
        this.snapshots = snapshots;
        this.comparisons = comparisons;
        this.hasher = hasher;
        this.generation = generation;
        backupEndTime = context.getMetrics()
                .getGauge(
                        "store_backup_end_timestamp_seconds",
                        "Time up to which the continuous backup has every edit, or 0");
    }

    void handleRequest(StoreAdminProtocol.Request request, Consumer<Response> responder) {
        switch (request) {
            case StoreAdminProtocol.CompareCopies(long afterPosition, List<Integer> indexes) ->
                responder.accept(new StoreAdminProtocol.ComparisonStatus(
                        indexes.stream()
                                .filter(index ->
                                        index >= 0 && index < context.world().partitionCount())
                                .map(index -> comparisons.requestComparison(index, afterPosition))
                                .toList(),
                        hasher.getByteCount()));
            case StoreAdminProtocol.ListDigests(int index, long position, long startKey) ->
                awaitPosition(
                        index,
                        context.partitions()::findOpen,
                        position,
                        responder,
                        partition -> listDigests(partition, position, startKey, responder));
            case StoreAdminProtocol.CountItems(int index, long position, long startKey) ->
                scanMarker(index, position, rows -> new PartitionScanner(rows, index).countItems(startKey), responder);
            case StoreAdminProtocol.ExportResources(int index, long position, long startKey) ->
                scanMarker(
                        index,
                        position,
                        rows -> new PartitionScanner(rows, index).exportResources(startKey),
                        responder);
            case StoreAdminProtocol.ChecksumResources(int index, long position, long startKey) ->
                scanMarker(
                        index,
                        position,
                        rows -> new PartitionScanner(rows, index)
                                .exportResources(startKey)
                                .computeChecksum(),
                        responder);
            case StoreAdminProtocol.ReadAuditTrail(int index, AuditQuery query, boolean isVote) -> {
                long minPosition = query.endPosition() == AuditQuery.LATEST_POSITION ? 0 : query.endPosition();
                awaitPosition(
                        index,
                        this::findServedOrStopped,
                        minPosition,
                        responder,
                        partition -> readAuditTrail(partition, query, isVote, responder));
            }
            case StoreAdminProtocol.ReadChanges read ->
                awaitPosition(
                        read.partition(),
                        context.partitions()::findServed,
                        read.endPosition(),
                        responder,
                        partition -> readChanges(partition, read, responder));
            case StoreAdminProtocol.ExportAbbreviated(int index, long position, long startKey) ->
                scanMarker(
                        index,
                        position,
                        rows -> LoadedChunks.abbreviatePage(
                                new PartitionScanner(rows, index).exportResources(startKey, ABBREVIATED_PAGE_BYTES)),
                        responder);
            case StoreAdminProtocol.AwaitPosition(int index, long position) ->
                awaitPosition(
                        index,
                        context.partitions()::findServed,
                        position,
                        responder,
                        _ -> context.storage()
                                .submitWrite(
                                        rows -> (Response) new StoreAdminProtocol.DiskStatus(rows.getFreeDiskBytes()),
                                        status -> responder.accept(status.orElse(createNotServedRefusal(index)))));
            case StoreAdminProtocol.CheckCounted(int index) -> responder.accept(checkCounted(index));
            case StoreAdminProtocol.GenerateTerrain(GenerationPlan plan) -> responder.accept(generateTerrain(plan));
        }
    }

    private Response checkCounted(int index) {
        Partition partition = findServedOrStopped(index);
        if (partition == null) {
            return createNotServedRefusal(index);
        }
        return partition.isCounted()
                ? new StoreAdminProtocol.Counted()
                : new Refusal("the copy has not passed a comparison: partition=" + index);
    }

    private void scanMarker(
            int index, long position, SnapshotRegistry.Scan<Response> scan, Consumer<Response> responder) {
        awaitPosition(
                index,
                context.partitions()::findServed,
                position,
                responder,
                partition -> snapshots.scanSnapshot(
                        partition,
                        SnapshotRegistry.Kind.MARKER,
                        position,
                        scan,
                        page -> responder.accept(page.orElse(createMarkerRefusal(index, position)))));
    }

    private void listDigests(Partition partition, long position, long startKey, Consumer<Response> responder) {
        List<DeltaConflict> conflicts = startKey == 0 ? partition.conflicts.listConflicts(position) : List.of();
        hasher.readPage(
                partition,
                position,
                true,
                startKey,
                result -> responder.accept(result.<Response>map(
                                page -> new StoreAdminProtocol.DigestPage(page.digests(), conflicts, page.nextKey()))
                        .orElse(createMarkerRefusal(partition.index, position))));
    }

    /** The audit trail of a stopped partition holds the edits of its branches. */
    private @Nullable Partition findServedOrStopped(int index) {
        Partition partition = context.partitions().findOpen(index);
        return partition != null && (partition.isServed() || partition.history.isStopped()) ? partition : null;
    }

    private void readAuditTrail(Partition partition, AuditQuery query, boolean isVote, Consumer<Response> responder) {
        AuditQuery boundedQuery =
                query.withPositions(query.afterPosition(), Math.min(query.endPosition(), partition.getPosition()));
        AuditStatus status = partition.auditStatus;
        List<AuditStatus.Range> omittedRanges = isVote ? status.ranges() : List.of();
        // A repair can add pending records during the scan.
        var refusal = new Refusal("the audit status changed during the scan: partition=" + partition.index);
        scanFromPosition(
                partition,
                boundedQuery.endPosition(),
                rows -> new PartitionScanner(rows, partition.index).readAuditTrail(boundedQuery, omittedRanges),
                page -> responder.accept(isVote && !status.equals(partition.auditStatus) ? refusal : page));
    }

    private void readChanges(
            Partition partition, StoreAdminProtocol.ReadChanges request, Consumer<Response> responder) {
        backupEndTime.set(request.backupEndMillis() / 1000);
        AuditQuery query = AuditQuery.ofPositions(request.afterPosition(), request.endPosition());
        long branchPosition = partition.history.branchPosition();
        List<AuditStatus.Range> disputedRanges = partition.auditStatus.listRanges(AuditStatus.State.DISPUTED);
        scanForVote(
                partition,
                query,
                rows -> new PartitionScanner(rows, partition.index).readChanges(query, branchPosition, disputedRanges),
                responder);
    }

    /**
     * Refuses {@code query} if it covers pending records, which a repair can also add during the scan. A continuous backup
     * would take their omission for a permanent gap.
     */
    private void scanForVote(
            Partition partition, AuditQuery query, SnapshotRegistry.Scan<Response> scan, Consumer<Response> responder) {
        BooleanSupplier isPending =
                () -> partition.auditStatus.hasPendingRecords(query.afterPosition(), query.endPosition());
        var refusal = new StoreAdminProtocol.UnconfirmedRecords();
        if (isPending.getAsBoolean()) {
            responder.accept(refusal);
        } else {
            scanFromPosition(
                    partition,
                    query.endPosition(),
                    scan,
                    page -> responder.accept(isPending.getAsBoolean() ? refusal : page));
        }
    }

    /** Scans a snapshot that includes {@code minPosition}. */
    private void scanFromPosition(
            Partition partition, long minPosition, SnapshotRegistry.Scan<Response> scan, Consumer<Response> responder) {
        long position = snapshots.captureAtLeast(partition, minPosition);
        snapshots.scanSnapshot(
                partition,
                SnapshotRegistry.Kind.SCAN,
                position,
                scan,
                page -> responder.accept(page.orElse(createNotServedRefusal(partition.index))));
    }

    private Response generateTerrain(GenerationPlan plan) {
        GenerationProgress progress = GenerationProgress.ZERO;
        generation.requestFullSpeed();
        for (int index = 0; index < context.world().partitionCount(); index++) {
            Partition partition = context.partitions().findServed(index);
            if (partition != null) {
                generation.setPlan(partition, plan);
                GenerationState state = partition.generation;
                progress = progress.add(
                        new GenerationProgress(state.isComplete() ? 1 : 0, 1, state.chunkCount(), state.byteCount()));
            } else if (context.isAssigned(index, context.node().nodeId())) {
                progress = progress.add(new GenerationProgress(0, 1, 0, 0));
            }
        }
        return new StoreAdminProtocol.GenerationStatus(progress, generation.isDiskFull());
    }

    /** Passes the partition to {@code action} once it has applied {@code position}, or refuses the request. */
    private void awaitPosition(
            int index,
            IntFunction<@Nullable Partition> finder,
            long position,
            Consumer<Response> responder,
            Consumer<Partition> action) {
        Partition partition = finder.apply(index);
        if (partition == null) {
            responder.accept(createNotServedRefusal(index));
        } else if (partition.getPosition() >= position) {
            action.accept(partition);
        } else if (hasWaitExpired(position)) {
            responder.accept(new Refusal("position is not applied: partition=%d position=%d appliedPosition=%d"
                    .formatted(index, position, partition.getPosition())));
        } else {
            context.getLoop().schedule(POLL_INTERVAL, () -> awaitPosition(index, finder, position, responder, action));
        }
    }

    /** Requests for one position share a deadline, so that a lagging store delays a census once, not per partition. */
    private boolean hasWaitExpired(long position) {
        long nowNanos = context.getLoop().getMonotonicNanos();
        if (deadlinesByPosition.size() > MAX_DEADLINE_COUNT) {
            deadlinesByPosition.pollFirstEntry();
        }
        return nowNanos >= deadlinesByPosition.computeIfAbsent(position, _ -> nowNanos + POSITION_TIMEOUT.toNanos());
    }

    private static Response createMarkerRefusal(int partition, long position) {
        return new Refusal("marker is unknown or has expired: partition=%d position=%d".formatted(partition, position));
    }

    private Response createNotServedRefusal(int partition) {
        return new Refusal(context.partitionView()
                .getHistory(partition)
                .describeStop(partition)
                .orElse("partition is not served: partition=" + partition));
    }
}
