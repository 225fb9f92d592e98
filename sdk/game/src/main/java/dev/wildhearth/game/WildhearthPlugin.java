package dev.wildhearth.game;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;

/** Wildhearth's built-in rules. */
public final class WildhearthPlugin implements GamePlugin {
    @Override
    public void registerRules(GameRegistry registry) {
        BuiltInContent.registerContent(registry);
        BlockRules.registerRules(registry);
        ContainerRules.registerRules(registry);
        TradeRules.registerRules(registry);
        ExplosionRules.registerRules(registry);
        CraftingRules.registerRules(registry);
        Conveyor.registerRules(registry);
        Producer.registerRules(registry);
        AdminRules.registerRules(registry);
    }
}
