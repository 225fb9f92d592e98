package dev.wildhearth.runtime.os;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * The committed pages at one end of the heap. The JVM does not report where it allocates, but a page that it has never used
 * contains only zeros. Distances count from this end.
 */
final class HeapEnd {
    private static final VarHandle WORD = ValueLayout.JAVA_INT.varHandle();
    private static final int PAGE_BYTES = 4 << 10;
    private static final MemorySegment ZERO_PAGE = MemorySegment.ofArray(new byte[PAGE_BYTES]);

    /** The first page of each block shows whether the block has been used. */
    private static final long BLOCK_BYTES = 1 << 20;

    /** This part of the heap is kept committed beyond the most distant used block. */
    private static final int MARGIN_DIVISOR = 10;

    private final MemorySegment heap;
    private final boolean isHighEnd;
    private long usedBytes;
    private long committedBytes;

    private HeapEnd(MemorySegment heap, boolean isHighEnd) {
        this.heap = heap;
        this.isHighEnd = isHighEnd;
    }

    static HeapEnd createLowEnd(MemorySegment heap) {
        return new HeapEnd(heap, false);
    }

    static HeapEnd createHighEnd(MemorySegment heap) {
        return new HeapEnd(heap, true);
    }

    long getCommittedBytes() {
        return committedBytes;
    }

    /** Finds how much of the margin has been used since the last call, and commits as much again. Changes no byte. */
    void commitMargin() {
        for (long distance = usedBytes; distance < committedBytes; distance += BLOCK_BYTES) {
            if (sliceBlock(distance).asSlice(0, PAGE_BYTES).mismatch(ZERO_PAGE) >= 0) {
                usedBytes = distance + BLOCK_BYTES;
            }
        }
        long targetBytes = Math.min(heap.byteSize(), usedBytes + heap.byteSize() / MARGIN_DIVISOR);
        for (; committedBytes + BLOCK_BYTES <= targetBytes; committedBytes += BLOCK_BYTES) {
            MemorySegment block = sliceBlock(committedBytes);
            for (long offset = 0; offset < BLOCK_BYTES; offset += PAGE_BYTES) {
                int _ = (int) WORD.getAndAdd(block, offset, 0);
            }
        }
    }

    private MemorySegment sliceBlock(long distance) {
        return heap.asSlice(isHighEnd ? heap.byteSize() - distance - BLOCK_BYTES : distance, BLOCK_BYTES);
    }
}
