package dev.wildhearth.world;

import java.util.List;
import java.util.Optional;

/**
 * What must hold when a player's edit runs. The values come from the client, and are not validated.
 *
 * @param deadlineUnixMillis the last time at which the edit may run, or 0 for none
 */
public record Preconditions(List<ExpectedBlock> blocks, long deadlineUnixMillis) {
    public static final Preconditions NONE = new Preconditions(List.of(), 0);

    /** A block that the player saw, and optionally the items of its container, in any order and division. */
    public record ExpectedBlock(int x, int y, int z, int blockType, Optional<List<ExpectedItems>> contents) {}

    /** A quantity of one item. */
    public record ExpectedItems(int type, int count, long uniqueId) {}
}
