package dev.wildhearth.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * Parameters that are fixed when a world is created or restored.
 *
 * @param generatorVersion 1 for the built-in terrain; see {@link TerrainPlugins} for the others
 * @param generation number of restores from backup in this world's history
 * @param instanceId random for each creation or restore; distinguishes two restores of one backup
 */
public record WorldSettings(
        long seed, int generatorVersion, int sideChunks, int partitionCount, int generation, long instanceId) {
    public static final int MAX_GENERATION = 2047;
    public static final WorldSettings DEFAULTS = new WorldSettings(1, 1, 6325, 256, 0, 0);

    private static final int BUILT_IN_GENERATOR_VERSION = 1;
    private static final int[][] FACE_OFFSETS = {{-1, 0, 0}, {1, 0, 0}, {0, 0, -1}, {0, 0, 1}, {0, -1, 0}, {0, 1, 0}};

    public WorldSettings {
        if (generatorVersion != BUILT_IN_GENERATOR_VERSION
                && generatorVersion < TerrainPlugins.FIRST_GENERATOR_VERSION) {
            throw new IllegalArgumentException(
                    "generator_version must be 1 or that of a terrain plug-in: generator_version=" + generatorVersion);
        }
        requireRange("side_chunks", sideChunks, 1, ResourceId.MAX_SIDE_CHUNKS);
        requireRange("partition_count", partitionCount, 1, 4096);
        requireRange("generation", generation, 0, MAX_GENERATION);
    }

    /** Returns the partition of a player, or of a chunk's area. This function is part of the storage format. */
    public int getPartition(ResourceId resourceId) {
        ResourceId key = resourceId.isChunk() ? AreaId.ofChunk(resourceId).getFirstChunk() : resourceId;
        return Math.floorMod(HashCommon.murmurHash3(key.value()), partitionCount);
    }

    public boolean hasTerrainPlugin() {
        return generatorVersion != BUILT_IN_GENERATOR_VERSION;
    }

    public WorldSettings withGeneratorVersion(int newGeneratorVersion) {
        return new WorldSettings(seed, newGeneratorVersion, sideChunks, partitionCount, generation, instanceId);
    }

    public boolean contains(ResourceId resourceId) {
        return !resourceId.isChunk() || (resourceId.getChunkX() < sideChunks && resourceId.getChunkZ() < sideChunks);
    }

    public boolean containsBlock(int x, int y, int z) {
        int sideBlocks = sideChunks * BlockPosition.CHUNK_SIDE;
        return x >= 0 && x < sideBlocks && z >= 0 && z < sideBlocks && y >= 0 && y < BlockPosition.WORLD_HEIGHT;
    }

    /** Returns the positions inside the world that share a face with {@code position}. */
    public List<BlockPosition> listNeighbors(BlockPosition position) {
        var neighbors = new ArrayList<BlockPosition>(FACE_OFFSETS.length);
        for (int[] offset : FACE_OFFSETS) {
            int x = position.x() + offset[0];
            int y = position.y() + offset[1];
            int z = position.z() + offset[2];
            if (containsBlock(x, y, z)) {
                neighbors.add(new BlockPosition(x, y, z));
            }
        }
        return neighbors;
    }

    /** Returns the initial log position and token counter, which exceed all values of earlier generations. */
    public long getInitialCounter() {
        return (long) generation << 48;
    }

    private static void requireRange(String field, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    "%s must be from %d to %d: %s=%d".formatted(field, min, max, field, value));
        }
    }
}
