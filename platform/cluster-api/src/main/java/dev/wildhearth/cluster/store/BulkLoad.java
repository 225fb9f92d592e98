package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Fills a running cluster with a plan's chunks as ordinary world data, one {@link LoadStep} at a time for each partition.
 * A load that was interrupted is completed by running it again. Use it on the event loop of its clients.
 */
public final class BulkLoad {
    /** Appends a step to the commit log, and passes its position to {@code callback}. */
    public interface StepAppender {
        void appendLoadStep(int partition, LoadStep step, LongConsumer callback);
    }

    /** Left for edits. It far exceeds the steps that one store has in progress. */
    private static final long RESERVED_DISK_BYTES = 2L << 30;

    private final StepAppender log;
    private final StoreAdminClient stores;
    private final WorldSettings world;
    private final GenerationPlan plan;
    private final Consumer<GenerationProgress> progressConsumer;
    private final CompletableFuture<GenerationProgress> result = new CompletableFuture<>();
    private GenerationProgress progress;
    private int nextPartition;

    /** Creates a load. Its progress counts each partition and each planned chunk once, not once per copy. */
    public BulkLoad(
            StepAppender log,
            StoreAdminClient stores,
            WorldSettings world,
            GenerationPlan plan,
            Consumer<GenerationProgress> progressConsumer) {
        this.log = log;
        this.stores = stores;
        this.world = world;
        this.plan = plan;
        this.progressConsumer = progressConsumer;
        progress = new GenerationProgress(0, world.partitionCount(), 0, 0);
    }

    /** Completes when every copy has applied every step. Fails if a store stays unavailable or lacks disk space. */
    public CompletableFuture<GenerationProgress> loadChunks(int concurrentPartitionCount) {
        for (int index = 0; index < concurrentPartitionCount; index++) {
            startNextPartition();
        }
        return result;
    }

    private void startNextPartition() {
        if (nextPartition < world.partitionCount()) {
            continuePartition(nextPartition++, 0, 0);
        }
    }

    private void continuePartition(int partition, long previousPosition, long startKey) {
        var _ = stores.awaitCopies(partition, previousPosition)
                .thenAccept(statuses -> {
                    statuses.forEach(status ->
                            checkDiskSpace(status.getKey(), status.getValue().freeBytes()));
                    if (!result.isDone()) {
                        appendNextStep(partition, startKey);
                    }
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    private static void checkDiskSpace(NodeId store, long freeBytes) {
        if (freeBytes < RESERVED_DISK_BYTES) {
            throw new CompletionException(new IOException(
                    "the load stopped; free disk space and run it again: store=%s free_bytes=%d reserved_bytes=%d"
                            .formatted(store, freeBytes, RESERVED_DISK_BYTES)));
        }
    }

    private void appendNextStep(int partition, long startKey) {
        List<LoadStep.Entry> chunks = listNextChunks(partition, startKey);
        long byteCount = chunks.stream().mapToLong(LoadStep.Entry::chunkBytes).sum();
        progress = progress.add(new GenerationProgress(chunks.isEmpty() ? 1 : 0, 0, chunks.size(), byteCount));
        progressConsumer.accept(progress);
        if (!chunks.isEmpty()) {
            long nextKey = chunks.getLast().chunkId().value() + 1;
            log.appendLoadStep(
                    partition, new LoadStep(chunks), position -> continuePartition(partition, position, nextKey));
        } else if (progress.completedCopyCount() == world.partitionCount()) {
            result.complete(progress);
        } else {
            startNextPartition();
        }
    }

    private List<LoadStep.Entry> listNextChunks(int partition, long startKey) {
        var chunks = new ArrayList<LoadStep.Entry>();
        var byteCount = new AtomicInteger();
        plan.visitChunks(world, partition, startKey, (chunkId, chunkBytes) -> {
            var entry = new LoadStep.Entry(chunkId, chunkBytes);
            return byteCount.addAndGet(entry.estimateBytes()) <= LoadStep.MAX_BYTES && chunks.add(entry);
        });
        return chunks;
    }
}
