package dev.wildhearth.game;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;

/** The definitions of the built-in blocks and items. */
final class BuiltInContent {
    private static final List<BlockDefinition> BLOCKS = List.of(
            BlockDefinition.of(NaturalBlocks.STONE, "stone"),
            BlockDefinition.of(NaturalBlocks.DIRT, "dirt"),
            BlockDefinition.of(NaturalBlocks.GRASS, "grass"),
            BlockDefinition.of(NaturalBlocks.SAND, "sand"),
            BlockDefinition.of(NaturalBlocks.GRAVEL, "gravel"),
            BlockDefinition.of(NaturalBlocks.GRANITE, "granite"),
            BlockDefinition.of(NaturalBlocks.SLATE, "slate"),
            BlockDefinition.of(NaturalBlocks.LOG, "log"),
            BlockDefinition.of(NaturalBlocks.LEAVES, "leaves"),
            BlockDefinition.of(NaturalBlocks.SNOW, "snow"),
            BlockDefinition.of(NaturalBlocks.COAL_ORE, "coal_ore"),
            BlockDefinition.of(NaturalBlocks.COPPER_ORE, "copper_ore"),
            BlockDefinition.of(NaturalBlocks.IRON_ORE, "iron_ore"),
            BlockDefinition.of(NaturalBlocks.GOLD_ORE, "gold_ore"),
            BlockDefinition.of(NaturalBlocks.DIAMOND_ORE, "diamond_ore"),
            BlockDefinition.of(Materials.RUBBLE, "rubble"),
            BlockDefinition.of(Materials.PLANKS, "planks"),
            BlockDefinition.of(Materials.BRICKS, "bricks"),
            BlockDefinition.of(Materials.CHEST, "chest"),
            BlockDefinition.of(Materials.SHARED_CHEST, "shared_chest"),
            BlockDefinition.of(Materials.EXPLOSIVE, "explosive"),
            BlockDefinition.of(Materials.CONVEYOR, "conveyor"),
            BlockDefinition.ofFluid(NaturalBlocks.WATER, "water"),
            createProtectedBlock(NaturalBlocks.BEDROCK, "bedrock"),
            createProtectedBlock(Materials.REINFORCED_CHEST, "reinforced_chest"),
            createProtectedBlock(Materials.REINFORCED_MACHINE, "reinforced_machine"));

    private BuiltInContent() {}

    static void registerContent(GameRegistry registry) {
        BLOCKS.forEach(registry::addBlock);
        registry.addItem(ItemDefinition.of(Materials.IRON_INGOT, "iron_ingot"));
        registry.addItem(ItemDefinition.of(Materials.AMULET, "amulet"));
    }

    private static BlockDefinition createProtectedBlock(int type, String name) {
        return BlockDefinition.of(type, name)
                .withKind(BlockDefinition.Kind.PROTECTED)
                .withDrops();
    }
}
