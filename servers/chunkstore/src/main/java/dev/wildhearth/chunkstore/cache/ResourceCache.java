package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.world.ResourceId;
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
    private final EntryMap entries = new EntryMap();
    private long byteCount;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public ResourceCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns the resource's entry if its state is loaded. */
    public @Nullable CacheEntry findEntry(Partition partition, ResourceId id) {
        CacheEntry entry = entries.get(id.value());
        return entry != null && entry.partition.equals(partition) && entry.hasState() ? entry : null;
    }

    /**
     * Loads the cached resources among {@code resourceIds} into the CPU cache. Returns their entries at the same indexes, as
     * hints for {@link #pinEntry(Partition, ResourceId, CacheEntry)}.
     */
    public @Nullable CacheEntry[] prefetchResources(LongArrayList resourceIds) {
        int sum = 0;
        for (int index = 0; index < resourceIds.size(); index++) {
            sum += entries.prefetchSlot(resourceIds.getLong(index));
        }
        for (int index = 0; index < resourceIds.size(); index++) {
            sum += entries.prefetchEntry(resourceIds.getLong(index));
        }
        @Nullable CacheEntry[] hints = new CacheEntry[resourceIds.size()];
        var cachedEntries = new ArrayList<CacheEntry>(resourceIds.size());
        for (int index = 0; index < resourceIds.size(); index++) {
            CacheEntry entry = entries.get(resourceIds.getLong(index));
            hints[index] = entry;
            if (entry != null) {
                cachedEntries.add(entry);
            }
        }
        prefetchSum += sum + CacheEntry.prefetchContents(cachedEntries, true);
        return hints;
    }

    /** Loads what a checkpoint reads of {@code cachedEntries} into the CPU cache. */
    void prefetchEntries(List<CacheEntry> cachedEntries) {
        prefetchSum += CacheEntry.prefetchContents(cachedEntries, false);
    }

    /** Returns the pinned entry of a resource in an open partition, which may have nothing loaded. */
    public CacheEntry pinEntry(Partition partition, ResourceId id) {
        return pinEntry(partition, id, null);
    }

    /** {@code hint} is an entry that {@code id} has had. It saves the lookup unless it has been removed. */
    public CacheEntry pinEntry(Partition partition, ResourceId id, @Nullable CacheEntry hint) {
        CacheEntry entry = hint != null && !hint.isRemoved ? hint : entries.get(id.value());
        if (entry == null || entry.partition.isClosed()) {
            if (entry != null) {
                removeEntry(entry);
            }
            entry = new CacheEntry(partition, id);
            entries.put(id.value(), entry);
        }
        entry.pinCount++;
        entry.isReferenced = true;
        return entry;
    }

    /**
     * Releases one pin, and accounts for any change of the entry's size. In a full cache the entry loses its stored terrain,
     * which would displace about twenty of the states that the feed needs.
     */
    public void unpinEntry(CacheEntry entry) {
        entry.pinCount--;
        if (entry.partition.isClosed()) {
            return;
        }
        if (entry.pinCount == 0 && !entry.isRetained) {
            removeEntry(entry);
            return;
        }
        entry.releaseDecodedCopy();
        if (entry.pinCount == 0) {
            entry.encodeIfSmall(null);
        }
        updateSize(entry);
        if (byteCount > capacityBytes && !entry.isTerrainComputed) {
            tryDropTerrain(entry);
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

    private boolean tryDropTerrain(CacheEntry entry) {
        if (!entry.canDropTerrain()) {
            return false;
        }
        entry.setTerrain(null);
        updateSize(entry);
        return true;
    }

    /** An entry with terrain loses only that, unless it is computed and was used recently. */
    private void evictEntries() {
        int skippedCount = 0;
        while (byteCount > capacityBytes && skippedCount < MAX_SKIPPED_ENTRIES) {
            CacheEntry oldest = entries.getAndMoveToLast(entries.firstLongKey());
            boolean hasSecondChance = oldest.isReferenced && skippedCount < MAX_SECOND_CHANCES;
            oldest.isReferenced = false;
            if (oldest.partition.isClosed()) {
                removeEntry(oldest);
            } else if (hasSecondChance && oldest.isTerrainComputed) {
                skippedCount++;
            } else if (!tryDropTerrain(oldest)) {
                if (oldest.pinCount == 0 && !hasSecondChance) {
                    removeEntry(oldest);
                } else {
                    skippedCount++;
                }
            }
        }
    }

    private void removeEntry(CacheEntry entry) {
        entries.remove(entry.getId().value());
        entry.isRemoved = true;
        byteCount -= entry.accountedBytes;
    }
}
