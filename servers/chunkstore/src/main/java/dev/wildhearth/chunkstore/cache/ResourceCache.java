package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The resources in memory. Unpinned entries are evicted by the second-chance policy, so a hit relinks nothing. */
public final class ResourceCache {
    /** Bounds the work of one eviction while most entries are pinned. */
    private static final int MAX_SKIPPED_ENTRIES = 16;

    private static final int MAX_SECOND_CHANCES = 8;

    private final long capacityBytes;
    private final Long2ObjectLinkedOpenHashMap<CacheEntry> entries = new Long2ObjectLinkedOpenHashMap<>();
    private long byteCount;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public ResourceCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns the resource if it is loaded. */
    public @Nullable Resource findResource(Partition partition, ResourceId id) {
        CacheEntry entry = entries.get(id.value());
        return entry != null && entry.partition.equals(partition) ? entry.resource : null;
    }

    /** Loads the cached resources among {@code resourceIds} into the CPU cache. */
    public void prefetchResources(LongArrayList resourceIds) {
        var cachedEntries = new ArrayList<CacheEntry>(resourceIds.size());
        for (int index = 0; index < resourceIds.size(); index++) {
            CacheEntry entry = entries.get(resourceIds.getLong(index));
            if (entry != null) {
                cachedEntries.add(entry);
            }
        }
        prefetchEntries(cachedEntries);
    }

    void prefetchEntries(List<CacheEntry> cachedEntries) {
        var resources = new ArrayList<Resource>(cachedEntries.size());
        for (CacheEntry entry : cachedEntries) {
            if (entry.resource != null) {
                resources.add(entry.resource);
            }
        }
        prefetchSum += Resource.prefetchContents(resources);
    }

    /** Returns the pinned entry of a resource in an open partition, which may have nothing loaded. */
    public CacheEntry pinEntry(Partition partition, ResourceId id) {
        CacheEntry entry = entries.get(id.value());
        if (entry == null || entry.partition.isClosed()) {
            byteCount -= entry == null ? 0 : entry.accountedBytes;
            entry = new CacheEntry(partition, id);
            entries.put(id.value(), entry);
        }
        entry.pinCount++;
        entry.isReferenced = true;
        return entry;
    }

    /**
     * Releases one pin, and accounts for any change of the entry's size. In a full cache the entry loses its stored terrain,
     * which would displace about ten of the states that the feed needs.
     */
    public void unpinEntry(CacheEntry entry) {
        entry.pinCount--;
        if (entry.partition.isClosed()) {
            return;
        }
        updateSize(entry);
        if (byteCount > capacityBytes && entry.pinCount == 0 && !entry.isTerrainComputed) {
            entry.terrain = null;
            updateSize(entry);
        }
        if (entry.pinCount == 0 && !entry.isRetained) {
            removeEntry(entry);
        }
        evictEntries();
    }

    public long getByteCount() {
        return byteCount;
    }

    private void updateSize(CacheEntry entry) {
        long entryBytes = entry.estimateHeapBytes();
        byteCount += entryBytes - entry.accountedBytes;
        entry.accountedBytes = entryBytes;
    }

    private void evictEntries() {
        int skippedCount = 0;
        while (byteCount > capacityBytes && skippedCount < MAX_SKIPPED_ENTRIES) {
            CacheEntry oldest = entries.getAndMoveToLast(entries.firstLongKey());
            boolean hasSecondChance = oldest.isReferenced && skippedCount < MAX_SECOND_CHANCES;
            oldest.isReferenced = false;
            if ((oldest.pinCount == 0 && !hasSecondChance) || oldest.partition.isClosed()) {
                removeEntry(oldest);
            } else {
                skippedCount++;
            }
        }
    }

    private void removeEntry(CacheEntry entry) {
        entries.remove(entry.id.value());
        byteCount -= entry.accountedBytes;
    }
}
