package dev.wildhearth.examples.world;

import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.TerrainPlugin;
import java.util.Arrays;

/** A flat world of square plots with stone walls between them. */
public final class WalledPlots implements TerrainPlugin {
    static final int PLOT_SIDE = 64;
    static final int GROUND_Y = 63;
    private static final int WALL_HEIGHT = 8;

    @Override
    public int getVersion() {
        return 1;
    }

    @Override
    public void generateColumn(long seed, int x, int z, int[] blockTypes) {
        boolean isWall = x % PLOT_SIDE == 0 || z % PLOT_SIDE == 0;
        blockTypes[0] = NaturalBlocks.BEDROCK;
        blockTypes[GROUND_Y] = NaturalBlocks.GRASS;
        Arrays.fill(blockTypes, 1, isWall ? GROUND_Y + WALL_HEIGHT + 1 : GROUND_Y, NaturalBlocks.STONE);
        long hash = (seed + x * 0x9E37_79B9_7F4A_7C15L + z) * 0xBF58_476D_1CE4_E5B9L;
        blockTypes[1 + (int) (hash >>> 59)] = NaturalBlocks.IRON_ORE;
    }
}
