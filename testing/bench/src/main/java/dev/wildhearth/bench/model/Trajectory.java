package dev.wildhearth.bench.model;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.Rectangle;
import dev.wildhearth.bench.layout.RegionInstance;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Movement;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.bench.scenario.Quantity;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.Skew;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A player's position, as straight segments drawn from the player's own random stream. The path does not depend on the
 * times at which it is evaluated. Coordinates are in chunks.
 */
public final class Trajectory {
    private static final int PLAYER_Y = 232;
    private static final double MIN_SEGMENT_SECONDS = 1e-3;

    private record Vector(double x, double z) {
        static final Vector ZERO = new Vector(0, 0);

        static Vector ofPolar(double length, double angle) {
            return new Vector(length * StrictMath.cos(angle), length * StrictMath.sin(angle));
        }

        Vector addScaled(Vector other, double factor) {
            return new Vector(x + other.x * factor, z + other.z * factor);
        }

        double computeDistance(Vector other) {
            return StrictMath.hypot(x - other.x, z - other.z);
        }
    }

    private final Population population;
    private final Group group;
    private final RandomGenerator random;
    private final int sideChunks;
    private final NavigableMap<Double, String> teleportRegionsByTime = new TreeMap<>();

    private RegionInstance instance;
    private Vector origin;
    private Vector velocity = Vector.ZERO;
    private double segmentStartSeconds;
    private double segmentEndSeconds;
    private double timeSeconds;
    private int teleportCount;

    /** The model that drew the current segment, or {@code null} if the next segment starts afresh. */
    private @Nullable Movement segmentMovement;

    Trajectory(Population population, Player player) {
        this.population = population;
        group = player.group();
        random = population.getSeeds().createRandom("trajectory", player.index());
        sideChunks = population.getScenario().world().sideChunks();
        for (Phase phase : population.getScenario().phases()) {
            for (Phase.Teleport teleport : phase.teleports()) {
                if (teleport.group().equals(group.name())) {
                    teleportRegionsByTime.put(
                            phase.startSeconds() + random.nextDouble() * teleport.windowSeconds(), teleport.region());
                }
            }
        }
        timeSeconds = Math.max(0, player.loginSeconds());
        segmentStartSeconds = timeSeconds;
        segmentEndSeconds = timeSeconds;
        instance = player.initialInstance();
        origin = drawPoint();
    }

    public BlockPosition getPosition() {
        Vector point = computePoint();
        int maxCoordinate = sideChunks * BlockPosition.CHUNK_SIDE - 1;
        return new BlockPosition(
                Math.min(maxCoordinate, (int) (point.x() * BlockPosition.CHUNK_SIDE)),
                PLAYER_Y,
                Math.min(maxCoordinate, (int) (point.z() * BlockPosition.CHUNK_SIDE)));
    }

    public ChunkPoint getChunk() {
        return ChunkPoint.ofBlock(getPosition());
    }

    public RegionInstance getInstance() {
        return instance;
    }

    public int getTeleportCount() {
        return teleportCount;
    }

    /** Returns a time before which the player stays in its current chunk. */
    public double computeChunkExitSeconds() {
        double phaseEndSeconds = population
                .getScenario()
                .findPhaseAt(timeSeconds)
                .map(Phase::getEndSeconds)
                .orElse(Double.POSITIVE_INFINITY);
        // Reflection at the world's edges maps chunk borders to chunk borders.
        Vector point = origin.addScaled(velocity, timeSeconds - segmentStartSeconds);
        double borderSeconds = Math.min(
                computeBorderDelaySeconds(point.x(), velocity.x()), computeBorderDelaySeconds(point.z(), velocity.z()));
        return Math.min(
                Math.min(timeSeconds + borderSeconds, phaseEndSeconds),
                Math.min(segmentEndSeconds, getNextTeleportSeconds()));
    }

    private static double computeBorderDelaySeconds(double coordinate, double speed) {
        return speed == 0
                ? Double.POSITIVE_INFINITY
                : (Math.floor(coordinate) + (speed > 0 ? 1 : 0) - coordinate) / speed;
    }

    /** Moves forward in time. An earlier time than before has no effect, and players stop after the last phase. */
    void advanceTo(double targetSeconds) {
        for (Phase phase : population.getScenario().phases()) {
            if (phase.contains(timeSeconds) && timeSeconds <= targetSeconds) {
                advanceInPhase(
                        phase.getOverride(group).movement().orElse(group.movement()),
                        Math.min(targetSeconds, phase.getEndSeconds()));
            }
        }
    }

    private void advanceInPhase(Movement movement, double targetSeconds) {
        if (!movement.equals(segmentMovement)) {
            segmentMovement = null;
            startSegment(movement);
        }
        while (Math.min(segmentEndSeconds, getNextTeleportSeconds()) <= targetSeconds) {
            timeSeconds = Math.max(timeSeconds, Math.min(segmentEndSeconds, getNextTeleportSeconds()));
            if (getNextTeleportSeconds() <= timeSeconds) {
                teleportTo(teleportRegionsByTime.pollFirstEntry().getValue());
                segmentMovement = null;
            }
            startSegment(movement);
        }
        timeSeconds = targetSeconds;
    }

    private double getNextTeleportSeconds() {
        return teleportRegionsByTime.isEmpty() ? Double.POSITIVE_INFINITY : teleportRegionsByTime.firstKey();
    }

    private void startSegment(Movement movement) {
        boolean isContinuation = segmentMovement != null;
        origin = computePoint();
        velocity = Vector.ZERO;
        segmentMovement = movement;
        segmentStartSeconds = timeSeconds;
        segmentEndSeconds = Double.POSITIVE_INFINITY;
        switch (movement) {
            case Movement.Stationary _ -> {}
            case Movement.RandomWaypoint(Quantity speed) -> {
                Vector waypoint = drawPoint();
                walkTo(waypoint, origin.computeDistance(waypoint), speed.drawValue(random));
            }
            case Movement.StraightLine(Quantity speed, double meanTurnPeriodSeconds) -> {
                velocity = Vector.ofPolar(speed.drawValue(random), random.nextDouble(Math.TAU));
                segmentEndSeconds = timeSeconds + meanTurnPeriodSeconds * random.nextExponential();
            }
            case Movement.RandomTeleport(Optional<String> region, double meanPeriodSeconds) -> {
                if (isContinuation) {
                    teleportTo(region.orElse(instance.regionName()));
                }
                segmentEndSeconds = timeSeconds + meanPeriodSeconds * random.nextExponential();
            }
            case Movement.FollowLeader followLeader -> {
                if (!isContinuation) {
                    followLeader(followLeader);
                } else if (followLeader.destination() instanceof Movement.RegionCenter(String region)) {
                    instance = population.getLayout().getInstances(region).getFirst();
                }
            }
        }
    }

    /** Keeps a constant offset from the leader. A player outside the spread radius first teleports into it. */
    private void followLeader(Movement.FollowLeader movement) {
        Vector leader = getCenter(instance);
        Vector destination = switch (movement.destination()) {
            case Movement.RegionCenter(String region) ->
                getCenter(population.getLayout().getInstances(region).getFirst());
            case Movement.Coordinates(Scenario.Point point) ->
                new Vector(point.x() * sideChunks, point.z() * sideChunks);
        };
        if (origin.computeDistance(leader) > movement.spreadRadiusChunks()) {
            origin = leader.addScaled(
                    Vector.ofPolar(movement.spreadRadiusChunks(), random.nextDouble(Math.TAU)),
                    Math.sqrt(random.nextDouble()));
            teleportCount++;
        }
        walkTo(
                destination.addScaled(origin, 1).addScaled(leader, -1),
                leader.computeDistance(destination),
                movement.speedChunksPerSecond().getMean());
    }

    private void walkTo(Vector destination, double distanceChunks, double speedChunksPerSecond) {
        if (speedChunksPerSecond > 0) {
            double durationSeconds = Math.max(MIN_SEGMENT_SECONDS, distanceChunks / speedChunksPerSecond);
            velocity = Vector.ZERO.addScaled(destination.addScaled(origin, -1), 1 / durationSeconds);
            segmentEndSeconds = timeSeconds + durationSeconds;
        }
    }

    private void teleportTo(String regionName) {
        List<RegionInstance> instances = population.getLayout().getInstances(regionName);
        Skew skew = regionName.equals(group.placement().region())
                ? group.placement().instanceSkew()
                : Skew.UNIFORM;
        instance = instances.get(population
                .getSkewSampler()
                .drawIndex("instances/" + regionName, skew, instances.size(), timeSeconds, random));
        origin = drawPoint();
        velocity = Vector.ZERO;
        teleportCount++;
    }

    private Vector drawPoint() {
        Rectangle bounds = instance.bounds();
        Skew skew = group.placement().chunkSkew();
        ChunkPoint chunk = skew.exponent() == 0
                ? bounds.drawChunk(random)
                : bounds.getChunk(population
                        .getSkewSampler()
                        .drawIndex(
                                "chunks/" + instance.regionName(), skew, bounds.getChunkCount(), timeSeconds, random));
        return new Vector(chunk.x() + random.nextDouble(), chunk.z() + random.nextDouble());
    }

    private static Vector getCenter(RegionInstance regionInstance) {
        Rectangle bounds = regionInstance.bounds();
        return new Vector(bounds.minX() + bounds.width() / 2.0, bounds.minZ() + bounds.depth() / 2.0);
    }

    private Vector computePoint() {
        Vector point = origin.addScaled(velocity, timeSeconds - segmentStartSeconds);
        return new Vector(reflectAtEdges(point.x()), reflectAtEdges(point.z()));
    }

    private double reflectAtEdges(double coordinate) {
        double period = 2.0 * sideChunks;
        return Math.abs(coordinate - period * Math.rint(coordinate / period));
    }
}
