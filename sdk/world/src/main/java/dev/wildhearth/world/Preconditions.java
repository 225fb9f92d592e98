package dev.wildhearth.world;

import java.util.List;
import java.util.Optional;

/**
 * What must hold when a player's edit runs. The values come from the client, and are not validated.
 *
 * @param deadlineUnixMillis the last time at which the edit may run, by the clock of the gateways' stamps, or 0 for none
 * @param originRefusal the edit's outcome if the gateway could not confirm the position at which it was made
 */
public record Preconditions(List<ExpectedBlock> blocks, long deadlineUnixMillis, Optional<Outcome> originRefusal) {
    public static final Preconditions NONE = new Preconditions(List.of(), 0);

    public Preconditions(List<ExpectedBlock> blocks, long deadlineUnixMillis) {
        this(blocks, deadlineUnixMillis, Optional.empty());
    }

    public Preconditions withOriginRefusal(Outcome refusal) {
        return new Preconditions(blocks, deadlineUnixMillis, Optional.of(refusal));
    }

    /**
     * A block that the player saw, and optionally the items of its container, in any order and division.
     *
     * @param chunkVersion the version of the blocks that the player saw
     * @param containerVersion the version of the open container that the player saw
     */
    public record ExpectedBlock(
            int x,
            int y,
            int z,
            int blockType,
            Optional<List<ExpectedItems>> contents,
            Optional<Long> chunkVersion,
            Optional<Long> containerVersion) {
        public ExpectedBlock(int x, int y, int z, int blockType, Optional<List<ExpectedItems>> contents) {
            this(x, y, z, blockType, contents, Optional.empty(), Optional.empty());
        }
    }

    /** A quantity of one item. */
    public record ExpectedItems(int type, int count, long uniqueId) {}
}
