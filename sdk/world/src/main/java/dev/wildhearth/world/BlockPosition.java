package dev.wildhearth.world;

/** World coordinates of a block. */
public record BlockPosition(int x, int y, int z) {
    public static final int CHUNK_SIDE = 16;
    public static final int WORLD_HEIGHT = 256;

    private static final int MAX_SIDE = ResourceId.MAX_SIDE_CHUNKS * CHUNK_SIDE;

    public BlockPosition {
        if (x < 0 || x >= MAX_SIDE || z < 0 || z >= MAX_SIDE || y < 0 || y >= WORLD_HEIGHT) {
            throw new IllegalArgumentException("position out of range: x=%d y=%d z=%d".formatted(x, y, z));
        }
    }

    public static BlockPosition ofBlockIndex(ResourceId chunkId, int blockIndex) {
        return new BlockPosition(
                chunkId.getChunkX() * CHUNK_SIDE + (blockIndex & 15),
                blockIndex >> 8,
                chunkId.getChunkZ() * CHUNK_SIDE + ((blockIndex >> 4) & 15));
    }

    public ResourceId getChunkId() {
        return ResourceId.ofChunk(x / CHUNK_SIDE, z / CHUNK_SIDE);
    }

    /** Returns the block's index in its chunk, from 0 to 65,535. */
    public int getBlockIndex() {
        return (y << 8) | ((z & 15) << 4) | (x & 15);
    }

    public long computeSquaredDistance(BlockPosition other) {
        long deltaX = x - (long) other.x;
        long deltaY = y - (long) other.y;
        long deltaZ = z - (long) other.z;
        return deltaX * deltaX + deltaY * deltaY + deltaZ * deltaZ;
    }

    @Override
    public String toString() {
        return "(" + x + "," + y + "," + z + ")";
    }
}
