package dev.wildhearth.chunkstore.feed;

import dev.wildhearth.chunkstore.cache.Checkpointer;
import dev.wildhearth.chunkstore.cache.ChunkGenerator;
import dev.wildhearth.chunkstore.cache.ResourceCache;
import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.CustomDataDemand;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Applies {@link LoadStep}s by ingesting sorted rows. A step's partition applies no other record meanwhile.
 *
 * <p>The partition is flushed first, so no earlier marker sees the rows, even after a restart. States are ingested last,
 * and other rows are read only through a state, so a step that a crash interrupts is simply applied again.
 */
final class BulkLoader implements PartitionTable.Listener {
    /** A step in progress. It pins the entries of the chunks that it fills, so no concurrent read can cache an outdated one. */
    private static final class Task {
        final Partition partition;
        final LoadStep step;
        final long position;
        final Runnable onApplied;
        /** By index among the step's chunks. */
        final Map<Integer, CacheEntry> entries = new TreeMap<>();

        int pendingReadCount;

        Task(Partition partition, LoadStep step, long position, Runnable onApplied) {
            this.partition = partition;
            this.step = step;
            this.position = position;
            this.onApplied = onApplied;
        }
    }

    /** Bounds the steps in memory to an eighth of the cache's size. */
    private static final int CACHE_BYTES_PER_STEP = 8 * LoadStep.MAX_BYTES;

    private final StoreContext context;
    private final ResourceCache cache;
    private final ResourceLoader loader;
    private final Checkpointer checkpointer;
    private final ChunkGenerator generator;
    private final BlockingExecutor executor;
    private final int maxActiveCount;
    private final Metrics.Counter loadedChunks;
    private final ArrayDeque<Task> waitingTasks = new ArrayDeque<>();
    private int activeCount;

    BulkLoader(StoreContext context, ResourceCache cache, ResourceLoader loader, Checkpointer checkpointer) {
        this.context = context;
        this.cache = cache;
        this.loader = loader;
        this.checkpointer = checkpointer;
        generator = new ChunkGenerator(context.world());
        maxActiveCount = Math.clamp(
                context.settings().cacheBytes() / CACHE_BYTES_PER_STEP,
                1,
                context.settings().threadCount());
        executor = context.getLoop().createBlockingExecutor("store-load", maxActiveCount);
        loadedChunks = context.getMetrics().getCounter("store_loaded_chunks_total", "Chunks filled by bulk loads");
        context.partitions().addListener(this);
    }

    /** Requires that {@code partition} has applied all earlier records. {@code onApplied} does not run if it closes. */
    void applyStep(Partition partition, LoadStep step, long position, Runnable onApplied) {
        checkpointer.startCheckpoint(partition, snapshot -> {
            executor.submit(Executors.callable(snapshot::close, true), _ -> {});
            if (!partition.isClosed()) {
                waitingTasks.add(new Task(partition, step, position, onApplied));
                startTasks();
            }
        });
    }

    @Override
    public void onClosed(Partition partition) {
        waitingTasks.removeIf(task -> task.partition.equals(partition));
    }

    private void startTasks() {
        while (activeCount < maxActiveCount && !waitingTasks.isEmpty()) {
            activeCount++;
            readStates(waitingTasks.remove());
        }
    }

    private void readStates(Task task) {
        List<LoadStep.Entry> chunks = task.step.chunks().stream()
                .filter(chunk -> context.world().contains(chunk.chunkId())
                        && context.world().getPartition(chunk.chunkId()) == task.partition.index)
                .toList();
        Runnable onRead = () -> {
            if (--task.pendingReadCount == 0) {
                generateImages(task, chunks);
            }
        };
        task.pendingReadCount = chunks.size() + 1;
        for (int index = 0; index < chunks.size(); index++) {
            int chunkIndex = index;
            loader.loadState(task.partition, chunks.get(index).chunkId(), CustomDataDemand.SIZE, (entry, _) -> {
                if (entry.hasState()
                        && entry.getVersion() == 0
                        && entry.getResource().getCustomDataBytes() == 0) {
                    entry.pinCount++;
                    task.entries.put(chunkIndex, entry);
                }
                onRead.run();
            });
        }
        onRead.run();
    }

    private void generateImages(Task task, List<LoadStep.Entry> chunks) {
        if (task.partition.isClosed()) {
            finishTask(task);
            return;
        }
        List<LoadStep.Entry> emptyChunks =
                task.entries.keySet().stream().map(chunks::get).toList();
        List<CacheEntry> emptyEntries = List.copyOf(task.entries.values());
        executor.submit(
                () -> emptyChunks.stream()
                        .map(chunk -> LoadedChunks.createImage(generator, chunk))
                        .toList(),
                images -> storeImages(task, emptyEntries, images));
    }

    private void storeImages(Task task, List<CacheEntry> entries, List<ResourceImage> images) {
        Runnable onIngested = () -> {
            if (!task.partition.isClosed()) {
                for (int index = 0; index < entries.size(); index++) {
                    updateEntry(entries.get(index), images.get(index));
                }
                loadedChunks.add(images.size());
                task.partition.auditTrail.breakChain(task.position);
                task.onApplied.run();
            }
            finishTask(task);
        };
        Runnable ingestStates = () -> ingestPart(task, Table.STATE, images, ResourceImage::state, onIngested);
        Runnable ingestCustomData =
                () -> ingestPart(task, Table.CUSTOM_DATA, images, ResourceImage::customData, ingestStates);
        ingestPart(task, Table.EDITED_TERRAIN, images, ResourceImage::terrain, ingestCustomData);
    }

    private void ingestPart(
            Task task, Table table, List<ResourceImage> images, Function<ResourceImage, byte[]> part, Runnable onDone) {
        List<Row> rows = images.stream()
                .map(image -> new Row(image.resourceId().value(), part.apply(image)))
                // A chunk for which the generator fails has no terrain.
                .filter(row -> row.value().length > 0)
                .toList();
        if (rows.isEmpty() || task.partition.isClosed()) {
            onDone.run();
        } else {
            context.storage()
                    .submitIngestion(table, task.partition.index, rows, () -> !task.partition.isClosed(), onDone);
        }
    }

    /** An entry that only the task pins leaves the cache with it, and needs no update. */
    private static void updateEntry(CacheEntry entry, ResourceImage image) {
        if (entry.pinCount > 1 || entry.isRetained) {
            image.toResource()
                    .getCustomData()
                    .forEach((key, value) -> entry.getMutableResource().apply(new Mutation.SetCustomData(key, value)));
        }
    }

    private void finishTask(Task task) {
        task.entries.values().forEach(cache::unpinEntry);
        activeCount--;
        context.getLoop().execute(this::startTasks);
    }
}
