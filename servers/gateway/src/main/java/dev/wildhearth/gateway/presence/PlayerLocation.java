package dev.wildhearth.gateway.presence;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;

/** Where a player is. If two gateways report one player, the higher connection {@code epoch} is right. */
record PlayerLocation(long playerId, long epoch, BlockPosition position, byte[] appearance) {
    /** The encoding of an {@code Appearance} without a pose or public state. */
    static final byte[] NO_APPEARANCE = {};

    PlayerLocation(long playerId, long epoch, BlockPosition position) {
        this(playerId, epoch, position, NO_APPEARANCE);
    }

    long computeAreaCode() {
        return AreaId.ofChunk(position.getChunkId()).mortonCode();
    }
}
