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
import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
        final AuditRecord record;
        final boolean isMarker;
        List<ResourceDelta> deltas = List.of();
        IntList endOffsets = IntList.of();

        /** Empty unless the event pins the resources of {@link #deltas}. */
        final List<RecordApplier.Step> steps = new ArrayList<>();

        /** The highest watermark that arrived before the next event. */
        long watermark;

        int loadedStepCount;

        /** Whether the event is a load step, whose effects do not pass through {@link #steps}. */
        boolean isLoadStep;

        /** Present until the load step has started. */
        @Nullable
        LoadStep pendingLoadStep;

        Event(AuditRecord record, boolean isMarker) {
            this.record = record;
            this.isMarker = isMarker;
        }

        boolean isLoaded() {
            while (loadedStepCount < steps.size() && steps.get(loadedStepCount).isLoaded()) {
                loadedStepCount++;
            }
            return loadedStepCount == steps.size();
        }

        long estimateHeapBytes() {
            return 2L * record.deltas().length + (long) QUEUED_DELTA_BYTES * deltas.size();
        }
    }

    /** A decoded record that is not an {@link Event} yet. */
    private record Arrival(Cursor cursor, AuditRecord record, List<ResourceDelta> deltas, IntArrayList endOffsets) {}

    private static final class Cursor {
        final Partition partition;
        final ArrayDeque<Event> events = new ArrayDeque<>();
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
    private final List<Arrival> arrivals = new ArrayList<>();

    private final LongArrayList arrivedResourceIds = new LongArrayList();
    private final Pacer admissionPacer;

    /** The cursors whose next record waits for a flush to free memory, in order of arrival. */
    private final LinkedHashSet<Cursor> blockedCursors = new LinkedHashSet<>();

    private final Pacer resumePacer;

    /** Of all partitions. While it is 0, a watermark need not load its partition's queue. */
    private int queuedEventCount;

    private long queuedBytes;
    private boolean isPaused;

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
        return getCursor(partition.index).events.isEmpty();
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
        getCursor(partition.index).events.forEach(this::releaseEvent);
        cursors[partition.index] = null;
        feed.unfollowPartition(partition.index);
        updateFlowControl();
    }

    @Override
    public void onRecord(int partition, long position, long wallClockMillis, byte[] deltas) {
        var arrival = new Arrival(
                getCursor(partition),
                new AuditRecord(position, wallClockMillis, deltas),
                new ArrayList<>(4),
                new IntArrayList(4));
        var reader = new ByteReader(deltas);
        while (reader.hasRemaining()) {
            ResourceDelta delta = ResourceDelta.CODEC.read(reader);
            arrival.deltas().add(delta);
            arrival.endOffsets().add(reader.getOffset());
            arrivedResourceIds.add(delta.resourceId().value());
        }
        arrivals.add(arrival);
        if (arrivedResourceIds.size() >= Resource.PREFETCH_COUNT) {
            admitArrivals();
        } else {
            admissionPacer.requestRun();
        }
    }

    @Override
    public void onMarker(int partition, long position) {
        admitArrivals();
        enqueueEvent(getCursor(partition), new Event(new AuditRecord(position, 0, new byte[0]), true));
    }

    @Override
    public void onLoadStep(int partition, long position, LoadStep step) {
        admitArrivals();
        var event = new Event(new AuditRecord(position, 0, new byte[0]), false);
        event.isLoadStep = true;
        event.pendingLoadStep = step;
        enqueueEvent(getCursor(partition), event);
    }

    @Override
    public void onWatermark(int partition, long position) {
        admitArrivals();
        Cursor cursor = getCursor(partition);
        cursor.partition.hasWatermark = true;
        if (queuedEventCount == 0 || cursor.events.isEmpty()) {
            applier.advancePosition(cursor.partition, position);
            checkCatchUp(cursor);
        } else {
            cursor.events.getLast().watermark = position;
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
        if (!arrivals.isEmpty()) {
            cache.prefetchResources(arrivedResourceIds);
            arrivedResourceIds.clear();
            arrivals.forEach(this::admitArrival);
            arrivals.clear();
        }
    }

    private void admitArrival(Arrival arrival) {
        Cursor cursor = arrival.cursor();
        if (cursor.partition.isClosed()) {
            return;
        }
        var event = new Event(arrival.record(), false);
        event.deltas = arrival.deltas();
        event.endOffsets = arrival.endOffsets();
        if (!cursor.events.isEmpty() && !checkpointer.isFull()) {
            event.deltas.forEach(delta -> cache.unpinEntry(pinAndLoadEntry(cursor, delta)));
        }
        enqueueEvent(cursor, event);
    }

    private CacheEntry pinAndLoadEntry(Cursor cursor, ResourceDelta delta) {
        CacheEntry entry = cache.pinEntry(cursor.partition, delta.resourceId());
        entry.isRetained = true;
        if (!entry.isLoadedFor(delta)) {
            requestLoad(cursor, entry, delta);
        }
        return entry;
    }

    /** Returns whether the next event can be applied. Otherwise {@link #processEvents} runs after a load or a flush. */
    private boolean prepareNextEvent(Cursor cursor) {
        Event event = cursor.events.element();
        if (!event.deltas.isEmpty() && checkpointer.isFull()) {
            unpinEntries(event);
            blockedCursors.add(cursor);
            return false;
        }
        for (int index = event.steps.size(); index < event.deltas.size(); index++) {
            ResourceDelta delta = event.deltas.get(index);
            event.steps.add(
                    new RecordApplier.Step(delta, pinAndLoadEntry(cursor, delta), event.endOffsets.getInt(index)));
        }
        return event.isLoaded();
    }

    private void resumeBlockedCursors() {
        while (!blockedCursors.isEmpty() && !checkpointer.isFull()) {
            processEvents(blockedCursors.removeFirst());
        }
    }

    private void requestLoad(Cursor cursor, CacheEntry entry, ResourceDelta delta) {
        var demand = AppendedChanges.setsCustomData(delta) ? CustomDataDemand.CONTENT : CustomDataDemand.NONE;
        if (entry.feedDemand == null || entry.feedDemand.compareTo(demand) < 0) {
            entry.feedDemand = demand;
            loader.loadState(cursor.partition, entry.id, demand, (_, _) -> processEvents(cursor));
        }
    }

    private void enqueueEvent(Cursor cursor, Event event) {
        cursor.events.add(event);
        queuedEventCount++;
        queuedBytes += event.estimateHeapBytes();
        processEvents(cursor);
    }

    private void processEvents(Cursor cursor) {
        Partition partition = cursor.partition;
        if (partition.isClosed()) {
            return;
        }
        while (!cursor.events.isEmpty() && prepareNextEvent(cursor)) {
            if (cursor.events.element().isLoadStep) {
                startLoadStep(cursor, cursor.events.element());
                break;
            }
            Event event = cursor.events.remove();
            if (event.isMarker) {
                snapshots.captureMarker(partition, event.record.position());
            } else {
                applier.applyRecord(partition, event.record, event.steps);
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
                releaseEvent(cursor.events.remove());
                applier.advancePosition(cursor.partition, Math.max(event.record.position(), event.watermark));
                processEvents(cursor);
            });
        }
    }

    private void unpinEntries(Event event) {
        for (RecordApplier.Step step : event.steps) {
            cache.unpinEntry(step.entry());
        }
        event.steps.clear();
        event.loadedStepCount = 0;
    }

    private void releaseEvent(Event event) {
        unpinEntries(event);
        queuedEventCount--;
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
