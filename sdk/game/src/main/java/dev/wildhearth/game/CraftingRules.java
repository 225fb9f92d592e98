package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Recipe;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.CraftItems;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;

/** Applies the recipes of all plug-ins, and defines the built-in ones. */
final class CraftingRules {
    private static final int MAX_CRAFT_COUNT = 64;

    private static final List<Recipe> RECIPES = List.of(
            createRecipe("planks", ItemStack.of(Materials.PLANKS, 4), ItemStack.of(NaturalBlocks.LOG, 1)),
            createRecipe("bricks", ItemStack.of(Materials.BRICKS, 4), ItemStack.of(NaturalBlocks.STONE, 4)),
            createRecipe("chest", ItemStack.of(Materials.CHEST, 1), ItemStack.of(Materials.PLANKS, 8)),
            createRecipe("shared_chest", ItemStack.of(Materials.SHARED_CHEST, 1), ItemStack.of(Materials.PLANKS, 8)),
            createRecipe(
                    "iron_ingot",
                    ItemStack.of(Materials.IRON_INGOT, 1),
                    ItemStack.of(NaturalBlocks.IRON_ORE, 1),
                    ItemStack.of(NaturalBlocks.COAL_ORE, 1)),
            createRecipe(
                    "explosive",
                    ItemStack.of(Materials.EXPLOSIVE, 1),
                    ItemStack.of(NaturalBlocks.SAND, 4),
                    ItemStack.of(NaturalBlocks.COAL_ORE, 2)),
            createRecipe(
                    "conveyor",
                    ItemStack.of(Materials.CONVEYOR, 1),
                    ItemStack.of(Materials.IRON_INGOT, 2),
                    ItemStack.of(Materials.PLANKS, 4)),
            new Recipe(
                    "amulet",
                    List.of(ItemStack.of(NaturalBlocks.GOLD_ORE, 2), ItemStack.of(NaturalBlocks.DIAMOND_ORE, 1)),
                    ItemStack.of(Materials.AMULET, 1),
                    true));

    private CraftingRules() {}

    static void registerRules(GameRegistry registry) {
        RECIPES.forEach(registry::addRecipe);
        registry.addAction(
                ActionId.CRAFT_ITEMS_VALUE,
                createRule(
                        CraftItems.parser(),
                        (_, _) -> {},
                        (_, _) -> {},
                        (action, transaction) -> craftItems(registry, action, transaction)));
    }

    private static void craftItems(GameRegistry registry, CraftItems action, ActionTransaction transaction) {
        Recipe recipe = registry.findRecipe(action.getRecipe())
                .orElseThrow(() -> new RejectionException("unknown recipe: recipe=" + action.getRecipe()));
        if (action.getCount() < 1 || action.getCount() > MAX_CRAFT_COUNT) {
            throw new RejectionException("count must be from 1 to " + MAX_CRAFT_COUNT + ": count=" + action.getCount());
        }
        consumeInputsAndAddOutputs(recipe, action.getCount(), transaction);
    }

    /** Adds the outputs last, when every slot that the inputs occupied is free. An output can be a later input. */
    private static void consumeInputsAndAddOutputs(Recipe recipe, int craftCount, ActionTransaction transaction) {
        Inventory inventory = transaction.getActorInventory();
        ItemStack output = recipe.output();
        long outputCount = 0;
        for (int count = 0; count < craftCount; count++) {
            for (ItemStack input : recipe.inputs()) {
                boolean isOutput = !recipe.isUnique() && input.withCount(1).equals(output.withCount(1));
                int reusedCount = isOutput ? (int) Math.min(outputCount, input.count()) : 0;
                outputCount -= reusedCount;
                inventory.removeItems(input.withCount(input.count() - reusedCount));
                transaction.declareDestroyed(input.withCount(input.count() - reusedCount));
            }
            outputCount += output.count();
        }
        while (outputCount > 0) {
            ItemStack items;
            if (recipe.isUnique()) {
                items = transaction.createUniqueItem(output.type());
            } else {
                items = output.withCount(Math.clamp(outputCount, 1, Integer.MAX_VALUE));
                transaction.declareCreated(items);
            }
            inventory.addItems(items);
            outputCount -= items.count();
        }
    }

    private static Recipe createRecipe(String name, ItemStack output, ItemStack... inputs) {
        return new Recipe(name, List.of(inputs), output, false);
    }
}
