package dev.wildhearth.checker;

import java.util.Map;

/** The checker's own statement of the built-in block types and recipes. */
final class GameDefinitions {
    static final int FIRST_PLUGIN_RULE_ID = 1000;

    static final int AIR = 0;
    static final int RUBBLE = 16;
    static final int WATER = 10_001;
    static final int CHEST = 10_002;
    static final int EXPLOSIVE = 10_004;
    static final int CONVEYOR = 10_005;
    static final int REINFORCED_CHEST = 10_006;
    static final int REINFORCED_MACHINE = 10_007;
    /** The only crafted type whose items are unique. */
    static final int AMULET = 20_001;

    private static final int STONE = 1;
    private static final int SAND = 4;
    private static final int LOG = 8;
    private static final int COAL_ORE = 11;
    private static final int IRON_ORE = 13;
    private static final int GOLD_ORE = 14;
    private static final int DIAMOND_ORE = 15;
    private static final int PLANKS = 17;
    private static final int BRICKS = 18;
    private static final int BEDROCK = 10_000;
    private static final int SHARED_CHEST = 10_003;
    private static final int IRON_INGOT = 20_000;

    /** By recipe: the change in the count of each item type. */
    static final Map<String, Map<Integer, Integer>> RECIPES = Map.of(
            "planks", Map.of(PLANKS, 4, LOG, -1),
            "bricks", Map.of(BRICKS, 4, STONE, -4),
            "chest", Map.of(CHEST, 1, PLANKS, -8),
            "shared_chest", Map.of(SHARED_CHEST, 1, PLANKS, -8),
            "iron_ingot", Map.of(IRON_INGOT, 1, IRON_ORE, -1, COAL_ORE, -1),
            "explosive", Map.of(EXPLOSIVE, 1, SAND, -4, COAL_ORE, -2),
            "conveyor", Map.of(CONVEYOR, 1, IRON_INGOT, -2, PLANKS, -4),
            "amulet", Map.of(AMULET, 1, GOLD_ORE, -2, DIAMOND_ORE, -1));

    private GameDefinitions() {}

    static boolean isChest(int blockType) {
        return blockType == CHEST || blockType == SHARED_CHEST;
    }

    static boolean isDestructible(int blockType) {
        return (blockType > AIR && blockType < BEDROCK)
                || isChest(blockType)
                || blockType == EXPLOSIVE
                || blockType == CONVEYOR;
    }
}
