package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceImage;
import org.jspecify.annotations.Nullable;

/** Attaches {@link ChunkContents} to entries, and evicts the least recently used above {@code maxBytes}. */
final class ContentCache {
    private final Metrics.Gauge sizeGauge;
    private final PagePool pagePool = new PagePool();

    /** The ends of a list of all contents. Each is the {@code contents} of its entry. */
    private @Nullable ChunkContents oldest;

    private @Nullable ChunkContents newest;
    private long sizeBytes;
    private long maxBytes;

    ContentCache(long maxBytes, Metrics metrics) {
        this.maxBytes = maxBytes;
        sizeGauge = metrics.getGauge("gateway_cache_bytes", "Size of cached chunk contents");
    }

    long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the heap that the cache occupies. Evicted contents leave their pages in the pool. */
    long getFootprintBytes() {
        return Math.max(sizeBytes, pagePool.getSlabBytes());
    }

    /** Evicts what exceeds {@code newMaxBytes}, and returns its memory to the heap. */
    void setMaxBytes(long newMaxBytes) {
        maxBytes = newMaxBytes;
        evictExcess();
        if (pagePool.getSlabBytes() > maxBytes) {
            pagePool.releaseSlabs(relocator -> {
                for (ChunkContents contents = oldest; contents != null; contents = contents.newer) {
                    contents.relocateTerrain(relocator);
                }
            });
        }
    }

    /** Returns the contents of {@code entry} if they are cached, and counts that as a use. */
    @Nullable
    ChunkContents findContents(ChunkEntry entry) {
        ChunkContents contents = entry.contents;
        if (contents != null) {
            unlinkContents(contents);
            linkAsNewest(contents);
        }
        return contents;
    }

    /** Replaces the contents of {@code entry} by {@code image}, which has {@code blockChanges}. */
    void putContents(ChunkEntry entry, ResourceImage image, int[] blockChanges) {
        discardContents(entry);
        var contents = new ChunkContents(entry, image, blockChanges, pagePool);
        entry.contents = contents;
        linkAsNewest(contents);
        addSizeBytes(contents.estimateHeapBytes());
    }

    void applyDelta(ChunkEntry entry, ResourceDelta delta) {
        ChunkContents contents = entry.contents;
        if (contents != null) {
            long previousBytes = contents.estimateHeapBytes();
            contents.applyDelta(delta);
            addSizeBytes(contents.estimateHeapBytes() - previousBytes);
            if (contents.needsCompaction()) {
                evictContents(entry);
            }
        }
    }

    /** The movement check cannot do without its blocks, so it gets a copy first. */
    void evictContents(ChunkEntry entry) {
        if (entry.contents != null && entry.blockUserCount > 0 && entry.blocks == null) {
            entry.blocks = entry.contents.copyBlocks();
        }
        discardContents(entry);
    }

    private void discardContents(ChunkEntry entry) {
        ChunkContents contents = entry.contents;
        if (contents != null) {
            entry.contents = null;
            unlinkContents(contents);
            sizeBytes -= contents.estimateHeapBytes();
            sizeGauge.set(sizeBytes);
            contents.close();
        }
    }

    private void addSizeBytes(long addedBytes) {
        if (addedBytes != 0) {
            sizeBytes += addedBytes;
            evictExcess();
            sizeGauge.set(sizeBytes);
        }
    }

    private void evictExcess() {
        while (sizeBytes > maxBytes) {
            evictContents(requireNonNull(oldest).entry);
        }
    }

    private void linkAsNewest(ChunkContents contents) {
        contents.older = newest;
        contents.newer = null;
        if (newest == null) {
            oldest = contents;
        } else {
            newest.newer = contents;
        }
        newest = contents;
    }

    private void unlinkContents(ChunkContents contents) {
        if (contents.older == null) {
            oldest = contents.newer;
        } else {
            contents.older.newer = contents.newer;
        }
        if (contents.newer == null) {
            newest = contents.older;
        } else {
            contents.newer.older = contents.older;
        }
    }
}
