package dev.wildhearth.bench.layout;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;

/** The coordinates of a chunk. */
public record ChunkPoint(int x, int z) {
    public static ChunkPoint ofBlock(BlockPosition position) {
        return new ChunkPoint(position.x() / BlockPosition.CHUNK_SIDE, position.z() / BlockPosition.CHUNK_SIDE);
    }

    public ResourceId getId() {
        return ResourceId.ofChunk(x, z);
    }

    public BlockPosition getBlock(int blockIndex) {
        return BlockPosition.ofBlockIndex(getId(), blockIndex);
    }

    /** Returns the larger of the two coordinate differences. */
    public int computeDistance(ChunkPoint other) {
        return Math.max(Math.abs(x - other.x), Math.abs(z - other.z));
    }
}
