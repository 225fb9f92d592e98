package dev.wildhearth.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A world's seeded generator: the built-in version 1, or a {@link TerrainPlugin}.
 * Its blocks are part of the storage format, because edits to a chunk that was never
 * stored are relative to them. It uses integer arithmetic only and is thread-safe.
 */
public final class TerrainGenerator {
    /** All built-in blocks at and above this height are air. */
    public static final int MAX_HEIGHT = 208;

    public static final int SEA_LEVEL = 176;

    private static final int MIN_SURFACE_HEIGHT = 160;
    private static final int SNOW_HEIGHT = 193;
    private static final int NOISE_BITS = 12;

    /** The highest block of a column that is not air. The built-in terrain's trees do not count, nor its water's depth. */
    public record ColumnTop(int y, int blockType) {}

    private final long seed;
    private final @Nullable TerrainPlugin plugin;

    public TerrainGenerator(WorldSettings settings) {
        plugin = settings.hasTerrainPlugin() ? TerrainPlugins.getPlugin(settings.generatorVersion()) : null;
        seed = plugin == null ? HashCommon.murmurHash3(settings.seed()) : settings.seed();
    }

    /** Throws {@link TerrainException} if a plug-in fails, as {@link #computeColumnTop} does. */
    public Terrain generateTerrain(ResourceId chunkId) {
        if (plugin == null) {
            return createBuilder(chunkId).build();
        }
        int[] blockTypes;
        try {
            blockTypes = TerrainPlugins.generateBlocks(plugin, seed, chunkId);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            throw new TerrainException("chunkId=" + chunkId, e);
        }
        return Terrain.ofSections(sectionIndex -> Arrays.copyOfRange(
                blockTypes, sectionIndex * Section.BLOCK_COUNT, (sectionIndex + 1) * Section.BLOCK_COUNT));
    }

    public boolean isBuiltIn() {
        return plugin == null;
    }

    public ColumnTop computeColumnTop(int blockX, int blockZ) {
        if (plugin == null) {
            int height = getSurfaceHeight(blockX, blockZ);
            return new ColumnTop(height, height < SEA_LEVEL ? NaturalBlocks.WATER : getGroundType(height));
        }
        int[] column = new int[BlockPosition.WORLD_HEIGHT];
        try {
            plugin.generateColumn(seed, blockX, blockZ, column);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            throw new TerrainException("x=" + blockX + " z=" + blockZ, e);
        }
        int y = column.length - 1;
        while (y > 0 && column[y] == NaturalBlocks.AIR) {
            y--;
        }
        return new ColumnTop(y, column[y]);
    }

    /** Stores the type at each block index below {@link #MAX_HEIGHT}, without an encoding. Requires {@link #isBuiltIn}. */
    public void generateBlocks(ResourceId chunkId, int[] blockTypes) {
        createBuilder(chunkId).buildBlocks(blockTypes);
    }

    private TerrainBuilder createBuilder(ResourceId chunkId) {
        int[] surfaceHeights = new int[BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE];
        Arrays.setAll(surfaceHeights, columnIndex -> {
            var column = BlockPosition.ofBlockIndex(chunkId, columnIndex);
            return getSurfaceHeight(column.x(), column.z());
        });
        return new TerrainBuilder(surfaceHeights, hashPoint(chunkId.getChunkX(), chunkId.getChunkZ(), 0));
    }

    /** Returns the y of the highest ground block in a built-in column, not counting water or trees. */
    public int getSurfaceHeight(int blockX, int blockZ) {
        int noise = 26 * sampleNoise(blockX, blockZ, 8)
                + 11 * sampleNoise(blockX, blockZ, 6)
                + 4 * sampleNoise(blockX, blockZ, 4);
        return MIN_SURFACE_HEIGHT + (noise >> NOISE_BITS);
    }

    /** Returns the type of a column's highest ground block. */
    public static int getGroundType(int surfaceHeight) {
        if (surfaceHeight <= SEA_LEVEL + 1) {
            return NaturalBlocks.SAND;
        }
        return surfaceHeight >= SNOW_HEIGHT ? NaturalBlocks.SNOW : NaturalBlocks.GRASS;
    }

    /** Returns value noise in {@code [0, 2^NOISE_BITS)} on a lattice whose cells are {@code 2^cellBits} blocks wide. */
    private int sampleNoise(int blockX, int blockZ, int cellBits) {
        int cellX = blockX >> cellBits;
        int cellZ = blockZ >> cellBits;
        int weightX = computeWeight(blockX, cellBits);
        int near = interpolate(
                getLatticeValue(cellX, cellZ, cellBits), getLatticeValue(cellX + 1, cellZ, cellBits), weightX);
        int far = interpolate(
                getLatticeValue(cellX, cellZ + 1, cellBits), getLatticeValue(cellX + 1, cellZ + 1, cellBits), weightX);
        return interpolate(near, far, computeWeight(blockZ, cellBits));
    }

    /** Returns the smoothstep of the coordinate's offset in its cell, in fixed point. */
    private static int computeWeight(int coordinate, int cellBits) {
        long fraction = (long) (coordinate & ((1 << cellBits) - 1)) << (NOISE_BITS - cellBits);
        return (int) ((fraction * fraction * ((3L << NOISE_BITS) - 2 * fraction)) >> (2 * NOISE_BITS));
    }

    private static int interpolate(int start, int end, int weight) {
        return start + (((end - start) * weight) >> NOISE_BITS);
    }

    private int getLatticeValue(int cellX, int cellZ, int cellBits) {
        return (int) (hashPoint(cellX, cellZ, cellBits) >>> (Long.SIZE - NOISE_BITS));
    }

    private long hashPoint(int x, int z, int layer) {
        return HashCommon.murmurHash3(seed + (((long) layer << 56) | ((long) x << 28) | z));
    }
}
