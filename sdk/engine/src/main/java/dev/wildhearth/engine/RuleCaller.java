package dev.wildhearth.engine;

import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf plug-in code runs. A timeout suspends the code for its caller.
 *
 * @param isRequest true for an action, query or login, and false for a machine step or block update
 * @param playerId the sender or the machine's owner, or 0 if there is neither
 * @param position the machine or block, if {@code playerId} is 0
 */
public record RuleCaller(
        boolean isRequest, long playerId, @Nullable BlockPosition position) {
    public static RuleCaller ofRequest(Actor actor) {
        return new RuleCaller(true, actor.playerId(), null);
    }

    /** {@code ownerId} is 0 if the owner is absent or not yet known. */
    public static RuleCaller ofStep(long ownerId, BlockPosition position) {
        return new RuleCaller(false, ownerId, ownerId == 0 ? position : null);
    }

    /** Returns the caller whose timeouts this one shares. A chunk is one group, because one edit can place many blocks. */
    public RuleCaller getGroup() {
        return position == null ? this : ofStep(0, BlockPosition.ofBlockIndex(position.getChunkId(), 0));
    }
}
