package dev.wildhearth.checker.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/** Block changes in the player protocol's form: the type in the high half and the index in the low half. */
public final class BlockChanges {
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

    /** Returns the last change to each block. */
    public static int[] mergeChanges(int[] blockChanges) {
        var blockIndexes = new IntOpenHashSet(blockChanges.length);
        var mergedChanges = new IntArrayList(blockChanges.length);
        for (int index = blockChanges.length - 1; index >= 0; index--) {
            if (blockIndexes.add(getBlockIndex(blockChanges[index]))) {
                mergedChanges.add(blockChanges[index]);
            }
        }
        return mergedChanges.toIntArray();
    }
}
