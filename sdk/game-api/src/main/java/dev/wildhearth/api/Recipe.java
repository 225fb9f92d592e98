package dev.wildhearth.api;

import dev.wildhearth.world.ItemStack;
import java.util.List;

/**
 * Converts items in a player's inventory.
 *
 * @param isUnique whether each output item gets its own identity
 */
public record Recipe(String name, List<ItemStack> inputs, ItemStack output, boolean isUnique) {
    public Recipe {
        inputs = List.copyOf(inputs);
        if (inputs.isEmpty() || inputs.contains(ItemStack.EMPTY) || output.isEmpty()) {
            throw new IllegalArgumentException("a recipe needs inputs and an output: name=" + name);
        }
    }
}
