package dev.wildhearth.world.undo;

import dev.wildhearth.codec.Since;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.ItemStack;

/**
 * A reason why an edit, or a part of it, was not reverted.
 *
 * @param item has a count of 1, or is empty if the conflict concerns no item
 */
public record Conflict(Kind kind, Location location, ItemStack item, long itemCount) {
    /** The journal stores the ordinals. */
    public enum Kind {
        /** Another edit has written the location since. */
        CHANGED_SINCE,
        /** The edit moved the location's block to another, where it has changed since. Only in format 1. */
        BLOCK_MOVED,
        /** The container is to be removed or reduced, but has other items. */
        CONTAINER_NOT_EMPTY,
        /** The items were to be taken from the location, and were found nowhere. */
        ITEMS_MISSING,
        /** The items were to return to a container that is full or no longer exists. */
        NO_ROOM,
        /** The audit trail lacks a delta of the edit, its old values, or the undos that followed it. */
        NOT_RECORDED,
        /** The inverse of the edit exceeds a limit of an edit or of a resource. */
        TOO_LARGE,
        /** The items stay at the location, because what was given for them cannot return. */
        NOT_REPAID,
        /** The reversal would write data to an erased player's record, or restore data that this player had replaced. */
        @Since(ErasedPlayers.CLUSTER_VERSION)
        PLAYER_ERASED
    }

    public static Conflict ofLocation(Kind kind, Location location) {
        return new Conflict(kind, location, ItemStack.EMPTY, 0);
    }

    public static Conflict ofItems(Kind kind, Holding holding, long itemCount) {
        return new Conflict(kind, holding.getLocation(), holding.item(), itemCount);
    }

    public boolean concernsHolding(Holding holding) {
        return item.equals(holding.item()) && location.equals(holding.getLocation());
    }
}
