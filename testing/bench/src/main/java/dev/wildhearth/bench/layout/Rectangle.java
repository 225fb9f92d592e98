package dev.wildhearth.bench.layout;

import java.util.random.RandomGenerator;

/** A rectangle of chunks, which are indexed row by row. */
public record Rectangle(int minX, int minZ, int width, int depth) {
    /** Returns the rectangle of this size that is nearest to the given corner and inside the world. */
    public static Rectangle createClamped(int minX, int minZ, int width, int depth, int sideChunks) {
        int clampedWidth = Math.min(width, sideChunks);
        int clampedDepth = Math.min(depth, sideChunks);
        return new Rectangle(
                Math.clamp(minX, 0, sideChunks - clampedWidth),
                Math.clamp(minZ, 0, sideChunks - clampedDepth),
                clampedWidth,
                clampedDepth);
    }

    public int getChunkCount() {
        return Math.multiplyExact(width, depth);
    }

    public ChunkPoint getChunk(int chunkIndex) {
        return new ChunkPoint(minX + chunkIndex % width, minZ + chunkIndex / width);
    }

    public ChunkPoint getCenter() {
        return new ChunkPoint(minX + width / 2, minZ + depth / 2);
    }

    public ChunkPoint drawChunk(RandomGenerator random) {
        return new ChunkPoint(minX + random.nextInt(width), minZ + random.nextInt(depth));
    }

    public boolean contains(int chunkX, int chunkZ) {
        return chunkX >= minX && chunkX < minX + width && chunkZ >= minZ && chunkZ < minZ + depth;
    }

    /** Returns the part within {@code radiusChunks} of {@code center} or, if there is none, the nearest edge. */
    public Rectangle cropAround(ChunkPoint center, int radiusChunks) {
        ChunkPoint low = clampChunk(center.x() - radiusChunks, center.z() - radiusChunks);
        ChunkPoint high = clampChunk(center.x() + radiusChunks, center.z() + radiusChunks);
        return new Rectangle(low.x(), low.z(), high.x() - low.x() + 1, high.z() - low.z() + 1);
    }

    private ChunkPoint clampChunk(int chunkX, int chunkZ) {
        return new ChunkPoint(Math.clamp(chunkX, minX, minX + width - 1), Math.clamp(chunkZ, minZ, minZ + depth - 1));
    }
}
