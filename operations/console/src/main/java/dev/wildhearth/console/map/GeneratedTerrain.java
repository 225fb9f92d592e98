package dev.wildhearth.console.map;

import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;

/** Computes tiles of the unedited ground from the world's seed. A tile's cost is the same at every scale. */
public final class GeneratedTerrain {
    public static final int TILE_SIDE = 128;
    public static final int MAX_LEVEL = 17;

    private final TerrainGenerator generator;

    public GeneratedTerrain(WorldSettings world) {
        generator = new TerrainGenerator(world);
    }

    /** Returns a {@link Surface} of columns that are {@code 2^level} blocks apart. */
    public byte[] renderTile(int level, int tileX, int tileZ) {
        var surface = new Surface(TILE_SIDE);
        for (int z = 0; z < TILE_SIDE; z++) {
            for (int x = 0; x < TILE_SIDE; x++) {
                TerrainGenerator.ColumnTop top =
                        generator.computeColumnTop((tileX * TILE_SIDE + x) << level, (tileZ * TILE_SIDE + z) << level);
                surface.setColumn(x, z, top.y(), top.blockType());
            }
        }
        return surface.bytes();
    }
}
