package dev.wildhearth.examples.shop;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Recipe;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;

/** Lets players sell the contents of their chests for coins, also while they are offline. */
public final class ShopPlugin implements GamePlugin {
    static final int SET_PRICE_ACTION_ID = 1000;
    static final int BUY_ITEMS_ACTION_ID = 1001;
    static final int COIN = 30_000;

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addRecipe(
                new Recipe("coins", List.of(ItemStack.of(NaturalBlocks.GOLD_ORE, 1)), ItemStack.of(COIN, 10), false));
        registry.addAction(SET_PRICE_ACTION_ID, new SetPrice());
        registry.addAction(BUY_ITEMS_ACTION_ID, new BuyItems());
    }
}
