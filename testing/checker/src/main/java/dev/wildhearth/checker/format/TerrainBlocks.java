package dev.wildhearth.checker.format;

/** The block types of one chunk's terrain. Not thread-safe. */
public interface TerrainBlocks {
    int getBlock(int blockIndex);

    /** Returns the sum of {@link Digests#digestBlock} over all blocks. */
    int computeDigest();
}
