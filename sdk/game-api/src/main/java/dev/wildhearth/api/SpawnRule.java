package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;

/** Sets up a new player. Like a {@link Rule}, it must keep no state and never block. */
@FunctionalInterface
public interface SpawnRule {
    /**
     * Returns where the player starts. It commits with the player's first login, and so takes effect once. The actor is at
     * the default spawn position, and the sequence number is 0. After an exception, the player starts there.
     */
    BlockPosition spawnPlayer(ActionTransaction transaction);
}
