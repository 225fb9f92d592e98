package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** Cache entries by resource id, in the order of their eviction. */
@SuppressWarnings("serial")
final class EntryMap extends Long2ObjectLinkedOpenHashMap<CacheEntry> {
    /**
     * Loads the first slot of {@code resourceId} into the CPU cache. Unlike a lookup, this has no branch that waits for the
     * slot, so the misses of consecutive calls overlap. The result has no meaning.
     */
    int prefetchSlot(long resourceId) {
        int slot = getFirstSlot(resourceId);
        Object[] values = value;
        return (int) key[slot] + (values[slot] == null ? 0 : 1);
    }

    /** Like {@link #prefetchSlot}, for the entry in that slot, which is usually that of {@code resourceId}. */
    int prefetchEntry(long resourceId) {
        Object[] values = value;
        return values[getFirstSlot(resourceId)] instanceof CacheEntry entry ? entry.prefetchFields() : 0;
    }

    private int getFirstSlot(long resourceId) {
        return (int) HashCommon.mix(resourceId) & mask;
    }
}
