package dev.wildhearth.bench.scenario;

import java.util.Optional;

/** How a group's players move. */
public sealed interface Movement {
    record Stationary() implements Movement {}

    record RandomWaypoint(Quantity speedChunksPerSecond) implements Movement {}

    record StraightLine(Quantity speedChunksPerSecond, double meanTurnPeriodSeconds) implements Movement {}

    record RandomTeleport(Optional<String> region, double meanPeriodSeconds) implements Movement {}

    /** The leader walks from the center of the group's region to {@code destination}. */
    record FollowLeader(Quantity speedChunksPerSecond, Destination destination, double spreadRadiusChunks)
            implements Movement {}

    sealed interface Destination {}

    record RegionCenter(String region) implements Destination {}

    record Coordinates(Scenario.Point point) implements Destination {}
}
