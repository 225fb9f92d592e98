package dev.wildhearth.world;

import java.util.Arrays;

/**
 * A game's own terrain. Edits are stored relative to it, so its output must never change for an existing world: use only
 * the arguments, and integer arithmetic or {@link StrictMath}. Many threads call it at once.
 */
public interface TerrainPlugin {
    /** Returns a number from 1 to 2,000, which the world records. Increase it with every change of the output. */
    int getVersion();

    /** Stores the block type at each y in {@code blockTypes}, which has 256 elements and is all air. */
    void generateColumn(long seed, int x, int z, int[] blockTypes);

    /**
     * Stores the type at each {@linkplain BlockPosition#getBlockIndex block index} in {@code blockTypes}, which is all air.
     * Override it to add structures that span columns, which the console's overview map then omits.
     */
    default void generateChunk(long seed, int chunkX, int chunkZ, int[] blockTypes) {
        int side = BlockPosition.CHUNK_SIDE;
        int[] column = new int[BlockPosition.WORLD_HEIGHT];
        for (int columnIndex = 0; columnIndex < side * side; columnIndex++) {
            Arrays.fill(column, NaturalBlocks.AIR);
            generateColumn(seed, chunkX * side + columnIndex % side, chunkZ * side + columnIndex / side, column);
            for (int y = 0; y < column.length; y++) {
                if (column[y] != NaturalBlocks.AIR) {
                    blockTypes[y * side * side + columnIndex] = column[y];
                }
            }
        }
    }
}
