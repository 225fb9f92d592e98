package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Mutation.SetBlock;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's changed blocks. A few are kept in a hash map, which is small. Many are kept in arrays of consecutive
 * blocks, in which the neighbors that an explosion changes share cache lines.
 */
final class BlockChangeTable {
    static final int UNCHANGED = -1;

    private static final int MAX_HASHED_COUNT = 1536;
    private static final int HASHED_ENTRY_BYTES = 16;
    private static final int PAGE_BLOCK_COUNT = 64;
    private static final int PAGE_COUNT = (1 << 16) / PAGE_BLOCK_COUNT;
    private static final int PAGE_BYTES = 16 + Integer.BYTES * PAGE_BLOCK_COUNT;

    /** Null once the changes are in {@link #pages}. */
    private @Nullable Int2IntOpenHashMap hashedTypes = new Int2IntOpenHashMap(4);

    private int @Nullable [] @Nullable [] pages;
    private int pagedChangeCount;
    private int allocatedPageCount;

    /** Returns the block's new type, or {@link #UNCHANGED}. */
    int getType(int blockIndex) {
        if (hashedTypes != null) {
            return hashedTypes.getOrDefault(blockIndex, UNCHANGED);
        }
        int[] page = requireNonNull(pages)[blockIndex / PAGE_BLOCK_COUNT];
        return page == null ? UNCHANGED : page[blockIndex % PAGE_BLOCK_COUNT];
    }

    void setType(int blockIndex, int blockType) {
        if (hashedTypes == null) {
            setPagedType(blockIndex, blockType);
            return;
        }
        hashedTypes.put(blockIndex, blockType);
        if (hashedTypes.size() > MAX_HASHED_COUNT) {
            pages = new int[PAGE_COUNT][];
            hashedTypes.int2IntEntrySet().fastForEach(entry -> setPagedType(entry.getIntKey(), entry.getIntValue()));
            hashedTypes = null;
        }
    }

    int size() {
        return hashedTypes == null ? pagedChangeCount : hashedTypes.size();
    }

    long estimateHeapBytes() {
        return hashedTypes == null ? (long) PAGE_BYTES * allocatedPageCount : (long) HASHED_ENTRY_BYTES * size();
    }

    /** Returns the changes, each packed by {@link SetBlock#pack}. */
    int[] packChanges() {
        var packedChanges = new IntArrayList(size());
        if (hashedTypes != null) {
            hashedTypes
                    .int2IntEntrySet()
                    .fastForEach(
                            entry -> packedChanges.add(new SetBlock(entry.getIntKey(), entry.getIntValue()).pack()));
        }
        for (int pageIndex = 0; pages != null && pageIndex < PAGE_COUNT; pageIndex++) {
            int[] page = pages[pageIndex];
            for (int offset = 0; page != null && offset < PAGE_BLOCK_COUNT; offset++) {
                if (page[offset] != UNCHANGED) {
                    packedChanges.add(new SetBlock(pageIndex * PAGE_BLOCK_COUNT + offset, page[offset]).pack());
                }
            }
        }
        return packedChanges.toIntArray();
    }

    private void setPagedType(int blockIndex, int blockType) {
        int[] page = requireNonNull(pages)[blockIndex / PAGE_BLOCK_COUNT];
        if (page == null) {
            page = new int[PAGE_BLOCK_COUNT];
            Arrays.fill(page, UNCHANGED);
            pages[blockIndex / PAGE_BLOCK_COUNT] = page;
            allocatedPageCount++;
        }
        pagedChangeCount += page[blockIndex % PAGE_BLOCK_COUNT] == UNCHANGED ? 1 : 0;
        page[blockIndex % PAGE_BLOCK_COUNT] = blockType;
    }
}
