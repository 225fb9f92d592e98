package dev.wildhearth.world.undo;

import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;

/** One kind of item in one container. {@code item} has a count of 1. */
public record Holding(ResourceId resourceId, int containerKey, ItemStack item) {
    public static Holding of(Location location, ItemStack item) {
        return new Holding(location.resourceId(), location.blockIndex(), item);
    }

    public Location getLocation() {
        return Location.ofBlock(resourceId, containerKey);
    }
}
