package dev.wildhearth.examples.furnace;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Recipe;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;
import java.util.Set;

/** Adds a furnace that turns iron ore and coal into steel, and a lamp that is lit while an adjacent furnace works. */
public final class FurnacePlugin implements GamePlugin {
    static final int FURNACE = 12_000;
    static final int LAMP = 12_001;
    static final int LIT_LAMP = 12_002;
    static final int STEEL_INGOT = 31_000;

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addBlock(BlockDefinition.of(FURNACE, "furnace"));
        registry.addBlock(BlockDefinition.of(LAMP, "lamp"));
        registry.addBlock(BlockDefinition.of(LIT_LAMP, "lit_lamp").withDrops(ItemStack.of(LAMP, 1)));
        registry.addItem(ItemDefinition.of(STEEL_INGOT, "steel_ingot").withStackLimit(16));
        registry.addRecipe(
                new Recipe("furnace", List.of(ItemStack.of(NaturalBlocks.STONE, 8)), ItemStack.of(FURNACE, 1), false));
        registry.addRecipe(
                new Recipe("lamp", List.of(ItemStack.of(NaturalBlocks.SAND, 4)), ItemStack.of(LAMP, 1), false));
        var furnace = new Furnace();
        registry.addInterceptor(1300, furnace);
        registry.addBlockRule(1301, Set.of(FURNACE), furnace);
        registry.addBlockRule(1302, Set.of(LAMP, LIT_LAMP), (position, transaction) -> {
            boolean isLit = transaction.listNeighbors(position).stream()
                    .anyMatch(neighbor -> Furnace.isSmelting(neighbor, transaction));
            if (isLit != (transaction.getBlock(position) == LIT_LAMP)) {
                transaction.setBlock(position, isLit ? LIT_LAMP : LAMP);
            }
        });
    }
}
