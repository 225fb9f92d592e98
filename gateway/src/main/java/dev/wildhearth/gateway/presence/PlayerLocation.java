package dev.wildhearth.gateway.presence;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;

/** Where a player is. If two gateways report one player, the higher connection {@code epoch} is right. */
record PlayerLocation(long playerId, long epoch, BlockPosition position) {
    long computeAreaCode() {
        return AreaId.ofChunk(position.getChunkId()).mortonCode();
    }
}
