package dev.wildhearth.world;

/** A box of blocks within one chunk, given by the block indexes of its lowest and its highest corner. */
public record ChunkBox(int minBlockIndex, int maxBlockIndex) {
    public static final ChunkBox WHOLE_CHUNK = new ChunkBox(0, 0xFFFF);

    private static final int X_MASK = 0x000F;
    private static final int Z_MASK = 0x00F0;
    private static final int Y_MASK = 0xFF00;

    public ChunkBox {
        if ((minBlockIndex | maxBlockIndex) >>> 16 != 0 || !isOrdered(minBlockIndex, maxBlockIndex)) {
            throw new IllegalArgumentException("box is empty or out of range: minBlockIndex=%d maxBlockIndex=%d"
                    .formatted(minBlockIndex, maxBlockIndex));
        }
    }

    /** Returns the part of the box from {@code min} to {@code max} that is in {@code chunkId}, which must not be empty. */
    public static ChunkBox ofIntersection(ResourceId chunkId, BlockPosition min, BlockPosition max) {
        BlockPosition first = BlockPosition.ofBlockIndex(chunkId, WHOLE_CHUNK.minBlockIndex);
        BlockPosition last = BlockPosition.ofBlockIndex(chunkId, WHOLE_CHUNK.maxBlockIndex);
        return new ChunkBox(
                new BlockPosition(Math.max(min.x(), first.x()), min.y(), Math.max(min.z(), first.z())).getBlockIndex(),
                new BlockPosition(Math.min(max.x(), last.x()), max.y(), Math.min(max.z(), last.z())).getBlockIndex());
    }

    /** Returns false for any number that is no block index, such as an entity's key. */
    public boolean contains(int blockIndex) {
        return blockIndex >>> 16 == 0 && isOrdered(minBlockIndex, blockIndex) && isOrdered(blockIndex, maxBlockIndex);
    }

    private static boolean isOrdered(int lowIndex, int highIndex) {
        return (lowIndex & X_MASK) <= (highIndex & X_MASK)
                && (lowIndex & Z_MASK) <= (highIndex & Z_MASK)
                && (lowIndex & Y_MASK) <= (highIndex & Y_MASK);
    }
}
