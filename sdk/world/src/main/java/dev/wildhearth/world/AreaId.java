package dev.wildhearth.world;

import java.util.ArrayList;
import java.util.List;

/** A square of 8x8 chunks: the unit of placement on workers and of partitioning on chunk stores. */
public record AreaId(long mortonCode) {
    public static final int SIDE_CHUNKS = 8;

    private static final int SIDE_BLOCKS = SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;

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

    /** Returns the areas that have a block whose x and z are each within {@code radiusBlocks} of those of {@code center}. */
    public static List<AreaId> listAreasNear(BlockPosition center, int radiusBlocks) {
        int maxIndex = ResourceId.MAX_SIDE_CHUNKS / SIDE_CHUNKS - 1;
        int lastX = Math.min(maxIndex, (center.x() + radiusBlocks) / SIDE_BLOCKS);
        int lastZ = Math.min(maxIndex, (center.z() + radiusBlocks) / SIDE_BLOCKS);
        var areaIds = new ArrayList<AreaId>(4);
        for (int x = Math.max(0, center.x() - radiusBlocks) / SIDE_BLOCKS; x <= lastX; x++) {
            for (int z = Math.max(0, center.z() - radiusBlocks) / SIDE_BLOCKS; z <= lastZ; z++) {
                areaIds.add(ofChunk(ResourceId.ofChunk(x * SIDE_CHUNKS, z * SIDE_CHUNKS)));
            }
        }
        return areaIds;
    }

    /** Returns this area and the adjacent ones. */
    public List<AreaId> listNeighborhood() {
        return listAreasNear(BlockPosition.ofBlockIndex(getFirstChunk(), 0), SIDE_BLOCKS);
    }
}
