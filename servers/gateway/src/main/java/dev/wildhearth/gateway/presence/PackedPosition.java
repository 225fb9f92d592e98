package dev.wildhearth.gateway.presence;

import dev.wildhearth.world.BlockPosition;

/** A block position as one non-negative {@code long}. */
final class PackedPosition {
    private PackedPosition() {}

    static long packPosition(BlockPosition position) {
        return ((long) position.x() << 36) | ((long) position.z() << 8) | position.y();
    }

    static BlockPosition unpackPosition(long position) {
        return new BlockPosition(getX(position), getY(position), getZ(position));
    }

    static int getX(long position) {
        return (int) (position >>> 36);
    }

    static int getY(long position) {
        return (int) position & 0xFF;
    }

    static int getZ(long position) {
        return (int) (position >>> 8) & 0xFFF_FFFF;
    }

    static long computeSquaredDistance(long first, long second) {
        long deltaX = (long) getX(first) - getX(second);
        long deltaY = (long) getY(first) - getY(second);
        long deltaZ = (long) getZ(first) - getZ(second);
        return deltaX * deltaX + deltaY * deltaY + deltaZ * deltaZ;
    }
}
