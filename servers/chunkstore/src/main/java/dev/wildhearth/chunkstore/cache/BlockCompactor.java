package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import java.time.Duration;
import java.util.LinkedHashSet;

/** Merges a chunk's block changes into its terrain once they make its state expensive to flush and send. */
public final class BlockCompactor {
    /** Compaction recompresses sections on the event loop, so it handles one chunk per interval. */
    private static final Duration INTERVAL = Duration.ofMillis(5);

    /** A compaction of more changes recompresses more sections, so it takes up several intervals. */
    private static final long CHANGES_PER_INTERVAL = 512;

    private static final int MAX_INTERVAL_COUNT = 6;

    /** A chunk that finds the queue full is considered again at its next change. */
    private static final int MAX_QUEUED_CHUNKS = 1024;

    private final StoreContext context;
    private final ResourceLoader loader;
    private final Checkpointer checkpointer;
    private final TerrainChecksums checksums;
    private final Pacer pacer;
    private final Metrics.Counter compactions;

    /** The first element is being compacted, or is about to be. */
    private final LinkedHashSet<ResourceId> queuedChunks = new LinkedHashSet<>();

    public BlockCompactor(
            StoreContext context, ResourceLoader loader, Checkpointer checkpointer, TerrainChecksums checksums) {
        this.checksums = checksums;
        this.context = context;
        this.loader = loader;
        this.checkpointer = checkpointer;
        pacer = new Pacer(context.getLoop(), INTERVAL, this::loadNextChunk);
        compactions = context.getMetrics().getCounter("store_block_compactions_total", "Rewrites of a chunk's terrain");
    }

    public void checkChunk(Chunk chunk) {
        if (needsCompaction(chunk)
                && queuedChunks.size() < MAX_QUEUED_CHUNKS
                && queuedChunks.add(chunk.getId())
                && queuedChunks.size() == 1) {
            pacer.requestRun();
        }
    }

    /** Makes the new terrain of {@code chunk}, which is the prepared state of {@code entry}, that entry's unflushed terrain. */
    public void moveTerrain(Chunk chunk, CacheEntry entry) {
        checksums.removeChecksum(entry);
        entry.setTerrain(chunk.getTerrain().getEncoding());
        entry.dirtyParts |= CacheEntry.TERRAIN;
        chunk.setTerrain(null);
    }

    private boolean needsCompaction(Chunk chunk) {
        return chunk.getBlockChangeCount() >= context.settings().compactionBlockCount();
    }

    private void loadNextChunk() {
        ResourceId chunkId = queuedChunks.getFirst();
        Partition partition = context.partitions().findOpen(context.world().getPartition(chunkId));
        if (partition == null) {
            finishChunk();
            return;
        }
        loader.loadForViewer(partition, chunkId, true, (entry, _) -> {
            if (!partition.isClosed() && entry.hasTerrain() && needsCompaction((Chunk) entry.getResource())) {
                try {
                    compactChunk(entry);
                } catch (DecodingException e) {
                    context.partitions().reportUndecodableRow(partition, e);
                }
            }
            finishChunk();
        });
    }

    private void compactChunk(CacheEntry entry) {
        checkpointer.prepareChange(entry);
        long previousBytes = entry.estimatePinnedBytes();
        var chunk = (Chunk) entry.getMutableResource();
        pacer.setMinInterval(INTERVAL.multipliedBy(
                Math.clamp(chunk.getBlockChangeCount() / CHANGES_PER_INTERVAL, 1, MAX_INTERVAL_COUNT)));
        chunk.setTerrain(Terrain.wrap(entry.getTerrain()));
        chunk.compactBlocks();
        moveTerrain(chunk, entry);
        checkpointer.addDirtyBytes(entry.partition, Math.max(0, entry.estimatePinnedBytes() - previousBytes));
        compactions.increment();
    }

    private void finishChunk() {
        queuedChunks.removeFirst();
        if (!queuedChunks.isEmpty()) {
            pacer.requestRun();
        }
    }
}
