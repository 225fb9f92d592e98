package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HeapEndTest {
    private static final long MIB = 1 << 20;

    @AutoClose
    private final Arena arena = Arena.ofShared();

    private final MemorySegment heap = arena.allocate(40 * MIB, Long.BYTES);
    private final List<HeapEnd> ends = List.of(HeapEnd.createLowEnd(heap), HeapEnd.createHighEnd(heap));

    @Test
    void followsAllocationAtEachEnd() {
        assertThat(commitMarginsMib()).containsExactly(4L, 4L);
        assertThat(commitMarginsMib()).containsExactly(4L, 4L);

        heap.asSlice(0, 2 * MIB).fill((byte) 1);
        assertThat(commitMarginsMib()).containsExactly(6L, 4L);

        // Allocation at the high end starts below the unused evacuation reserve.
        heap.asSlice(37 * MIB, MIB).fill((byte) 1);
        assertThat(commitMarginsMib()).containsExactly(6L, 7L);
    }

    @Test
    void stopsAtOppositeEndAndChangesNoByte() {
        MemorySegment expectedContents = arena.allocate(heap.byteSize()).fill((byte) 7);
        heap.copyFrom(expectedContents);

        for (int count = 0; count < 12; count++) {
            ends.forEach(HeapEnd::commitMargin);
        }

        assertThat(commitMarginsMib()).containsExactly(40L, 40L);
        assertThat(heap.mismatch(expectedContents)).isEqualTo(-1);
    }

    private List<Long> commitMarginsMib() {
        ends.forEach(HeapEnd::commitMargin);
        return ends.stream().map(end -> end.getCommittedBytes() / MIB).toList();
    }
}
