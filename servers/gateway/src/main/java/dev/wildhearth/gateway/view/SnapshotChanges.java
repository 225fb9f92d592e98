package dev.wildhearth.gateway.view;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ChunkChecksums;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import java.util.Arrays;

/**
 * The packed block changes of one cached chunk, for its snapshots. A change is only appended. Those that it overwrites
 * are removed before a snapshot, and whenever the list has doubled. See journal/design/gateway-limits.md.
 */
final class SnapshotChanges {
    private static final int MIN_CAPACITY = 8;

    /** One bit for each block of a chunk. All are 0 between calls. */
    private static final ThreadLocal<long[]> SEEN_BLOCKS =
            ThreadLocal.withInitial(() -> new long[(1 << Character.SIZE) / Long.SIZE]);

    /** The first {@code size} elements are in use, and the last one of each block is current. */
    private int[] changes;

    private int size;
    private int distinctCount;

    /** Takes ownership of {@code initialChanges}, which has no block twice. */
    SnapshotChanges(int[] initialChanges) {
        changes = initialChanges;
        size = initialChanges.length;
        distinctCount = size;
    }

    void addChange(int packedChange) {
        if (size == changes.length) {
            removeOverwrittenChanges();
            if (2 * size >= changes.length) {
                changes = Arrays.copyOf(changes, Math.max(MIN_CAPACITY, 2 * size));
            }
        }
        changes[size++] = packedChange;
    }

    /** Returns the number of changed blocks when it was last computed, which is at least half of the present one. */
    int getDistinctCount() {
        return distinctCount;
    }

    long estimateHeapBytes() {
        return (long) Integer.BYTES * changes.length;
    }

    /** Returns the number of bytes that {@link #writeChanges} appends before the next change. */
    int computeEncodedBytes() {
        removeOverwrittenChanges();
        int byteCount = 0;
        for (int index = 0; index < size; index++) {
            byteCount += ByteWriter.computeVarintBytes(Integer.toUnsignedLong(changes[index]));
        }
        return byteCount;
    }

    /** Appends one varint for each changed block. */
    void writeChanges(FrameBuilder frame) {
        removeOverwrittenChanges();
        frame.appendPackedValues(changes, size);
    }

    int computeChecksum() {
        removeOverwrittenChanges();
        int checksum = 0;
        for (int index = 0; index < size; index++) {
            checksum += ChunkChecksums.hashChange(changes[index]);
        }
        return checksum;
    }

    void applyChanges(Chunk chunk) {
        for (int index = 0; index < size; index++) {
            chunk.apply(Mutation.SetBlock.unpack(changes[index]));
        }
    }

    private void removeOverwrittenChanges() {
        if (size == distinctCount) {
            return;
        }
        long[] seenBlocks = SEEN_BLOCKS.get();
        int firstKeptIndex = size;
        for (int index = size - 1; index >= 0; index--) {
            int blockIndex = Mutation.SetBlock.unpack(changes[index]).blockIndex();
            if ((seenBlocks[blockIndex / Long.SIZE] & 1L << blockIndex) == 0) {
                seenBlocks[blockIndex / Long.SIZE] |= 1L << blockIndex;
                changes[--firstKeptIndex] = changes[index];
            }
        }
        size -= firstKeptIndex;
        distinctCount = size;
        System.arraycopy(changes, firstKeptIndex, changes, 0, size);
        for (int index = 0; index < size; index++) {
            seenBlocks[Mutation.SetBlock.unpack(changes[index]).blockIndex() / Long.SIZE] = 0;
        }
    }
}
