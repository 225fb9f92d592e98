package dev.wildhearth.compare.load;

/**
 * One atomic edit. It increments the version of each of its chunks and writes {@code data} to each, and the first
 * chunk gives one item to each other chunk.
 */
public record ChunkEdit(int[] chunkIndexes, byte[] data) {
    public static final int DATA_BYTES = 200;

    /** Far enough from 0 and from the limit of an {@code int} that no edit is rejected. */
    public static final int INITIAL_ITEM_COUNT = 1_000_000_000;

    public static final int INITIAL_VERSION = 1;

    /** Returns the change in the item count of {@code chunkIndexes[index]}. */
    public int getItemDelta(int index) {
        return index == 0 ? 1 - chunkIndexes.length : 1;
    }
}
