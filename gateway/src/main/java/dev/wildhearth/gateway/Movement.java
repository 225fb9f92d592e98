package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;

/** A player's position, which follows the client's moves as fast as the speed limit allows. */
final class Movement {
    private final EventLoop loop;
    private final TravelAllowance allowance;
    private final BlockPosition startPosition;
    private Actor actor;

    /** Continues from the saved position, with the travel time that the player's earlier connections left unused. */
    Movement(GatewayServices services, PlayerIdentity identity, PlayerRecord player) {
        loop = services.loop();
        startPosition = player.getPosition().orElseGet(() -> computeSpawnPosition(services.world()));
        actor = new Actor(identity.playerId(), startPosition, identity.permissions());
        double blocksPerSecond = services.settings().maxSpeedBlocksPerSecond();
        double unusedSeconds = player.getTravelOrigin()
                .map(origin -> (loop.getWallClockMillis() - origin.unixMillis()) / 1e3
                        - computeDistance(origin.position(), startPosition) / blocksPerSecond)
                .orElse(TravelAllowance.BURST_SECONDS);
        allowance = new TravelAllowance(blocksPerSecond, unusedSeconds, loop.getMonotonicNanos());
    }

    /** Returns the position of a new player: on the ground or water at the center of the world. */
    static BlockPosition computeSpawnPosition(WorldSettings world) {
        int center = world.sideChunks() * BlockPosition.CHUNK_SIDE / 2;
        int surfaceHeight = new TerrainGenerator(world).getSurfaceHeight(center, center);
        return new BlockPosition(center, Math.max(surfaceHeight, TerrainGenerator.SEA_LEVEL) + 1, center);
    }

    /** Returns the position before the connection's first move. */
    BlockPosition getStartPosition() {
        return startPosition;
    }

    Actor getActor() {
        return actor;
    }

    void addSpeedLimit(Welcome.Builder welcome) {
        if (!actor.hasPermission(Actor.TELEPORT_PERMISSION)) {
            welcome.setSpeedLimit(allowance.toMessage());
        }
    }

    /** Moves in a straight line toward {@code target}, as far as the speed limit allows. */
    void moveToward(BlockPosition target) {
        BlockPosition reached =
                actor.hasPermission(Actor.TELEPORT_PERMISSION) ? target : limitMove(actor.position(), target);
        actor = new Actor(actor.playerId(), reached, actor.permissions());
    }

    /** Returns the position, and the earliest time at which the speed limit allowed the player to be there. */
    SetTravelOrigin createTravelOrigin() {
        long unusedMillis = Math.round(1e3 * allowance.getUnusedSeconds(loop.getMonotonicNanos()));
        return new SetTravelOrigin(actor.position(), loop.getWallClockMillis() - unusedMillis);
    }

    private static double computeDistance(BlockPosition start, BlockPosition end) {
        return Math.sqrt((double) start.computeSquaredDistance(end));
    }

    private BlockPosition limitMove(BlockPosition start, BlockPosition target) {
        double distance = computeDistance(start, target);
        double allowedDistance = allowance.takeDistance(distance, loop.getMonotonicNanos());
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
