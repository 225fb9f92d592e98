package dev.wildhearth.world;

/** The block types of generated terrain. A broken block becomes the item with the same number. */
public final class NaturalBlocks {
    public static final int AIR = 0;
    public static final int STONE = 1;
    public static final int DIRT = 2;
    public static final int GRASS = 3;
    public static final int SAND = 4;
    public static final int GRAVEL = 5;
    public static final int GRANITE = 6;
    public static final int SLATE = 7;
    public static final int LOG = 8;
    public static final int LEAVES = 9;
    public static final int SNOW = 10;
    public static final int COAL_ORE = 11;
    public static final int COPPER_ORE = 12;
    public static final int IRON_ORE = 13;
    public static final int GOLD_ORE = 14;
    public static final int DIAMOND_ORE = 15;

    /** Types from here up have special behaviour. Lower positive types are plain building blocks. */
    public static final int FIRST_SPECIAL_TYPE = 10_000;

    public static final int BEDROCK = FIRST_SPECIAL_TYPE;
    public static final int WATER = FIRST_SPECIAL_TYPE + 1;

    /** The special types after water, up to this one, are those that players craft and build with. */
    private static final int LAST_BUILDABLE_TYPE = FIRST_SPECIAL_TYPE + 5;

    private NaturalBlocks() {}

    /** Returns whether players can place, break and blow up blocks of {@code type}. */
    public static boolean isBuildable(int type) {
        return (type > AIR && type < FIRST_SPECIAL_TYPE) || (type > WATER && type <= LAST_BUILDABLE_TYPE);
    }

    /** Returns whether a placed block can replace a block of {@code type}. */
    public static boolean isReplaceable(int type) {
        return type == AIR || type == WATER;
    }
}
