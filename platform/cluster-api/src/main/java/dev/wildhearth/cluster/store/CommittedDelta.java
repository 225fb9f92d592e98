package dev.wildhearth.cluster.store;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;

/**
 * A delta that reaches a gateway in a worker's reply, usually before any store has it.
 *
 * @param previousBlockVersion the chunk's block version before the delta, or 0 for a player record. It tells a copy of
 *     only the blocks whether it has missed a change.
 */
public record CommittedDelta(ResourceDelta delta, long previousBlockVersion) {
    boolean changesBlocks() {
        return delta.mutations().stream().anyMatch(Mutation.SetBlock.class::isInstance);
    }
}
