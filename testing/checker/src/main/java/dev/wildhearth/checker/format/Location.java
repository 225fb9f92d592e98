package dev.wildhearth.checker.format;

import dev.wildhearth.protocol.Position;

/** A block of a chunk, with its container or machine, or the inventory of a player. */
public record Location(long resourceId, int index) {
    public static final int INVENTORY_INDEX = 0;

    public static Location ofBlock(Position position) {
        return new Location(
                ResourceIds.ofChunk(position.getX() / 16, position.getZ() / 16),
                position.getY() * 256 + position.getZ() % 16 * 16 + position.getX() % 16);
    }

    public static Location ofInventory(long playerId) {
        return new Location(ResourceIds.ofPlayer(playerId), INVENTORY_INDEX);
    }

    @Override
    public String toString() {
        return ResourceIds.formatId(resourceId) + (ResourceIds.isPlayer(resourceId) ? "" : "[" + index + "]");
    }
}
