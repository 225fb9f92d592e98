package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.CustomDataDemand;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Fills cache entries from the database, in batches. Each class of work has its own threads, so that terrain for viewers
 * delays neither workers nor the feed.
 *
 * <p>A load may race with another load, a delta or a compaction. It then finds the part present and discards its own
 * result: the entry is pinned throughout, so a part that is still absent has not changed on disk.
 */
public final class ResourceLoader {
    /** Receives a pinned entry. It has the requested parts, unless its partition is closed or the generator fails for its terrain. */
    public interface Callback {
        void onLoaded(CacheEntry entry, byte[] padding);
    }

    private record Request(
            CacheEntry entry,
            boolean includesTerrain,
            CustomDataDemand demand,
            int paddedChunkBytes,
            Callback callback) {
        Request {
            // Every reader of a player record gets its custom data.
            demand = entry.getId().isChunk() ? demand : CustomDataDemand.CONTENT;
        }
    }

    private static final int STATE_THREAD_COUNT = 2;

    /** A thread has one disk read in flight, so this is also the queue depth on a cold cache. */
    private static final int MAX_TERRAIN_THREAD_COUNT = 8;

    private static final int STATE_BATCH_SIZE = 256;
    private static final int WORKER_BATCH_SIZE = 8;
    private static final int VIEW_BATCH_SIZE = 32;
    private static final byte[] NO_PADDING = new byte[0];

    private final StoreContext context;
    private final ResourceCache cache;
    private final Checkpointer checkpointer;
    private final ChunkGenerator generator;

    /** The batches of all threads together stay within the size of the cache. */
    private final long maxBatchBytes;

    private final BatchQueue stateQueue;
    private final BatchQueue workerQueue;
    private final BatchQueue viewQueue;
    private final List<Runnable> deferredLoads = new ArrayList<>();
    private final DistinctCounter distinctChunks = new DistinctCounter();
    private final Metrics.Counter diskChunkReads;
    private final Metrics.Counter computedTerrains;

    public ResourceLoader(StoreContext context, ResourceCache cache, Checkpointer checkpointer) {
        this.context = context;
        this.cache = cache;
        this.checkpointer = checkpointer;
        generator = new ChunkGenerator(context.world());
        int threadCount = Math.clamp(context.settings().threadCount(), STATE_THREAD_COUNT, MAX_TERRAIN_THREAD_COUNT);
        maxBatchBytes = context.settings().cacheBytes() / (STATE_THREAD_COUNT + 2 * threadCount);
        stateQueue = new BatchQueue("store-state", STATE_THREAD_COUNT, STATE_BATCH_SIZE);
        workerQueue = new BatchQueue("store-read", threadCount, WORKER_BATCH_SIZE);
        viewQueue = new BatchQueue("store-view", threadCount, VIEW_BATCH_SIZE);
        diskChunkReads =
                context.getMetrics().getCounter("store_disk_chunk_reads_total", "Chunks read from the database");
        computedTerrains = context.getMetrics()
                .getCounter(
                        "store_computed_terrains_total", "Reads that ran the generator for a chunk that is not stored");
    }

    /** Loads no terrain. Like the other loads, it calls {@code callback} at once on a cache hit. */
    public void loadState(Partition partition, ResourceId id, CustomDataDemand demand, Callback callback) {
        stateQueue.submitRequest(new Request(cache.pinEntry(partition, id), false, demand, 0, callback));
    }

    public void loadForWorker(
            Partition partition, ResourceId id, boolean includesTerrain, boolean needsCustomData, Callback callback) {
        CacheEntry entry = cache.pinEntry(partition, id);
        entry.isRetained = true;
        // Padding stands for custom data, which a cache miss reads whether or not the worker needs it.
        int paddedChunkBytes = needsCustomData || !entry.isLoaded(includesTerrain, CustomDataDemand.NONE)
                ? partition.generation.plan().getChunkBytes(id)
                : 0;
        // Even the size of custom data takes a read of it, which must not delay the feed.
        BatchQueue queue = id.isChunk() ? workerQueue : stateQueue;
        var demand = needsCustomData ? CustomDataDemand.CONTENT : CustomDataDemand.SIZE;
        queue.submitRequest(new Request(entry, includesTerrain, demand, paddedChunkBytes, callback));
    }

    public void loadForViewer(Partition partition, ResourceId id, boolean includesTerrain, Callback callback) {
        BatchQueue queue = id.isChunk() ? viewQueue : stateQueue;
        queue.submitRequest(
                new Request(cache.pinEntry(partition, id), includesTerrain, CustomDataDemand.NONE, 0, callback));
    }

    public long estimateDistinctChunkCount() {
        return distinctChunks.estimateCount();
    }

    /** Restarts the loads that {@link #isOverBudget} has deferred, once a flush has freed memory. */
    public void resumeDeferredLoads() {
        if (hasUnflushedCapacity()) {
            List<Runnable> loads = List.copyOf(deferredLoads);
            deferredLoads.clear();
            loads.forEach(context.getLoop()::execute);
        }
    }

    private boolean hasUnflushedCapacity() {
        return checkpointer.getUnflushedBytes() <= context.settings().cacheBytes();
    }

    /** Custom data that joins an unflushed entry cannot be evicted, for as long as writes fail. */
    private boolean isOverBudget(Request request) {
        return request.entry().unflushedPinCount > 0
                && request.demand() == CustomDataDemand.CONTENT
                && !request.entry().isLoaded(false, CustomDataDemand.CONTENT)
                && !hasUnflushedCapacity();
    }

    private void installResult(CacheEntry entry, ResourceLoad load) {
        if (load.decodingFailure != null) {
            context.partitions().reportUndecodableRow(entry.partition, load.decodingFailure);
            return;
        }
        long previousBytes = entry.estimatePinnedBytes();
        load.fillEntry(entry);
        if (entry.unflushedPinCount > 0 && !entry.partition.isClosed()) {
            checkpointer.addDirtyBytes(entry.partition, entry.estimatePinnedBytes() - previousBytes);
        }
        entry.isRetained |= load.isTerrainComputed || entry.getVersion() > 0;
        if (load.isTerrainComputed) {
            entry.isTerrainComputed = true;
            computedTerrains.increment();
        }
        if (load.hasStoredRow && entry.getId().isChunk()) {
            diskChunkReads.increment();
            distinctChunks.addValue(entry.getId().value());
        }
    }

    private void completeRequest(Request request, byte[] padding) {
        request.callback().onLoaded(request.entry(), padding);
        cache.unpinEntry(request.entry());
    }

    private final class BatchQueue {
        private final ArrayDeque<Request> requests = new ArrayDeque<>();
        private final BlockingExecutor executor;
        private final Pacer pacer = new Pacer(context.getLoop(), Duration.ZERO, this::startBatches);
        private final int batchSize;
        private int idleThreadCount;

        BatchQueue(String name, int threadCount, int batchSize) {
            this.batchSize = batchSize;
            idleThreadCount = threadCount;
            executor = context.getLoop().createBlockingExecutor(name, threadCount);
        }

        void submitRequest(Request request) {
            if (request.entry().isLoaded(request.includesTerrain(), request.demand())
                    && request.paddedChunkBytes() == 0) {
                completeRequest(request, NO_PADDING);
            } else {
                requests.add(request);
                pacer.requestRun();
            }
        }

        private void startBatches() {
            while (idleThreadCount > 0 && !requests.isEmpty()) {
                var batch = new ArrayList<Request>();
                var loads = new ArrayList<ResourceLoad>();
                while (batch.size() < batchSize && !requests.isEmpty()) {
                    Request request = requests.remove();
                    batch.add(request);
                    loads.add(new ResourceLoad(
                            request.entry(), request.includesTerrain(), request.demand(), request.paddedChunkBytes()));
                }
                idleThreadCount--;
                context.storage()
                        .submitRead(
                                executor,
                                rows -> ResourceLoad.runLoads(loads, maxBatchBytes, rows, generator),
                                results -> finishBatch(batch, results));
            }
        }

        private void finishBatch(List<Request> batch, Optional<List<ResourceLoad>> results) {
            int loadCount = results.map(List::size).orElse(batch.size());
            batch.subList(loadCount, batch.size()).reversed().forEach(requests::addFirst);
            idleThreadCount++;
            startBatches();
            for (int index = 0; index < loadCount; index++) {
                Request request = batch.get(index);
                if (isOverBudget(request)) {
                    deferredLoads.add(() -> submitRequest(request));
                    continue;
                }
                byte[] padding = NO_PADDING;
                if (results.isPresent()) {
                    ResourceLoad load = results.get().get(index);
                    installResult(request.entry(), load);
                    padding = load.padding;
                }
                completeRequest(request, padding);
            }
        }
    }
}
