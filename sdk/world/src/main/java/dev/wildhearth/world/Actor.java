package dev.wildhearth.world;

import java.util.List;

/**
 * The authenticated player behind a request.
 *
 * @param position the last position that the gateway accepted
 * @param permissions from the player's token
 */
public record Actor(long playerId, BlockPosition position, List<String> permissions) {
    /** Exempts the player from the speed limit. */
    public static final String TELEPORT_PERMISSION = "teleport";
    /** Exempts the player from the reach limit. */
    public static final String REMOTE_PERMISSION = "remote";
    /** Allows actions that create items. */
    public static final String ADMIN_PERMISSION = "admin";

    public static final int REACH_BLOCKS = 8;

    public boolean hasPermission(String permission) {
        return permissions.contains(permission);
    }

    public boolean canReach(BlockPosition target) {
        return position.computeSquaredDistance(target) <= REACH_BLOCKS * REACH_BLOCKS
                || hasPermission(REMOTE_PERMISSION);
    }

    public boolean canAccess(ContainerSpec container) {
        return container.isAccessibleTo(playerId);
    }
}
