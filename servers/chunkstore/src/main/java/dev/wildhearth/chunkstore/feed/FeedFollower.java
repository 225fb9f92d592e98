package dev.wildhearth.chunkstore.feed;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.cache.Checkpointer;
import dev.wildhearth.chunkstore.cache.ResourceCache;
import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.CustomDataDemand;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.Resource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Processes each partition's feed events in order. A record waits until its resources are in the cache; their loads
 * start as it arrives, so the misses of queued records overlap. Only a partition's next record pins its resources,
 * because their sizes are unknown until they are loaded.
 */
public final class FeedFollower implements RecordFeed.Listener, PartitionTable.Listener {
    /** A copy is caught up once it reaches a position that was the end of the log at most this long ago. */
    private static final long CATCH_UP_NANOS = Duration.ofMillis(250).toNanos();

    /** That limit doubles up to this one whenever a copy fails to gain on the log, since a constant lag would never meet it. */
    private static final long MAX_CATCH_UP_NANOS = Duration.ofSeconds(8).toNanos();
    /** The assumed memory of a queued delta and the request that loads its resource. */
    private static final int QUEUED_DELTA_BYTES = 1024;

    /** A record, a marker or a load step. */
    private static final class Event {
        final Cursor cursor;
        final AuditRecord record;
        final boolean isMarker;
        final List<DeltaOutline> deltas;

        /** By delta. The first {@link #pinnedCount} are pinned, and the others are null or hints for the cache. */
        final @Nullable CacheEntry[] entries;

        int pinnedCount;
        int loadedCount;

        /** The partition's next event. */
        @Nullable
        Event next;

        /** The highest watermark that arrived before the next event. */
        long watermark;

        /** Whether the event is a load step, whose effects do not pass through {@link #deltas}. */
        boolean isLoadStep;

        /** Present until the load step has started. */
        @Nullable
        LoadStep pendingLoadStep;

        Event(Cursor cursor, AuditRecord record, boolean isMarker) {
            this.cursor = cursor;
            this.record = record;
            this.isMarker = isMarker;
            deltas = DeltaOutline.readAll(record.deltas());
            entries = new CacheEntry[deltas.size()];
        }

        boolean isLoaded() {
            while (loadedCount < pinnedCount
                    && requireNonNull(entries[loadedCount]).isLoadedFor(deltas.get(loadedCount))) {
                loadedCount++;
            }
            return loadedCount == deltas.size();
        }

        long estimateHeapBytes() {
            return 2L * record.deltas().length + (long) QUEUED_DELTA_BYTES * deltas.size();
        }
    }

    private static final class Cursor {
        final Partition partition;

        /** The ends of the queue of events. It is linked, so that a record touches no further cache line. */
        @Nullable
        Event firstEvent;

        @Nullable
        Event lastEvent;

        long catchUpPosition = -1;
        long catchUpStartNanos;
        long catchUpLimitNanos = CATCH_UP_NANOS;
        long previousLagNanos = Long.MAX_VALUE;

        Cursor(Partition partition) {
            this.partition = partition;
        }
    }

    private final StoreContext context;
    private final ResourceCache cache;
    private final ResourceLoader loader;
    private final Checkpointer checkpointer;
    private final RecordApplier applier;
    private final SnapshotRegistry snapshots;
    private final BulkLoader bulkLoader;
    private final @Nullable Cursor[] cursors;
    private final RecordFeed feed;

    /** Records are admitted in groups, so that the CPU cache misses on their resources overlap. */
    private final List<Event> arrivals = new ArrayList<>();

    private final LongArrayList arrivedResourceIds = new LongArrayList();
    private final Pacer admissionPacer;

    /** The cursors whose next record waits for a flush to free memory, in order of arrival. */
    private final LinkedHashSet<Cursor> blockedCursors = new LinkedHashSet<>();

    private final Pacer resumePacer;

    private long queuedBytes;
    private boolean isPaused;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public FeedFollower(
            StoreContext context,
            ResourceCache cache,
            ResourceLoader loader,
            Checkpointer checkpointer,
            RecordApplier applier,
            SnapshotRegistry snapshots,
            Function<RecordFeed.Listener, RecordFeed> feedFactory) {
        this.context = context;
        this.cache = cache;
        this.loader = loader;
        this.checkpointer = checkpointer;
        this.applier = applier;
        this.snapshots = snapshots;
        bulkLoader = new BulkLoader(context, cache, loader, checkpointer);
        cursors = new Cursor[context.world().partitionCount()];
        admissionPacer = new Pacer(context.getLoop(), Duration.ZERO, this::admitArrivals);
        resumePacer = new Pacer(context.getLoop(), Duration.ZERO, this::resumeBlockedCursors);
        feed = feedFactory.apply(this);
        checkpointer.setFlushListener(partition -> {
            loader.resumeDeferredLoads();
            reportFlush(partition);
        });
        context.partitions().addListener(this);
    }

    public void followPartition(Partition partition) {
        cursors[partition.index] = new Cursor(partition);
        feed.followPartition(partition.index, partition.getPosition());
        reportFlush(partition);
    }

    /** Returns whether every event of {@code partition} is applied. */
    public boolean isIdle(Partition partition) {
        return getCursor(partition.index).firstEvent == null;
    }

    /** Returns the highest known position of the log, or -1. */
    public long getLogPosition() {
        return feed.getLogPosition();
    }

    public void stopReports(Runnable onStopped) {
        feed.stopReports(onStopped);
    }

    public ComparisonLog getComparisonLog() {
        return feed.getComparisonLog();
    }

    public void reportLost(int partition) {
        feed.reportLost(partition);
    }

    public void reportFlush(Partition partition) {
        if (partition.status.branchPosition() > 0) {
            feed.reportBranch(partition.index, partition.status.branchPosition());
        }
        if (!partition.isClosed() && !partition.isTruncated) {
            if (partition.isCounted() && !isDelayingMove(partition)) {
                feed.reportFlushed(partition.index, partition.flushedPosition);
            } else {
                feed.reportUnverified(partition.index, partition.flushedPosition);
            }
        }
        updateFlowControl();
    }

    /** A joining copy may need the store that it replaces to outvote its source's audit records. */
    private boolean isDelayingMove(Partition partition) {
        return (partition.hasPendingAuditRecords() || partition.auditStatusWriteCount > 0)
                && !partition.isAuditComparisonStalled
                && !context.partitionView()
                        .getServingStores(partition.index)
                        .contains(context.node().nodeId());
    }

    @Override
    public void onClosed(Partition partition) {
        Cursor cursor = getCursor(partition.index);
        while (cursor.firstEvent != null) {
            releaseEvent(dequeueEvent(cursor));
        }
        cursors[partition.index] = null;
        feed.unfollowPartition(partition.index);
        updateFlowControl();
    }

    @Override
    public void onRecord(int partition, long position, long wallClockMillis, byte[] deltas) {
        var event = new Event(getCursor(partition), new AuditRecord(position, wallClockMillis, deltas), false);
        for (int index = 0; index < event.deltas.size(); index++) {
            arrivedResourceIds.add(event.deltas.get(index).getResourceId().value());
        }
        arrivals.add(event);
        if (arrivedResourceIds.size() >= Resource.PREFETCH_COUNT) {
            admitArrivals();
        } else {
            admissionPacer.requestRun();
        }
    }

    @Override
    public void onMarker(int partition, long position) {
        admitArrivals();
        enqueueEvent(new Event(getCursor(partition), new AuditRecord(position, 0, new byte[0]), true));
    }

    @Override
    public void onLoadStep(int partition, long position, LoadStep step) {
        admitArrivals();
        var event = new Event(getCursor(partition), new AuditRecord(position, 0, new byte[0]), false);
        event.isLoadStep = true;
        event.pendingLoadStep = step;
        enqueueEvent(event);
    }

    @Override
    public void onWatermark(int partition, long position) {
        admitArrivals();
        Cursor cursor = getCursor(partition);
        cursor.partition.hasWatermark = true;
        if (cursor.lastEvent == null) {
            applier.advancePosition(cursor.partition, position);
            checkCatchUp(cursor);
        } else {
            cursor.lastEvent.watermark = position;
        }
    }

    @Override
    public void onTruncated(int partition) {
        admitArrivals();
        context.partitions().markTruncated(getCursor(partition).partition);
    }

    @Override
    public void onHistoryDiscarded(int index) {
        context.partitions().reportDiscardedHistory(getCursor(index).partition);
    }

    @Override
    public void onHistoryUnconfirmed(int index) {
        context.partitions().reportUnconfirmedHistory(getCursor(index).partition);
    }

    @Override
    public void onBranchChosen(int index, long branchPosition) {
        Partition partition = getCursor(index).partition;
        context.partitions()
                .applyChange(
                        partition,
                        () -> partition.feedBranchPosition = Math.max(partition.feedBranchPosition, branchPosition));
    }

    private Cursor getCursor(int partition) {
        return requireNonNull(cursors[partition], "the feed delivered an event of a partition that is not followed");
    }

    private void admitArrivals() {
        if (arrivals.isEmpty()) {
            return;
        }
        @Nullable CacheEntry[] hints = cache.prefetchResources(arrivedResourceIds);
        arrivedResourceIds.clear();
        prefetchAuditTrails();
        int hintIndex = 0;
        for (int index = 0; index < arrivals.size(); index++) {
            Event event = arrivals.get(index);
            for (int deltaIndex = 0; deltaIndex < event.entries.length; deltaIndex++) {
                event.entries[deltaIndex] = hints[hintIndex++];
            }
            if (!event.cursor.partition.isClosed()) {
                admitArrival(event);
            }
        }
        arrivals.clear();
        applier.updateMetrics();
    }

    private void prefetchAuditTrails() {
        int sum = 0;
        for (int index = 0; index < arrivals.size(); index++) {
            Event event = arrivals.get(index);
            sum += event.deltas.isEmpty()
                    ? 0
                    : event.cursor.partition.auditTrail.prefetchBlockEnd(event.deltas.getFirst());
        }
        prefetchSum += sum;
    }

    private void admitArrival(Event event) {
        if (event.cursor.firstEvent != null) {
            for (int index = 0; index < event.entries.length && !checkpointer.isFull(); index++) {
                cache.unpinEntry(pinAndLoadEntry(event, index));
            }
            // A hint would keep an evicted entry in memory.
            Arrays.fill(event.entries, null);
        }
        enqueueEvent(event);
    }

    private CacheEntry pinAndLoadEntry(Event event, int index) {
        DeltaOutline delta = event.deltas.get(index);
        CacheEntry entry = cache.pinEntry(event.cursor.partition, delta.getResourceId(), event.entries[index]);
        entry.isRetained = true;
        if (!entry.isLoadedFor(delta)) {
            requestLoad(event.cursor, entry, CustomDataDemand.ofDelta(delta));
        }
        return entry;
    }

    /** Returns whether {@code event} can be applied. Otherwise {@link #processEvents} runs after a load or a flush. */
    private boolean prepareEvent(Event event) {
        if (!event.deltas.isEmpty() && checkpointer.isFull()) {
            unpinEntries(event);
            Arrays.fill(event.entries, null);
            blockedCursors.add(event.cursor);
            return false;
        }
        for (; event.pinnedCount < event.entries.length; event.pinnedCount++) {
            event.entries[event.pinnedCount] = pinAndLoadEntry(event, event.pinnedCount);
        }
        return event.isLoaded();
    }

    private void resumeBlockedCursors() {
        while (!blockedCursors.isEmpty() && !checkpointer.isFull()) {
            resumeCursor(blockedCursors.removeFirst());
        }
    }

    private void requestLoad(Cursor cursor, CacheEntry entry, CustomDataDemand demand) {
        if (entry.feedDemand == null || entry.feedDemand.compareTo(demand) < 0) {
            entry.feedDemand = demand;
            loader.loadState(cursor.partition, entry.getId(), demand, (_, _) -> resumeCursor(cursor));
        }
    }

    private void resumeCursor(Cursor cursor) {
        processEvents(cursor);
        applier.updateMetrics();
    }

    private static Event dequeueEvent(Cursor cursor) {
        Event event = requireNonNull(cursor.firstEvent);
        cursor.firstEvent = event.next;
        cursor.lastEvent = event.next == null ? null : cursor.lastEvent;
        return event;
    }

    private void enqueueEvent(Event event) {
        Cursor cursor = event.cursor;
        if (cursor.lastEvent == null) {
            cursor.firstEvent = event;
        } else {
            cursor.lastEvent.next = event;
        }
        cursor.lastEvent = event;
        queuedBytes += event.estimateHeapBytes();
        processEvents(cursor);
    }

    private void processEvents(Cursor cursor) {
        Partition partition = cursor.partition;
        if (partition.isClosed()) {
            return;
        }
        while (cursor.firstEvent != null && prepareEvent(cursor.firstEvent)) {
            if (cursor.firstEvent.isLoadStep) {
                startLoadStep(cursor, cursor.firstEvent);
                break;
            }
            Event event = dequeueEvent(cursor);
            if (event.isMarker) {
                snapshots.captureMarker(partition, event.record.position());
            } else {
                applier.applyRecord(partition, event.record, event.deltas, event.entries);
            }
            releaseEvent(event);
            applier.advancePosition(partition, Math.max(event.record.position(), event.watermark));
        }
        checkCatchUp(cursor);
        updateFlowControl();
    }

    /** The event stays at the head of the queue, and so holds back later ones, until the step is applied. */
    private void startLoadStep(Cursor cursor, Event event) {
        LoadStep step = event.pendingLoadStep;
        if (step != null) {
            event.pendingLoadStep = null;
            bulkLoader.applyStep(cursor.partition, step, event.record.position(), () -> {
                releaseEvent(dequeueEvent(cursor));
                applier.advancePosition(cursor.partition, Math.max(event.record.position(), event.watermark));
                resumeCursor(cursor);
            });
        }
    }

    private void unpinEntries(Event event) {
        for (int index = 0; index < event.pinnedCount; index++) {
            cache.unpinEntry(requireNonNull(event.entries[index]));
        }
        event.pinnedCount = 0;
        event.loadedCount = 0;
    }

    private void releaseEvent(Event event) {
        unpinEntries(event);

        queuedBytes -= event.estimateHeapBytes();
    }

    private void checkCatchUp(Cursor cursor) {
        Partition partition = cursor.partition;
        if (partition.isCaughtUp || partition.isTruncated || partition.getPosition() < cursor.catchUpPosition) {
            return;
        }
        long nowNanos = context.getLoop().getMonotonicNanos();
        long lagNanos = cursor.catchUpPosition >= 0 ? nowNanos - cursor.catchUpStartNanos : Long.MAX_VALUE;
        boolean isRecent = lagNanos <= cursor.catchUpLimitNanos;
        if (cursor.catchUpPosition >= 0 && lagNanos >= cursor.previousLagNanos) {
            cursor.catchUpLimitNanos = Math.min(2 * cursor.catchUpLimitNanos, MAX_CATCH_UP_NANOS);
        }
        cursor.previousLagNanos = lagNanos;
        cursor.catchUpPosition = feed.getLogPosition();
        cursor.catchUpStartNanos = nowNanos;
        if (isRecent
                || (!isPaused && cursor.catchUpPosition >= 0 && partition.getPosition() >= cursor.catchUpPosition)) {
            context.partitions().markCaughtUp(partition);
        }
    }

    /** Pauses the feed while memory that cannot be evicted fills the cache. The commit log retains the records. */
    private void updateFlowControl() {
        if (!blockedCursors.isEmpty() && !checkpointer.isFull()) {
            resumePacer.requestRun();
        }
        boolean shouldPause = queuedBytes > context.settings().cacheBytes() / 4 || checkpointer.isFull();
        if (shouldPause != isPaused) {
            isPaused = shouldPause;
            feed.setPaused(isPaused);
            if (!isPaused) {
                repeatCatchUpChecks();
            }
        }
    }

    /** A check that failed only because of the pause gets no later event to repeat it while the log is idle. */
    private void repeatCatchUpChecks() {
        for (Cursor cursor : cursors) {
            if (cursor != null && cursor.catchUpPosition >= 0) {
                checkCatchUp(cursor);
            }
        }
    }
}
