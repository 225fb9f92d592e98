package dev.wildhearth.checker.format;

import java.util.Arrays;

/** Block changes in the player protocol's form: the type in the high half and the index in the low half. */
public final class BlockChanges {
    /** One bit per block index. All are clear between calls of {@link #mergeChanges}. */
    private static final ThreadLocal<long[]> SEEN_BLOCKS =
            ThreadLocal.withInitial(() -> new long[(1 << 16) / Long.SIZE]);

    private BlockChanges() {}

    public static int packChange(int blockIndex, int blockType) {
        return (blockType << 16) | blockIndex;
    }

    public static int getBlockIndex(int blockChange) {
        return blockChange & 0xFFFF;
    }

    public static int getBlockType(int blockChange) {
        return blockChange >>> 16;
    }

    /** Returns the last change to each block. The result may be {@code blockChanges} itself. */
    public static int[] mergeChanges(int[] blockChanges) {
        if (blockChanges.length <= 1) {
            return blockChanges;
        }
        long[] seenBlocks = SEEN_BLOCKS.get();
        int[] mergedChanges = new int[blockChanges.length];
        int mergedCount = 0;
        for (int index = blockChanges.length - 1; index >= 0; index--) {
            int blockIndex = getBlockIndex(blockChanges[index]);
            long mask = 1L << (blockIndex % Long.SIZE);
            if ((seenBlocks[blockIndex / Long.SIZE] & mask) == 0) {
                seenBlocks[blockIndex / Long.SIZE] |= mask;
                mergedChanges[mergedCount++] = blockChanges[index];
            }
        }
        for (int change : blockChanges) {
            seenBlocks[getBlockIndex(change) / Long.SIZE] = 0;
        }
        return mergedCount == mergedChanges.length ? mergedChanges : Arrays.copyOf(mergedChanges, mergedCount);
    }
}
