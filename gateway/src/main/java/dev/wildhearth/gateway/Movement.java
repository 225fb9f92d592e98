package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;

/** A player's position, which follows the client's moves as fast as the speed limit allows. */
final class Movement {
    /** Unused allowance accumulates for this long, so that moves which the network delayed together are accepted. */
    private static final int BURST_SECONDS = 3;

    private final EventLoop loop;
    private final double blocksPerSecond;
    private final TokenBucket distanceAllowance;
    private Actor actor;

    Movement(GatewayServices services, Actor actor) {
        this.loop = services.loop();
        this.actor = actor;
        blocksPerSecond = services.settings().maxSpeedBlocksPerSecond();
        distanceAllowance = new TokenBucket(blocksPerSecond, blocksPerSecond * BURST_SECONDS);
    }

    /** Returns the position of a new player: on the ground or water at the center of the world. */
    static BlockPosition computeSpawnPosition(WorldSettings world) {
        int center = world.sideChunks() * BlockPosition.CHUNK_SIDE / 2;
        int surfaceHeight = new TerrainGenerator(world).getSurfaceHeight(center, center);
        return new BlockPosition(center, Math.max(surfaceHeight, TerrainGenerator.SEA_LEVEL) + 1, center);
    }

    Actor getActor() {
        return actor;
    }

    void addSpeedLimit(Welcome.Builder welcome) {
        if (!actor.hasPermission(Actor.TELEPORT_PERMISSION)) {
            welcome.setSpeedLimit(distanceAllowance.toMessage(loop.getMonotonicNanos()));
        }
    }

    /** Moves in a straight line toward {@code target}, as far as the speed limit allows. */
    void moveToward(BlockPosition target) {
        BlockPosition reached =
                actor.hasPermission(Actor.TELEPORT_PERMISSION) ? target : limitMove(actor.position(), target);
        actor = new Actor(actor.playerId(), reached, actor.permissions());
    }

    /** Takes back the allowance that a connection starts with. Returns the travel time of the moves that used it. */
    Duration revokeInitialAllowance() {
        double initialBlocks = blocksPerSecond * BURST_SECONDS;
        double usedBlocks = initialBlocks - distanceAllowance.getBalance(loop.getMonotonicNanos());
        distanceAllowance.consume(initialBlocks);
        return Duration.ofMillis((long) (1000 * usedBlocks / blocksPerSecond));
    }

    private BlockPosition limitMove(BlockPosition start, BlockPosition target) {
        double distance = Math.sqrt((double) start.computeSquaredDistance(target));
        double allowedDistance = Math.min(distance, distanceAllowance.getBalance(loop.getMonotonicNanos()));
        distanceAllowance.consume(allowedDistance);
        if (allowedDistance >= distance) {
            return target;
        }
        double fraction = allowedDistance / distance;
        return new BlockPosition(
                start.x() + (int) ((target.x() - start.x()) * fraction),
                start.y() + (int) ((target.y() - start.y()) * fraction),
                start.z() + (int) ((target.z() - start.z()) * fraction));
    }
}
