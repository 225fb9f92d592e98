package dev.wildhearth.world;

import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The movement check: an A* search for a short path of free blocks. A straight line would stop honest players, because a
 * client reports whole blocks a few times per second, and the line between two reports cuts corners and stairs.
 */
public final class PathSearch {
    /** With half the distance, the longest detour. It allows a jump over one block. */
    private static final int MIN_DETOUR_BLOCKS = 4;

    // The speed limit bounds a player's distance per second, and so these bound the work.
    private static final int VISITS_PER_BLOCK = 32;
    private static final int MAX_VISIT_COUNT = 4096;

    /** The blocks through which a player moves. */
    public interface Obstacles {
        boolean isBlocked(BlockPosition position);
    }

    private record Step(BlockPosition position, int pathLength, int remainingDistance) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            int order = Integer.compare(pathLength + remainingDistance, other.pathLength + other.remainingDistance);
            return order != 0 ? order : Integer.compare(remainingDistance, other.remainingDistance);
        }
    }

    private PathSearch() {}

    /**
     * Returns {@code target} if a player can reach it, and otherwise the nearest position to it that was reached. A player
     * occupies the position and the block above. {@code start} itself may be blocked.
     */
    public static BlockPosition findReachablePosition(
            WorldSettings world, BlockPosition start, BlockPosition target, Obstacles obstacles) {
        int distance = computeDistance(start, target);
        int maxPathLength = distance + distance / 2 + MIN_DETOUR_BLOCKS;
        long maxVisitCount = Math.min(MAX_VISIT_COUNT, VISITS_PER_BLOCK * (distance + 1L));
        var nearest = new Step(start, 0, distance);
        var frontier = new PriorityQueue<>(List.of(nearest));
        var visited = new HashSet<BlockPosition>();
        while (nearest.remainingDistance() > 0 && !frontier.isEmpty() && visited.size() < maxVisitCount) {
            Step step = frontier.remove();
            if (!visited.add(step.position()) || (step.pathLength() > 0 && !hasRoom(step.position(), obstacles))) {
                continue;
            }
            if (step.remainingDistance() < nearest.remainingDistance()) {
                nearest = step;
            }
            for (BlockPosition neighbor : world.listNeighbors(step.position())) {
                var next = new Step(neighbor, step.pathLength() + 1, computeDistance(neighbor, target));
                if (next.pathLength() + next.remainingDistance() <= maxPathLength && !visited.contains(neighbor)) {
                    frontier.add(next);
                }
            }
        }
        return nearest.position();
    }

    private static boolean hasRoom(BlockPosition feet, Obstacles obstacles) {
        return !obstacles.isBlocked(feet)
                && (feet.y() == BlockPosition.WORLD_HEIGHT - 1
                        || !obstacles.isBlocked(new BlockPosition(feet.x(), feet.y() + 1, feet.z())));
    }

    /** Returns the Manhattan distance. */
    private static int computeDistance(BlockPosition start, BlockPosition end) {
        return Math.abs(start.x() - end.x()) + Math.abs(start.y() - end.y()) + Math.abs(start.z() - end.z());
    }
}
