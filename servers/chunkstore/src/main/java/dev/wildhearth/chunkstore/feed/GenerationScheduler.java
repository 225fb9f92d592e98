package dev.wildhearth.chunkstore.feed;

import dev.wildhearth.chunkstore.cache.ChunkGenerator;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.BlockingExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Stores each partition's planned terrain in the background, one batch at a time for each partition. Stored terrain
 * equals the generator's, so no read depends on the progress.
 */
public final class GenerationScheduler {
    /** Generation leaves this much of the disk for edits, which cannot be recomputed. */
    private static final long RESERVED_DISK_BYTES = 512 << 20;

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

    /** Without a request, generation follows a repair while players are online, and uses one of this many threads. */
    private static final int BACKGROUND_THREAD_DIVISOR = 16;

    /** Much longer than the interval at which a waiting administrator repeats the request. */
    private static final Duration FULL_SPEED_TIMEOUT = Duration.ofSeconds(30);

    private final StoreContext context;
    private final ChunkGenerator generator;
    private final BlockingExecutor executor;
    private final Set<Partition> activePartitions = new HashSet<>();
    private boolean isDiskFull;
    private long fullSpeedEndNanos;

    public GenerationScheduler(StoreContext context) {
        this.context = context;
        generator = new ChunkGenerator(context.world());
        executor = context.getLoop()
                .createBlockingExecutor("store-generate", context.settings().threadCount());
        context.getLoop().scheduleRepeating(CHECK_INTERVAL, this::resumeGeneration);
    }

    /** Replaces the partition's plan and deletes the terrain stored for it, unless the plans are equal. */
    public void setPlan(Partition partition, GenerationPlan plan) {
        if (partition.generation.plan().equals(plan)) {
            return;
        }
        var state = GenerationState.createInitial(plan);
        partition.generation = state;
        isDiskFull = false;
        context.storage()
                .submitCommand(
                        rows -> {
                            rows.writeChanges(List.of(state.toChange(partition.index)));
                            rows.deleteRows(Table.GENERATED_TERRAIN, partition.index);
                            rows.deleteRows(Table.PADDING, partition.index);
                        },
                        this::startBatches);
    }

    /** Uses all threads until the timeout, because an administrator waits for the result. */
    public void requestFullSpeed() {
        fullSpeedEndNanos = context.getLoop().getMonotonicNanos() + FULL_SPEED_TIMEOUT.toNanos();
    }

    public boolean isDiskFull() {
        return isDiskFull;
    }

    private void resumeGeneration() {
        if (isDiskFull) {
            context.storage()
                    .submitRead(
                            executor, GenerationScheduler::hasFreeSpace, result -> isDiskFull = !result.orElse(true));
        }
        startBatches();
    }

    /** A repair's copies come first, since they share the writing thread with generated batches. */
    private int computeBatchLimit() {
        if (context.getLoop().getMonotonicNanos() < fullSpeedEndNanos) {
            return context.settings().threadCount();
        }
        return context.countUnservedPartitions() > 0
                ? 0
                : Math.ceilDiv(context.settings().threadCount(), BACKGROUND_THREAD_DIVISOR);
    }

    private void startBatches() {
        int batchLimit = computeBatchLimit();
        for (Partition partition : context.partitions().getAll()) {
            if (isDiskFull || activePartitions.size() >= batchLimit) {
                return;
            }
            GenerationState state = partition.generation;
            if (partition.isServed() && !state.isComplete() && activePartitions.add(partition)) {
                executor.submit(
                        () -> generator.generateBatch(partition.index, state),
                        batch -> storeBatch(partition, state, batch));
            }
        }
    }

    private void storeBatch(Partition partition, GenerationState state, ChunkGenerator.Batch batch) {
        if (!isCurrent(partition, state)) {
            finishBatch(partition);
            return;
        }
        context.storage().submitWrite(rows -> writeBatch(rows, partition.index, batch), result -> {
            if (result.isPresent() && isCurrent(partition, state)) {
                isDiskFull = !result.get();
                partition.generation = isDiskFull ? state : batch.nextState();
            }
            finishBatch(partition);
        });
    }

    private void finishBatch(Partition partition) {
        activePartitions.remove(partition);
        startBatches();
    }

    /** Compares by identity, because an equal state may belong to a plan that was replaced and then set again. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isCurrent(Partition partition, GenerationState state) {
        return !partition.isClosed() && partition.generation == state;
    }

    /** Returns false, and writes nothing, if the disk is too full. */
    private static boolean writeBatch(RowStore rows, int partition, ChunkGenerator.Batch batch) throws IOException {
        if (!hasFreeSpace(rows)) {
            return false;
        }
        rows.ingestRows(Table.GENERATED_TERRAIN, partition, batch.terrainRows());
        rows.ingestRows(Table.PADDING, partition, batch.paddingRows());
        rows.writeChanges(List.of(batch.nextState().toChange(partition)));
        return true;
    }

    private static boolean hasFreeSpace(RowStore rows) throws IOException {
        return rows.getFreeDiskBytes() > RESERVED_DISK_BYTES;
    }
}
