package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;

/**
 * Where an online player was. It is an input, like the clock: no lease protects it, and the player may have moved since.
 *
 * @param ageMillis the time since this worker received it, which is below 300 while the cluster is healthy
 */
public record PlayerPosition(long playerId, BlockPosition position, int ageMillis) {
    public static final int MAX_RADIUS_BLOCKS = 128;
}
