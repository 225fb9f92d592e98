package dev.wildhearth.cluster.store;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;

/** An axis-aligned rectangle of chunks. */
public record ChunkRectangle(int minChunkX, int minChunkZ, int widthChunks, int depthChunks) {
    public ChunkRectangle {
        if (!isValidRange(minChunkX, widthChunks) || !isValidRange(minChunkZ, depthChunks)) {
            throw new IllegalArgumentException(
                    "rectangle is empty or out of range: minChunkX=%d minChunkZ=%d widthChunks=%d depthChunks=%d"
                            .formatted(minChunkX, minChunkZ, widthChunks, depthChunks));
        }
    }

    public static ChunkRectangle ofWorld(WorldSettings world) {
        return new ChunkRectangle(0, 0, world.sideChunks(), world.sideChunks());
    }

    public boolean contains(ResourceId resourceId) {
        return resourceId.isChunk() && intersectsSquare(resourceId, 1);
    }

    /** Returns whether this overlaps the square whose lowest coordinates are those of {@code firstChunk}. */
    public boolean intersectsSquare(ResourceId firstChunk, int sideChunks) {
        int offsetX = firstChunk.getChunkX() - minChunkX;
        int offsetZ = firstChunk.getChunkZ() - minChunkZ;
        return offsetX > -sideChunks && offsetX < widthChunks && offsetZ > -sideChunks && offsetZ < depthChunks;
    }

    private static boolean isValidRange(int start, int length) {
        return start >= 0 && length > 0 && length <= ResourceId.MAX_SIDE_CHUNKS - start;
    }
}
