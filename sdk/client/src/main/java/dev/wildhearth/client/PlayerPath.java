package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.RateLimit;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the application has moved the player, and where the gateway has the player. The gateway is behind while earlier
 * edits wait for a connection or a limit, because each is sent from the position at which it was made. It catches up
 * within the speed limit: in a straight line, or with the movement check along the application's moves.
 */
final class PlayerPath {
    /**
     * A position of the player.
     *
     * @param index increases with each move
     * @param isWithinSpeedLimit if false, the move is sent at once, so that the gateway corrects it
     * @param teleportNumber the last teleport that the client had received
     */
    record Waypoint(Position position, long index, boolean isWithinSpeedLimit, long teleportNumber) {}

    /** Covers 30 s at the default speed limit, with one move for each block of a diagonal. */
    private static final int MAX_HISTORY_SIZE = 2048;

    /** The distance of this much travel is left unused, because the network can shorten the time between two moves. */
    private static final double JITTER_SECONDS = 0.25;

    /** A move that waits for the speed limit advances in steps of at least this length. */
    private static final double MIN_STEP_BLOCKS = 4;

    /** A welcome's allowance above the burst is used for this long. The gateway keeps it for 3 s. */
    private static final Duration SURPLUS_DURATION = Duration.ofSeconds(1);

    /** The gateway's default, which applies until a welcome states the limit. */
    private static final RateLimit DEFAULT_SPEED_LIMIT = RateLimit.newBuilder()
            .setPerSecond(20)
            .setBurst(60)
            .setAvailable(60)
            .build();

    private final Scheduler scheduler;
    private @Nullable Waypoint current;
    private long waypointCount;

    /** Earlier waypoints start from a position that the first login did not accept, or precede a teleport. */
    private long firstConnectedIndex;

    /** The gateway ignores the moves to earlier waypoints, which precede a numbered correction. */
    private long firstValidIndex;

    private long teleportNumber;

    /** The correction that the next frame must acknowledge, or 0. */
    private long unacknowledgedCorrectionNumber;

    private boolean hasMovementCheck;

    /** The latest waypoints by index. It is empty without the movement check. */
    private final TreeMap<Long, Waypoint> history = new TreeMap<>();

    /** The index of the last waypoint that the gateway has reached. */
    private long reachedIndex;

    /** The speed limit as applied to the application's moves when they were made. */
    private TokenBucket applicationAllowance;

    /** A lower bound on the gateway's allowance, or null without a speed limit. */
    private @Nullable TokenBucket gatewayAllowance;

    /** The last position that was sent on this connection or that the gateway reported. Null until the first login. */
    private @Nullable Position gatewayPosition;

    private int maxCoordinate = ResourceId.MAX_SIDE_CHUNKS * BlockPosition.CHUNK_SIDE - 1;

    PlayerPath(Scheduler scheduler) {
        this.scheduler = scheduler;
        applicationAllowance = TokenBucket.fromMessage(DEFAULT_SPEED_LIMIT, 0, 0);
    }

    /** Returns null before the first move and the first login. */
    @Nullable
    Waypoint getCurrent() {
        return current;
    }

    /** Moves to the position in the world that is nearest to {@code target}. */
    void moveTo(Position target) {
        Position position = Actions.createPosition(
                Math.clamp(target.getX(), 0, maxCoordinate),
                Math.clamp(target.getY(), 0, BlockPosition.WORLD_HEIGHT - 1),
                Math.clamp(target.getZ(), 0, maxCoordinate));
        double distance = current == null ? 0 : computeDistance(current.position(), position);
        boolean isWithinSpeedLimit = applicationAllowance.getBalance(scheduler.getMonotonicNanos()) >= distance;
        applicationAllowance.consume(distance);
        current = new Waypoint(position, waypointCount++, isWithinSpeedLimit, teleportNumber);
        recordCurrentWaypoint();
    }

    long getTeleportNumber() {
        return teleportNumber;
    }

    void setMovementCheck(boolean isEnabled) {
        hasMovementCheck = isEnabled;
        recordCurrentWaypoint();
    }

    /** Returns the waypoint of the login. {@code requested} is the one that the hello stated. */
    Waypoint startConnection(Welcome welcome, @Nullable Waypoint requested) {
        long nowNanos = scheduler.getMonotonicNanos();
        RateLimit speedLimit = welcome.getSpeedLimit();
        maxCoordinate = Math.max(1, welcome.getWorldSideChunks()) * BlockPosition.CHUNK_SIDE - 1;
        gatewayAllowance = welcome.hasSpeedLimit()
                ? TokenBucket.fromMessage(speedLimit, JITTER_SECONDS * speedLimit.getPerSecond(), nowNanos)
                : null;
        if (speedLimit.getAvailable() > speedLimit.getBurst()) {
            TokenBucket surplusAllowance = gatewayAllowance;
            scheduler.schedule(SURPLUS_DURATION, () -> discardSurplus(surplusAllowance, speedLimit));
        }
        boolean isFirstLogin = gatewayPosition == null;
        gatewayPosition = welcome.getPosition();
        if (isFirstLogin && (requested == null || !requested.position().equals(gatewayPosition))) {
            firstConnectedIndex = waypointCount;
        }
        var login = new Waypoint(welcome.getPosition(), waypointCount++, true, teleportNumber);
        if (isFirstLogin && welcome.hasSpeedLimit()) {
            applicationAllowance = TokenBucket.fromMessage(
                    speedLimit.toBuilder().setAvailable(speedLimit.getBurst()).build(), 0, nowNanos);
        }
        if (current == null || (current.equals(requested) && !isReachable(current))) {
            current = login;
            history.clear();
            recordCurrentWaypoint();
        }
        unacknowledgedCorrectionNumber = 0;
        return login;
    }

    /** Finds where a new connection starts on the path. Of equal positions, it takes the last up to {@code nextOrigin}. */
    void locateGateway(@Nullable Waypoint nextOrigin) {
        Waypoint next = Objects.requireNonNullElse(nextOrigin, requireNonNull(current));
        reachedIndex = findNearestIndex(requireNonNull(gatewayPosition), next.index());
    }

    /** Requires that {@code frame} has a corrected position, and returns its waypoint. */
    Waypoint applyCorrection(ServerFrame frame) {
        Position position = frame.getCorrectedPosition();
        if (frame.getCorrectionNumber() != 0) {
            unacknowledgedCorrectionNumber = frame.getCorrectionNumber();
            teleportNumber = frame.getTeleportNumber();
            firstValidIndex = waypointCount;
        }
        if (frame.getIsTeleport()) {
            firstConnectedIndex = waypointCount;
            history.clear();
        } else {
            // The accepted moves remain, because a later connection can start at any of them.
            history.tailMap(findNearestIndex(position, reachedIndex)).clear();
        }
        long nowNanos = scheduler.getMonotonicNanos();
        gatewayPosition = position;
        var correction = new Waypoint(position, waypointCount++, true, teleportNumber);
        current = correction;
        reachedIndex = correction.index();
        recordCurrentWaypoint();
        applicationAllowance.consume(Math.min(0, applicationAllowance.getBalance(nowNanos)));
        if (gatewayAllowance != null) {
            gatewayAllowance.consume(gatewayAllowance.getBalance(nowNanos));
        }
        return correction;
    }

    boolean hasUnacknowledgedCorrection() {
        return unacknowledgedCorrectionNumber != 0;
    }

    /** The caller must send {@code frame}. */
    void takeAcknowledgement(ClientFrame.Builder frame) {
        frame.setCorrectionNumber(unacknowledgedCorrectionNumber);
        unacknowledgedCorrectionNumber = 0;
    }

    /** Returns false also for a waypoint that a correction has cancelled. The gateway rejects its edits. */
    boolean needsMoveTo(Waypoint waypoint) {
        return waypoint.index() >= firstValidIndex && !isGatewayAt(waypoint);
    }

    boolean isGatewayAt(Waypoint waypoint) {
        return Objects.equals(gatewayPosition, waypoint.position());
    }

    /** Returns whether the gateway's position is at least as near to the current waypoint as {@code waypoint} is. */
    boolean hasGatewayPassed(Waypoint waypoint) {
        Position end = requireNonNull(current).position();
        return computeDistance(requireNonNull(gatewayPosition), end) <= computeDistance(waypoint.position(), end);
    }

    /** Returns the next move toward {@code destination}, which the caller must send, or null if it must wait. */
    @Nullable
    Position takeMove(Waypoint destination) {
        Waypoint target = selectNextWaypoint(destination);
        Position start = requireNonNull(gatewayPosition);
        Position end = target.position();
        if (gatewayAllowance != null) {
            double distance = computeDistance(start, end);
            double allowedDistance = gatewayAllowance.getBalance(scheduler.getMonotonicNanos());
            if (allowedDistance < distance && isReachable(target)) {
                // With the movement check, a part of a move could end inside a block.
                boolean needsWholeStep = hasMovementCheck && distance <= gatewayAllowance.getCapacity() / 2;
                if (needsWholeStep || allowedDistance < Math.min(MIN_STEP_BLOCKS, gatewayAllowance.getCapacity())) {
                    return null;
                }
                end = interpolatePosition(start, end, allowedDistance / distance);
            }
            gatewayAllowance.consume(Math.min(computeDistance(start, end), Math.max(0, allowedDistance)));
        }
        gatewayPosition = end;
        if (isGatewayAt(target)) {
            reachedIndex = target.index();
        }
        return end;
    }

    /** Of equally near waypoints, it takes the last up to {@code preferredIndex}, which is also the default. */
    private long findNearestIndex(Position position, long preferredIndex) {
        return history.values().stream()
                .min(Comparator.comparingDouble((Waypoint waypoint) -> computeDistance(waypoint.position(), position))
                        .thenComparing(waypoint -> waypoint.index() > preferredIndex)
                        .thenComparingLong(waypoint -> Math.abs(waypoint.index() - preferredIndex)))
                .map(Waypoint::index)
                .orElse(preferredIndex);
    }

    private Waypoint selectNextWaypoint(Waypoint destination) {
        Map<Long, Waypoint> route = reachedIndex <= destination.index()
                ? history.subMap(reachedIndex, false, destination.index(), false)
                : history.descendingMap().subMap(reachedIndex, false, destination.index(), false);
        // A loop is skipped, because edits that were sent since may have blocked it.
        Waypoint next = null;
        for (Waypoint waypoint : route.values()) {
            if (isGatewayAt(waypoint)) {
                reachedIndex = waypoint.index();
                next = null;
            } else if (next == null) {
                next = waypoint;
            }
        }
        return Objects.requireNonNullElse(next, destination);
    }

    private void recordCurrentWaypoint() {
        if (!hasMovementCheck || current == null) {
            history.clear();
        } else if (history.isEmpty()
                || !history.lastEntry().getValue().position().equals(current.position())) {
            history.put(current.index(), current);
            if (history.size() > MAX_HISTORY_SIZE) {
                history.pollFirstEntry();
            }
        }
    }

    private void discardSurplus(@Nullable TokenBucket surplusAllowance, RateLimit speedLimit) {
        if (gatewayAllowance != null && gatewayAllowance.equals(surplusAllowance)) {
            long nowNanos = scheduler.getMonotonicNanos();
            double marginBlocks = JITTER_SECONDS * speedLimit.getPerSecond();
            double available = Math.min(speedLimit.getBurst(), gatewayAllowance.getBalance(nowNanos) + marginBlocks);
            gatewayAllowance = TokenBucket.fromMessage(
                    speedLimit.toBuilder().setAvailable(available).build(), marginBlocks, nowNanos);
        }
    }

    private boolean isReachable(Waypoint waypoint) {
        return waypoint.isWithinSpeedLimit() && waypoint.index() >= firstConnectedIndex;
    }

    /** Rounds toward {@code start}, so the result is no farther than {@code fraction} of the distance. */
    private static Position interpolatePosition(Position start, Position end, double fraction) {
        return Actions.createPosition(
                start.getX() + (int) ((end.getX() - start.getX()) * fraction),
                start.getY() + (int) ((end.getY() - start.getY()) * fraction),
                start.getZ() + (int) ((end.getZ() - start.getZ()) * fraction));
    }

    private static double computeDistance(Position start, Position end) {
        double deltaX = (double) end.getX() - start.getX();
        double deltaY = (double) end.getY() - start.getY();
        double deltaZ = (double) end.getZ() - start.getZ();
        return Math.sqrt(deltaX * deltaX + deltaY * deltaY + deltaZ * deltaZ);
    }
}
