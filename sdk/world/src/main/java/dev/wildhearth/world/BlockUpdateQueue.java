package dev.wildhearth.world;

import dev.wildhearth.world.Mutation.SetBlockUpdate;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;

/** The blocks of one chunk whose rules have yet to run. A block has at most one pending update. */
public final class BlockUpdateQueue {
    /** The due tick of a block or chunk without a pending update. */
    public static final long NO_TICK = 0;

    /** Shared by the chunks without pending updates, and never changed. */
    static final BlockUpdateQueue EMPTY = new BlockUpdateQueue();

    private static final int BLOCK_INDEX_BITS = 16;
    private static final int UPDATE_HEAP_BYTES = 64;

    private final Int2LongMap dueTicksByBlockIndex = new Int2LongOpenHashMap(2);

    /** The same updates, each packed as its due tick and then its block index. */
    private final LongSortedSet orderedUpdates = new LongAVLTreeSet();

    BlockUpdateQueue() {}

    public boolean isEmpty() {
        return orderedUpdates.isEmpty();
    }

    public int size() {
        return orderedUpdates.size();
    }

    public long getDueTick(int blockIndex) {
        return dueTicksByBlockIndex.getOrDefault(blockIndex, NO_TICK);
    }

    public long getEarliestDueTick() {
        return isEmpty() ? NO_TICK : orderedUpdates.firstLong() >>> BLOCK_INDEX_BITS;
    }

    /** Returns the first {@code maxCount} of the updates that are due up to {@code tick}, by tick and block index. */
    public List<SetBlockUpdate> listDueUpdates(long tick, int maxCount) {
        return orderedUpdates
                .longStream()
                .takeWhile(update -> update >>> BLOCK_INDEX_BITS <= tick)
                .limit(maxCount)
                .mapToObj(update -> new SetBlockUpdate((char) update, update >>> BLOCK_INDEX_BITS))
                .toList();
    }

    public List<SetBlockUpdate> listUpdates() {
        return isEmpty() ? List.of() : listDueUpdates(Long.MAX_VALUE, Integer.MAX_VALUE);
    }

    long estimateHeapBytes() {
        return (long) UPDATE_HEAP_BYTES * orderedUpdates.size();
    }

    void applyChange(SetBlockUpdate change) {
        int blockIndex = change.blockIndex();
        orderedUpdates.remove((dueTicksByBlockIndex.remove(blockIndex) << BLOCK_INDEX_BITS) | blockIndex);
        if (change.dueTick() != NO_TICK) {
            dueTicksByBlockIndex.put(blockIndex, change.dueTick());
            orderedUpdates.add((change.dueTick() << BLOCK_INDEX_BITS) | blockIndex);
        }
    }
}
