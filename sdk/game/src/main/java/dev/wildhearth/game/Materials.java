package dev.wildhearth.game;

import dev.wildhearth.world.Blast;
import dev.wildhearth.world.NaturalBlocks;

/** The block and item types that the built-in rules add to {@link NaturalBlocks}. */
public final class Materials {
    public static final int RUBBLE = 16;
    public static final int PLANKS = 17;
    public static final int BRICKS = 18;

    /** Only the player who placed it can open or break it. */
    public static final int CHEST = 10_002;
    /** A chest without an owner. */
    public static final int SHARED_CHEST = 10_003;

    public static final int EXPLOSIVE = Blast.EXPLOSIVE_TYPE;
    public static final int CONVEYOR = 10_005;
    /** Only an administrator installs and breaks it, and it cannot be blown up. */
    public static final int REINFORCED_CHEST = 10_006;
    /** Only an administrator installs and breaks it, and it cannot be blown up. */
    public static final int REINFORCED_MACHINE = 10_007;

    public static final int IRON_INGOT = 20_000;
    /** Each one is a unique item. */
    public static final int AMULET = 20_001;

    private Materials() {}
}
