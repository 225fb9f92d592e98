package dev.wildhearth.examples.survival;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Motion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Straight paths over the ground, which climb or descend one block at a time and end at the first obstacle. */
final class Walking {
    private static final int[] HEIGHT_CHANGES = {0, 1, -1};

    private Walking() {}

    /** Moves {@code entity} by up to {@code offsetX} and {@code offsetZ} blocks. It changes nothing if the way is blocked. */
    static void walk(Transaction transaction, Entity entity, int offsetX, int offsetZ, double blocksPerSecond) {
        BlockPosition start = entity.getBlockPosition();
        var waypoints = new ArrayList<EntityPosition>();
        BlockPosition position = start;
        int stepCount = Math.max(Math.abs(offsetX), Math.abs(offsetZ));
        // A level stretch is one segment, and a change of height adds up to two.
        for (int step = 1; step <= stepCount && waypoints.size() + 2 < Motion.MAX_SEGMENT_COUNT; step++) {
            Optional<BlockPosition> next = findStandingPosition(
                    transaction,
                    start.x() + Math.round((float) offsetX * step / stepCount),
                    position.y(),
                    start.z() + Math.round((float) offsetZ * step / stepCount));
            if (next.isEmpty()) {
                break;
            }
            if (next.get().y() != position.y()) {
                addWaypoint(waypoints, position);
                addWaypoint(waypoints, next.get());
            }
            position = next.get();
        }
        if (!position.equals(start)) {
            addWaypoint(waypoints, position);
            entity.followPath(waypoints, blocksPerSecond);
        }
    }

    private static void addWaypoint(List<EntityPosition> waypoints, BlockPosition block) {
        EntityPosition waypoint = EntityPosition.ofBlock(block);
        if (waypoints.isEmpty() || !waypoints.getLast().equals(waypoint)) {
            waypoints.add(waypoint);
        }
    }

    private static Optional<BlockPosition> findStandingPosition(Transaction transaction, int x, int previousY, int z) {
        for (int heightChange : HEIGHT_CHANGES) {
            int y = previousY + heightChange;
            if (transaction.isInsideWorld(x, y - 1, z)
                    && transaction.isInsideWorld(x, y + 1, z)
                    && isSolid(transaction, x, y - 1, z)
                    && !isSolid(transaction, x, y, z)
                    && !isSolid(transaction, x, y + 1, z)) {
                return Optional.of(new BlockPosition(x, y, z));
            }
        }
        return Optional.empty();
    }

    private static boolean isSolid(Transaction transaction, int x, int y, int z) {
        return transaction.getContent().isSolid(transaction.getBlock(new BlockPosition(x, y, z)));
    }
}
