package dev.wildhearth.examples.water;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Recipe;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Adds a spring, from which water falls and spreads for seven blocks, and drains when the spring is removed. */
public final class WaterPlugin implements GamePlugin {
    /** Flowing water of level 1 to 7 has this type plus its level. */
    static final int LEVEL_BASE_TYPE = 12_100;

    static final int SPRING_LEVEL = 8;
    static final int SPRING = LEVEL_BASE_TYPE + SPRING_LEVEL;

    @Override
    public void registerRules(GameRegistry registry) {
        var blockTypes = new HashSet<>(Set.of(SPRING));
        registry.addBlock(BlockDefinition.of(SPRING, "spring").withSolid(false));
        for (int level = 1; level < SPRING_LEVEL; level++) {
            registry.addBlock(BlockDefinition.ofFluid(LEVEL_BASE_TYPE + level, "flowing_water_" + level));
            blockTypes.add(LEVEL_BASE_TYPE + level);
        }
        registry.addRecipe(
                new Recipe("spring", List.of(ItemStack.of(NaturalBlocks.SNOW, 8)), ItemStack.of(SPRING, 1), false));
        registry.addBlockRule(
                1400, blockTypes, (position, transaction) -> new WaterFlow(transaction).updateBlock(position));
    }
}
