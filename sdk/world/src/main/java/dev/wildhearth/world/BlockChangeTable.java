package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Mutation.SetBlock;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's changed blocks. A few are kept in one sorted array, which is small, and is also their encoding's order. Many
 * are kept in arrays of consecutive blocks, so that an insertion moves nothing.
 */
final class BlockChangeTable {
    static final int UNCHANGED = -1;

    private static final int MAX_SORTED_COUNT = 1536;
    private static final int MIN_SORTED_CAPACITY = 8;
    private static final int PAGE_BLOCK_COUNT = 64;
    private static final int PAGE_COUNT = (1 << 16) / PAGE_BLOCK_COUNT;
    private static final int PAGE_BYTES = 16 + Integer.BYTES * PAGE_BLOCK_COUNT;

    /** The first {@link #size} are packed by {@link SetBlock#pack}, by ascending index. Unused once {@link #pages} exist. */
    private int[] sortedChanges;

    private int @Nullable [] @Nullable [] pages;
    private int size;
    private int allocatedPageCount;

    BlockChangeTable() {
        this(0);
    }

    BlockChangeTable(int expectedCount) {
        sortedChanges = new int[Math.min(expectedCount, MAX_SORTED_COUNT) + MIN_SORTED_CAPACITY];
    }

    /** Returns the block's new type, or {@link #UNCHANGED}. */
    int getType(int blockIndex) {
        if (pages == null) {
            int index = findInsertionIndex(blockIndex);
            return isChangeOf(index, blockIndex) ? sortedChanges[index] >>> 16 : UNCHANGED;
        }
        int[] page = pages[blockIndex / PAGE_BLOCK_COUNT];
        return page == null ? UNCHANGED : page[blockIndex % PAGE_BLOCK_COUNT];
    }

    void setType(int blockIndex, int blockType) {
        if (pages != null) {
            setPagedType(blockIndex, blockType);
            return;
        }
        int index = findInsertionIndex(blockIndex);
        if (!isChangeOf(index, blockIndex)) {
            sortedChanges = IntArrays.grow(sortedChanges, size + 1);
            if (index < size) {
                System.arraycopy(sortedChanges, index, sortedChanges, index + 1, size - index);
            }
            size++;
        }
        sortedChanges[index] = new SetBlock(blockIndex, blockType).pack();
        if (size > MAX_SORTED_COUNT) {
            moveToPages();
        }
    }

    int size() {
        return size;
    }

    long estimateHeapBytes() {
        return pages == null ? (long) Integer.BYTES * sortedChanges.length : (long) PAGE_BYTES * allocatedPageCount;
    }

    /** Returns the changes by ascending block index, each packed by {@link SetBlock#pack}. */
    int[] packChanges() {
        if (pages == null) {
            return Arrays.copyOf(sortedChanges, size);
        }
        int[] packedChanges = new int[size];
        int count = 0;
        for (int pageIndex = 0; pageIndex < PAGE_COUNT; pageIndex++) {
            int[] page = pages[pageIndex];
            for (int offset = 0; page != null && offset < PAGE_BLOCK_COUNT; offset++) {
                if (page[offset] != UNCHANGED) {
                    packedChanges[count++] = new SetBlock(pageIndex * PAGE_BLOCK_COUNT + offset, page[offset]).pack();
                }
            }
        }
        return packedChanges;
    }

    /** Returns the number of sorted changes below {@code blockIndex}. The search has no branch that depends on them. */
    private int findInsertionIndex(int blockIndex) {
        if (size == 0 || (char) sortedChanges[size - 1] < blockIndex) {
            return size;
        }
        int lowIndex = 0;
        for (int count = size; count > 1; count -= count / 2) {
            int isBelowMask = ((char) sortedChanges[lowIndex + count / 2 - 1] - blockIndex) >> 31;
            lowIndex += (count / 2) & isBelowMask;
        }
        return lowIndex;
    }

    private boolean isChangeOf(int index, int blockIndex) {
        return index < size && (char) sortedChanges[index] == blockIndex;
    }

    private void moveToPages() {
        int[] changes = packChanges();
        pages = new int[PAGE_COUNT][];
        sortedChanges = IntArrays.EMPTY_ARRAY;
        size = 0;
        for (int change : changes) {
            setPagedType((char) change, change >>> 16);
        }
    }

    private void setPagedType(int blockIndex, int blockType) {
        int[] page = requireNonNull(pages)[blockIndex / PAGE_BLOCK_COUNT];
        if (page == null) {
            page = new int[PAGE_BLOCK_COUNT];
            Arrays.fill(page, UNCHANGED);
            pages[blockIndex / PAGE_BLOCK_COUNT] = page;
            allocatedPageCount++;
        }
        size += page[blockIndex % PAGE_BLOCK_COUNT] == UNCHANGED ? 1 : 0;
        page[blockIndex % PAGE_BLOCK_COUNT] = blockType;
    }
}
