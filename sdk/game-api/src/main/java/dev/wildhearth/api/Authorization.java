package dev.wildhearth.api;

import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;

/** The checks that depend only on the player who sent an edit, and so need no chunk or player record. */
public interface Authorization {
    Actor getActor();

    default void requirePermission(String permission) {
        if (!getActor().hasPermission(permission)) {
            throw new RejectionException("missing permission: permission=" + permission);
        }
    }

    /** The player receives the reason, so it omits {@code target}, which can be where an entity or a player has gone. */
    default void requireReach(BlockPosition target) {
        if (!getActor().canReach(target)) {
            throw new RejectionException("out of reach: position=" + getActor().position());
        }
    }
}
