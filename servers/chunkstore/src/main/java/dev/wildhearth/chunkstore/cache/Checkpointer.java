package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes changed resources back to the database, one {@link Checkpoint} for each partition and flush interval. */
public final class Checkpointer implements PartitionTable.Listener {
    /** A record's bytes count once in the audit trail, and once as possible growth of its resources. */
    public static final long DIRTY_BYTES_PER_RECORD_BYTE = 2;

    /** Partitions are flushed in this many groups, spread over the flush interval. */
    private static final int GROUP_COUNT = 12;

    private static final Duration SLICE_INTERVAL = Duration.ofMillis(2);
    private static final int SLICE_ENTRY_COUNT = 512;
    private static final int SLICE_BYTES = 512 << 10;
    private static final Duration BUSY_CHECK_PERIOD = Duration.ofMillis(250);

    // A partition is busy once its unflushed records exceed both of these sizes.
    private static final long BUSY_RECORD_BYTES = 128 << 10;
    private static final long BUSY_RECORD_BYTES_PER_ROW_BYTE = 2;

    private static final Duration FINAL_FLUSH_POLL_INTERVAL = Duration.ofMillis(10);
    private static final String WRITE_TEST_FILE = "write-probe";

    private final StoreContext context;
    private final ResourceCache cache;
    private final TerrainChecksums checksums;
    private final Pacer slicePacer;
    private final Metrics.Counter writtenBytes;

    /** By number, in ascending order. */
    private final Long2ObjectLinkedOpenHashMap<Checkpoint> encodingQueue = new Long2ObjectLinkedOpenHashMap<>();

    private final ArrayDeque<Checkpoint> writeQueue = new ArrayDeque<>();

    /** By partition: the memory pinned by changes that belong to no checkpoint yet. */
    private final long[] dirtyBytes;

    private Consumer<Partition> flushListener = _ -> {};
    private long totalDirtyBytes;
    private long checkpointBytes;
    private long checkpointCount;
    private int nextGroup;
    private boolean isWriting;

    public Checkpointer(StoreContext context, ResourceCache cache, TerrainChecksums checksums) {
        this.context = context;
        this.checksums = checksums;
        this.cache = cache;
        dirtyBytes = new long[context.world().partitionCount()];
        slicePacer = new Pacer(context.getLoop(), SLICE_INTERVAL, this::encodeSlice);
        writtenBytes = context.getMetrics().getCounter("store_written_bytes_total", "Bytes of flushed rows");
        Duration flushInterval = context.settings().flushInterval();
        context.getLoop().scheduleRepeating(flushInterval.dividedBy(GROUP_COUNT), this::flushNextGroup);
        context.getLoop().scheduleRepeating(BUSY_CHECK_PERIOD, this::flushBusyPartitions);
        context.partitions().addListener(this);
    }

    /** {@code listener} runs after each checkpoint, also one that was abandoned because its partition closed. */
    public void setFlushListener(Consumer<Partition> listener) {
        flushListener = listener;
    }

    /** Must precede every change to {@code entry}. The caller then adds any part besides the state to its dirty parts. */
    public void prepareChange(CacheEntry entry) {
        if (entry.pendingCheckpointNumber != 0) {
            encodingQueue.get(entry.pendingCheckpointNumber).encodeEntry(entry);
        }
        if (entry.dirtyParts == 0) {
            if (entry.getVersion() == 0) {
                checksums.removeChecksum(entry);
            }
            entry.dirtyParts = CacheEntry.STATE;
            entry.isRetained = true;
            entry.pinCount++;
            entry.unflushedPinCount++;
            entry.partition.dirtyEntries.add(entry);
            addDirtyBytes(entry.partition, entry.estimatePinnedBytes());
        }
    }

    public void addDirtyBytes(Partition partition, long byteCount) {
        dirtyBytes[partition.index] += byteCount;
        totalDirtyBytes += byteCount;
        if (needsEarlyFlush()) {
            slicePacer.requestRun();
        }
    }

    /** Returns the memory that cannot be freed until a flush completes. */
    public long getUnflushedBytes() {
        return totalDirtyBytes + checkpointBytes;
    }

    /** Returns whether further changes must wait for a flush. */
    public boolean isFull() {
        return getUnflushedBytes() > context.settings().cacheBytes() * 3 / 4;
    }

    /** Flushes {@code partition} at its present position. {@code snapshotConsumer} is not called after a reset. */
    public void startCheckpoint(Partition partition, @Nullable Consumer<RowStore.Snapshot> snapshotConsumer) {
        var checkpoint =
                new Checkpoint(context, ++checkpointCount, partition, dirtyBytes[partition.index], snapshotConsumer);
        checkpointBytes += checkpoint.heapBytes;
        clearDirtyBytes(partition);
        encodingQueue.put(checkpoint.number, checkpoint);
        slicePacer.requestRun();
    }

    /** Runs {@code onFinished} once all open partitions are durable at their present positions, or after {@code timeout}. */
    public void flushAllPartitions(Duration timeout, Runnable onFinished) {
        var positions = new LinkedHashMap<Partition, Long>();
        context.partitions().getAll().forEach(partition -> positions.put(partition, partition.getPosition()));
        flushPartitions(positions, context.getLoop().getMonotonicNanos() + timeout.toNanos(), onFinished);
    }

    private void flushPartitions(Map<Partition, Long> positions, long deadlineNanos, Runnable onFinished) {
        positions
                .entrySet()
                .removeIf(entry -> entry.getKey().isClosed() || entry.getKey().flushedPosition >= entry.getValue());
        if (positions.isEmpty() || context.getLoop().getMonotonicNanos() >= deadlineNanos) {
            onFinished.run();
            return;
        }
        positions.keySet().stream()
                .filter(partition -> partition.flushedPosition == partition.checkpointPosition)
                .forEach(partition -> startCheckpoint(partition, null));
        context.getLoop()
                .schedule(FINAL_FLUSH_POLL_INTERVAL, () -> flushPartitions(positions, deadlineNanos, onFinished));
    }

    @Override
    public void onClosed(Partition partition) {
        clearDirtyBytes(partition);
        partition.dirtyEntries.clear();
    }

    private void clearDirtyBytes(Partition partition) {
        totalDirtyBytes -= dirtyBytes[partition.index];
        dirtyBytes[partition.index] = 0;
    }

    private boolean needsEarlyFlush() {
        return totalDirtyBytes > context.settings().cacheBytes() / 2;
    }

    private void flushNextGroup() {
        nextGroup = (nextGroup + 1) % GROUP_COUNT;
        for (Partition partition : context.partitions().getAll()) {
            // Waiting for the previous checkpoint bounds the queues while the disk is slow or full.
            if (partition.index % GROUP_COUNT == nextGroup
                    && partition.flushedPosition == partition.checkpointPosition
                    && (partition.getPosition() > partition.flushedPosition
                            || dirtyBytes[partition.index] > 0
                            || partition.auditTrail.hasUnflushedChanges())) {
                startCheckpoint(partition, null);
            }
        }
    }

    /**
     * A later flush would save few row writes in a partition whose records far outweigh its changed rows. Until the
     * flush, this store and every log replica keep those records in memory, and the replicas write them to snapshots.
     */
    private void flushBusyPartitions() {
        for (Partition partition : context.partitions().getAll()) {
            long recordBytes = partition.auditTrail.getUnflushedBytes();
            long rowBytes = dirtyBytes[partition.index] - DIRTY_BYTES_PER_RECORD_BYTE * recordBytes;
            if (partition.flushedPosition == partition.checkpointPosition
                    && recordBytes > Math.max(BUSY_RECORD_BYTES, BUSY_RECORD_BYTES_PER_ROW_BYTE * rowBytes)) {
                startCheckpoint(partition, null);
            }
        }
    }

    private void encodeSlice() {
        if (needsEarlyFlush()) {
            flushNextGroup();
        }
        long byteCount = 0;
        for (int step = 0; step < SLICE_ENTRY_COUNT && byteCount < SLICE_BYTES && !encodingQueue.isEmpty(); step++) {
            Checkpoint oldest = encodingQueue.get(encodingQueue.firstLongKey());
            if (oldest.isEncoded()) {
                writeQueue.add(encodingQueue.removeFirst());
            } else {
                byteCount += oldest.encodeNextEntry(cache);
            }
        }
        if (!encodingQueue.isEmpty() || (isFull() && needsEarlyFlush() && !isWriting)) {
            slicePacer.requestRun();
        }
        if (encodingQueue.isEmpty() || checkpointBytes > context.settings().cacheBytes() / 8) {
            startWrite();
        }
    }

    /** Writes the queued checkpoints together, but only one of each partition, because a snapshot may follow it. */
    private void startWrite() {
        if (isWriting || writeQueue.isEmpty()) {
            return;
        }
        isWriting = true;
        var checkpoints = new ArrayList<Checkpoint>();
        var partitions = new IntOpenHashSet();
        while (!writeQueue.isEmpty() && partitions.add(writeQueue.element().partition.index)) {
            checkpoints.add(writeQueue.remove());
        }
        // The rows of a closed partition may already have been deleted or replaced.
        List<Checkpoint> openCheckpoints = checkpoints.stream()
                .filter(checkpoint -> !checkpoint.partition.isClosed() && !checkpoint.partition.isSuperseded)
                .toList();
        context.storage().submitWrite(rows -> writeCheckpoints(rows, openCheckpoints), deliveries -> {
            isWriting = false;
            checkpoints.forEach(checkpoint -> finishCheckpoint(checkpoint, deliveries.isPresent()));
            deliveries.orElse(List.of()).forEach(Runnable::run);
            if (isFull()) {
                slicePacer.requestRun();
            }
            startWrite();
        });
    }

    /** Runs on the writing thread. Returns the tasks that pass snapshots to their consumers. */
    private List<Runnable> writeCheckpoints(RowStore rows, List<Checkpoint> checkpoints) throws IOException {
        testDiskWrite();
        List<RowChange> changes = checkpoints.stream()
                .flatMap(checkpoint -> checkpoint.listChanges().stream())
                .toList();
        rows.writeChanges(changes);
        writtenBytes.add(changes.stream().mapToLong(RowChange::getValueBytes).sum());
        var deliveries = new ArrayList<Runnable>();
        for (Checkpoint checkpoint : checkpoints) {
            Consumer<RowStore.Snapshot> consumer = checkpoint.snapshotConsumer;
            if (consumer != null) {
                RowStore.Snapshot snapshot = rows.createSnapshot();
                deliveries.add(() -> consumer.accept(snapshot));
            }
        }
        return deliveries;
    }

    /** The database bypasses {@link Disk}, so this write is what subjects a flush to that disk's delays and errors. */
    private void testDiskWrite() throws IOException {
        try (Disk.File file = context.node().disk().openFile(WRITE_TEST_FILE)) {
            file.truncate(0);
            file.write(0, ByteBuffer.allocate(1));
            file.sync();
        }
    }

    private void finishCheckpoint(Checkpoint checkpoint, boolean isDurable) {
        checkpoint.terrainEntries.forEach(entry -> entry.terrainWriteCount--);
        for (CacheEntry entry : checkpoint.entries) {
            entry.unflushedPinCount--;
            cache.unpinEntry(entry);
        }
        checkpointBytes -= checkpoint.heapBytes;
        if (isDurable) {
            checkpoint.partition.flushedPosition = checkpoint.position;
        }
        flushListener.accept(checkpoint.partition);
    }
}
