package dev.wildhearth.checker.format;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The terms of content digests. A digest is the sum of one term per block, slot or data entry, so it does not depend on
 * order or encoding, and a change updates it in constant time.
 */
public final class Digests {
    private static final int[] BLOCK_WEIGHTS = IntStream.range(0, 1 << 16)
            .map(index -> HashCommon.murmurHash3(index + 1) | 1)
            .toArray();

    private Digests() {}

    /** Air contributes 0. Weights are odd, so two chunks that differ in one block never have the same digest. */
    public static int digestBlock(int blockIndex, int blockType) {
        return BLOCK_WEIGHTS[blockIndex] * blockType;
    }

    /** Returns the sum of {@link #digestBlock} over consecutive blocks. */
    public static int digestBlocks(int firstBlockIndex, int[] blockTypes) {
        int digest = 0;
        for (int index = 0; index < blockTypes.length; index++) {
            digest += digestBlock(firstBlockIndex + index, blockTypes[index]);
        }
        return digest;
    }

    /** Unlike {@link #digestBlock}, distinguishes a change to air from no change. */
    public static int digestBlockChange(int blockChange) {
        return (int) combineHash(1, blockChange);
    }

    public static int digestSlot(int slotIndex, int itemType, int count, long uniqueId) {
        return count == 0 ? 0 : (int) combineHash(combineHash(combineHash(slotIndex, itemType), count), uniqueId);
    }

    public static int digestDataEntry(String key, byte[] value) {
        return value.length == 0 ? 0 : (int) combineHash(key.hashCode(), Arrays.hashCode(value));
    }

    public static long combineHash(long hash, long value) {
        return HashCommon.murmurHash3(HashCommon.mix(hash + 1) + value);
    }
}
