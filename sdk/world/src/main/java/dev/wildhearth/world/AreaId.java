package dev.wildhearth.world;

/** A square of 8x8 chunks: the unit of placement on workers and of partitioning on chunk stores. */
public record AreaId(long mortonCode) {
    public static final int SIDE_CHUNKS = 8;

    /** Three bits of each coordinate, and the kind bit of a {@link ResourceId}. */
    private static final int CHUNK_BITS = 7;

    public static AreaId ofChunk(ResourceId chunkId) {
        return new AreaId(chunkId.value() >>> CHUNK_BITS);
    }

    /** Returns whether the areas share an edge or a corner. */
    public boolean isAdjacentTo(AreaId other) {
        ResourceId chunk = getFirstChunk();
        ResourceId otherChunk = other.getFirstChunk();
        return Math.abs(chunk.getChunkX() - otherChunk.getChunkX()) <= SIDE_CHUNKS
                && Math.abs(chunk.getChunkZ() - otherChunk.getChunkZ()) <= SIDE_CHUNKS;
    }

    /** Returns the chunk with the lowest coordinates and id. An area's chunks are consecutive in lock order. */
    public ResourceId getFirstChunk() {
        return new ResourceId(mortonCode << CHUNK_BITS);
    }
}
