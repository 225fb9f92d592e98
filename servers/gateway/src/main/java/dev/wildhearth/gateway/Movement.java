package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.NearbyBlocks;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PathSearch;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Teleport;
import dev.wildhearth.world.TerrainException;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A player's position, which follows the client's moves as far as the speed limit and solid blocks allow. */
final class Movement {
    /** Without {@code EDIT_ORIGINS}, moves that the client may have sent before a teleport are ignored for at most this long. */
    private static final long TELEPORT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    /** The client's first move after a teleport ends at most this far from the destination. */
    private static final int MAX_ARRIVAL_BLOCKS = 8;

    private static final Outcome UNCONFIRMED_ORIGIN =
            new Outcome(Outcome.Status.REJECTED, "player is not at the edit's origin");

    private final GatewayServices services;
    private final boolean hasEditOrigins;
    private final EventLoop loop;
    private final TravelAllowance allowance;
    private final BlockPosition startPosition;

    /**
     * How far the saved travel origin was ahead of this gateway's clock at the login. New origins keep that lead, or a
     * gateway with a later clock would grant the same time again. The bound lets a player recover from a wrong clock.
     */
    private final long originLeadMillis;

    private Actor actor;

    /** Null while moves are not checked against blocks. */
    private @Nullable NearbyBlocks nearbyBlocks;

    /** The total length of the moves that passed the movement check. */
    private double checkedPathBlocks;

    private long teleportNumber;
    private long completedTeleportNumber;
    private long teleportDeadlineNanos;

    /** The teleport that new edits must name. Until this connection has one, it is the hello's unverified value. */
    private long editTeleportNumber;

    private long correctionNumber;
    private long acknowledgedCorrectionNumber;

    /** The position before the last teleport. */
    private BlockPosition departure;

    /** Continues from the saved position, with the travel time that the player's earlier connections left unused. */
    Movement(
            GatewayServices services,
            PlayerIdentity identity,
            PlayerRecord player,
            Hello hello,
            boolean isFromOtherHistory) {
        hasEditOrigins = hello.getFeaturesList().contains(Feature.EDIT_ORIGINS);
        editTeleportNumber = hello.getTeleportNumber();
        this.services = services;
        loop = services.loop();
        startPosition = player.getPosition().orElseGet(() -> computeSpawnPosition(services.world()));
        actor = new Actor(identity.playerId(), startPosition, identity.permissions());
        double blocksPerSecond = services.settings().maxSpeedBlocksPerSecond();
        double unusedSeconds = player.getTravelOrigin()
                .map(origin -> (loop.getWallClockMillis() - origin.unixMillis()) / 1e3
                        - computeDistance(origin.position(), startPosition) / blocksPerSecond)
                .orElse(TravelAllowance.BURST_SECONDS);
        allowance = new TravelAllowance(blocksPerSecond, unusedSeconds, loop.getMonotonicNanos());
        originLeadMillis = player.getTravelOrigin()
                .map(origin -> Math.clamp(
                        origin.unixMillis() - loop.getWallClockMillis(), 0, (long) (1e3 * TravelAllowance.MAX_SECONDS)))
                .orElse(0L);
        departure = startPosition;
        Teleport teleport = player.findPendingTeleport();
        if (teleport != null) {
            tryApplyTeleport(teleport);
            // In another history, the same number can name another teleport.
            if (hasEditOrigins && !isFromOtherHistory && hello.getTeleportNumber() == teleportNumber) {
                completedTeleportNumber = teleportNumber;
            }
        }
    }

    /** Returns the position of a new player: on the ground or water at the center of the world. */
    static BlockPosition computeSpawnPosition(WorldSettings world) {
        int center = world.sideChunks() * BlockPosition.CHUNK_SIDE / 2;
        if (world.hasTerrainPlugin()) {
            int topY;
            try {
                topY = new TerrainGenerator(world)
                        .computeColumnTop(center, center)
                        .y();
            } catch (TerrainException _) {
                // The stores log the failure when the player's view loads.
                topY = BlockPosition.WORLD_HEIGHT;
            }
            return new BlockPosition(center, Math.min(topY + 1, BlockPosition.WORLD_HEIGHT - 1), center);
        }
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

    double getCheckedPathBlocks() {
        return checkedPathBlocks;
    }

    void addSpeedLimit(Welcome.Builder welcome) {
        if (!actor.hasPermission(Actor.TELEPORT_PERMISSION)) {
            welcome.setSpeedLimit(allowance.toMessage());
        }
    }

    /** Moves the player to the destination, and returns true, unless {@code teleport} is already known. */
    boolean tryApplyTeleport(Teleport teleport) {
        if (teleport.number() <= teleportNumber) {
            return false;
        }
        teleportNumber = teleport.number();
        editTeleportNumber = teleportNumber;
        teleportDeadlineNanos = loop.getMonotonicNanos() + TELEPORT_TIMEOUT_NANOS;
        departure = actor.position();
        actor = new Actor(actor.playerId(), teleport.destination(), actor.permissions());
        requestNearbyBlocks();
        return true;
    }

    /** Returns whether the client has not yet moved on from the last teleport's destination. */
    boolean hasPendingTeleport() {
        return teleportNumber != completedTeleportNumber;
    }

    long getCompletedTeleportNumber() {
        return completedTeleportNumber;
    }

    /** Checks later moves against {@code blocks}, whenever the game has the movement check. The caller closes them. */
    void attachBlocks(NearbyBlocks blocks) {
        nearbyBlocks = blocks;
        requestNearbyBlocks();
    }

    /** Reports the position. With {@code EDIT_ORIGINS}, moves are then ignored until the client acknowledges it. */
    void addCorrection(ServerFrame.Builder frame) {
        frame.setCorrectedPosition(WireValues.toPosition(actor.position())).setIsTeleport(hasPendingTeleport());
        if (hasEditOrigins) {
            frame.setCorrectionNumber(++correctionNumber).setTeleportNumber(editTeleportNumber);
        }
    }

    /** Ignores {@code number} unless it is that of the last correction. */
    void acknowledgeCorrection(long number) {
        if (number != 0 && number == correctionNumber) {
            acknowledgedCorrectionNumber = number;
            completedTeleportNumber = teleportNumber;
        }
    }

    /** Returns the outcome of an edit that was not made where {@code editActor} is, and otherwise null. */
    @Nullable
    Outcome findOriginRefusal(Edit edit, Actor editActor) {
        if (!hasEditOrigins || !edit.hasOrigin()) {
            return null;
        }
        if (edit.getTeleportNumber() != editTeleportNumber) {
            return Teleport.STALE_POSITION;
        }
        return editActor.position().equals(services.clampPosition(edit.getOrigin())) ? null : UNCONFIRMED_ORIGIN;
    }

    /** Moves toward the origin of the first edit after {@code lastSequenceNumber}, if {@code hello} states it. */
    void moveToHelloPosition(Hello hello, long lastSequenceNumber) {
        long positionNumber = hello.getPositionSequenceNumber();
        boolean isAnswered = hasEditOrigins && positionNumber != 0 && positionNumber <= lastSequenceNumber;
        if (isAnswered
                ? hello.hasNextPosition() && hello.getSentSequenceNumber() <= lastSequenceNumber
                : hello.hasPosition()) {
            BlockPosition target = services.clampPosition(isAnswered ? hello.getNextPosition() : hello.getPosition());
            long nowNanos = loop.getMonotonicNanos();
            // The origin of a resent edit can precede a teleport that this hello has completed.
            boolean completesTeleport = completedTeleportNumber != 0;
            // A resuming client replays its path, which includes the saved position but not the end of a blocked move.
            if (!completesTeleport && (!hasEditOrigins || !hello.getResume() || !isMoveBlocked(target, nowNanos))) {
                moveToward(target, nowNanos);
            }
        }
        allowance.finishLogin();
    }

    /** Returns whether the movement check has its blocks, with all changes up to {@code logPosition}. */
    boolean hasBlocksAt(long logPosition) {
        // A deployment may have enabled the check since the last move.
        requestNearbyBlocks();
        return nearbyBlocks == null || nearbyBlocks.hasReached(logPosition);
    }

    /** Returns whether the movement check, and not the speed limit, would stop a move to {@code target}. */
    boolean isMoveBlocked(BlockPosition target, long arrivalNanos) {
        return !actor.hasPermission(Actor.TELEPORT_PERMISSION)
                && !isMoveIgnored(target)
                && allowance.allowsDistance(computeDistance(actor.position(), target), arrivalNanos)
                && !avoidSolidBlocks(target).equals(target);
    }

    /** Returns whether the client, when it resumes, repeats its moves from the saved position. */
    boolean isPathReplayed() {
        return hasEditOrigins && isCheckedAgainstBlocks();
    }

    /** Returns whether the client has yet to acknowledge a correction, so that it needs no other. */
    boolean awaitsAcknowledgement() {
        return acknowledgedCorrectionNumber != correctionNumber;
    }

    /** Moves toward {@code target}, as far as the speed limit and solid blocks allow. */
    void moveToward(BlockPosition target, long arrivalNanos) {
        if (isMoveIgnored(target)) {
            return;
        }
        completedTeleportNumber = teleportNumber;
        BlockPosition reached = actor.hasPermission(Actor.TELEPORT_PERMISSION)
                ? target
                : avoidSolidBlocks(limitMove(actor.position(), target, arrivalNanos));
        if (isCheckedAgainstBlocks()) {
            checkedPathBlocks += computeDistance(actor.position(), reached);
        }
        actor = new Actor(actor.playerId(), reached, actor.permissions());
        requestNearbyBlocks();
    }

    /** Returns the position, and the earliest time at which the speed limit allowed the player to be there. */
    SetTravelOrigin createTravelOrigin() {
        long unusedMillis = Math.round(1e3 * allowance.getUnusedSeconds(loop.getMonotonicNanos()));
        return new SetTravelOrigin(actor.position(), loop.getWallClockMillis() + originLeadMillis - unusedMillis);
    }

    private boolean isMoveIgnored(BlockPosition target) {
        return awaitsAcknowledgement() || (hasPendingTeleport() && (hasEditOrigins || mayPrecedeTeleport(target)));
    }

    private boolean mayPrecedeTeleport(BlockPosition target) {
        double distance = computeDistance(actor.position(), target);
        return loop.getMonotonicNanos() - teleportDeadlineNanos < 0
                && (distance > MAX_ARRIVAL_BLOCKS || distance > computeDistance(departure, target));
    }

    private GameContent getContent() {
        return services.router().getContent().getDefinitions();
    }

    boolean isCheckedAgainstBlocks() {
        return getContent().hasMovementCheck() && !actor.hasPermission(Actor.TELEPORT_PERMISSION);
    }

    private void requestNearbyBlocks() {
        if (nearbyBlocks != null && isCheckedAgainstBlocks()) {
            nearbyBlocks.followPlayer(actor.position());
        }
    }

    /** A block that has not arrived counts as solid. */
    private BlockPosition avoidSolidBlocks(BlockPosition target) {
        GameContent content = getContent();
        NearbyBlocks blocks = nearbyBlocks;
        if (blocks == null || !content.hasMovementCheck()) {
            return target;
        }
        return PathSearch.findReachablePosition(services.world(), actor.position(), target, position -> {
            int blockType = blocks.getBlock(position);
            return blockType == NearbyBlocks.UNKNOWN_TYPE || content.isSolid(blockType);
        });
    }

    private static double computeDistance(BlockPosition start, BlockPosition end) {
        return Math.sqrt((double) start.computeSquaredDistance(end));
    }

    private BlockPosition limitMove(BlockPosition start, BlockPosition target, long arrivalNanos) {
        double distance = computeDistance(start, target);
        double allowedDistance = allowance.takeDistance(distance, arrivalNanos);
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
