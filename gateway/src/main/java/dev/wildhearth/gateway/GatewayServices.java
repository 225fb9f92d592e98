package dev.wildhearth.gateway;

import dev.wildhearth.gateway.presence.PresenceService;
import dev.wildhearth.gateway.routing.RequestRouter;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.gateway.view.ViewService;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.WorldSettings;

/** What all connections of one gateway share. */
record GatewayServices(
        EventLoop loop,
        GatewaySettings settings,
        WorldSettings world,
        Authenticator authenticator,
        RecentPlayers recentLogins,
        RequestRouter router,
        ViewService views,
        PresenceService presence,
        FlushScheduler flushScheduler,
        FrameBuilder frameBuilder,
        GatewayMetrics metrics) {
    /** Converts a position from a client, which must be inside the world. */
    BlockPosition parsePosition(Position position) throws RefusalException {
        long sideBlocks = (long) world.sideChunks() * BlockPosition.CHUNK_SIDE;
        long x = Integer.toUnsignedLong(position.getX());
        long y = Integer.toUnsignedLong(position.getY());
        long z = Integer.toUnsignedLong(position.getZ());
        if (x >= sideBlocks || y >= BlockPosition.WORLD_HEIGHT || z >= sideBlocks) {
            throw RefusalException.createMalformed(
                    "position is outside the world: x=%d y=%d z=%d side_blocks=%d".formatted(x, y, z, sideBlocks));
        }
        return new BlockPosition(position.getX(), position.getY(), position.getZ());
    }
}
