package dev.wildhearth.world;

import java.util.Locale;

/** World coordinates in units of 1/256 block. */
public record EntityPosition(long x, long y, long z) {
    public static final int UNITS_PER_BLOCK = 256;

    private static final long UNITS_PER_CHUNK = BlockPosition.CHUNK_SIDE * UNITS_PER_BLOCK;
    private static final long MAX_SIDE = ResourceId.MAX_SIDE_CHUNKS * UNITS_PER_CHUNK;
    private static final long MAX_HEIGHT = BlockPosition.WORLD_HEIGHT * UNITS_PER_BLOCK;

    public EntityPosition {
        if (x < 0 || x >= MAX_SIDE || z < 0 || z >= MAX_SIDE || y < 0 || y >= MAX_HEIGHT) {
            throw new IllegalArgumentException("entity position out of range: x=%d y=%d z=%d".formatted(x, y, z));
        }
    }

    /** Returns the center of the bottom face of {@code block}, where an entity stands. */
    public static EntityPosition ofBlock(BlockPosition block) {
        return ofBlocks(block.x() + 0.5, block.y(), block.z() + 0.5);
    }

    /** Returns the position nearest to coordinates that are given in blocks. */
    public static EntityPosition ofBlocks(double x, double y, double z) {
        return new EntityPosition(toUnits(x), toUnits(y), toUnits(z));
    }

    /** Returns this position moved by offsets that are given in blocks. */
    public EntityPosition addBlocks(double offsetX, double offsetY, double offsetZ) {
        return new EntityPosition(x + toUnits(offsetX), y + toUnits(offsetY), z + toUnits(offsetZ));
    }

    /** Returns the block that contains this position. */
    public BlockPosition toBlockPosition() {
        return new BlockPosition((int) (x / UNITS_PER_BLOCK), (int) (y / UNITS_PER_BLOCK), (int) (z / UNITS_PER_BLOCK));
    }

    public ResourceId getChunkId() {
        return ResourceId.ofChunk((int) (x / UNITS_PER_CHUNK), (int) (z / UNITS_PER_CHUNK));
    }

    public double computeDistanceBlocks(EntityPosition other) {
        double deltaX = (double) (x - other.x);
        double deltaY = (double) (y - other.y);
        double deltaZ = (double) (z - other.z);
        return Math.sqrt(deltaX * deltaX + deltaY * deltaY + deltaZ * deltaZ) / UNITS_PER_BLOCK;
    }

    /** Returns the nearest position inside {@code chunkId}. */
    public EntityPosition clampToChunk(ResourceId chunkId) {
        long minX = chunkId.getChunkX() * UNITS_PER_CHUNK;
        long minZ = chunkId.getChunkZ() * UNITS_PER_CHUNK;
        return new EntityPosition(
                Math.clamp(x, minX, minX + UNITS_PER_CHUNK - 1), y, Math.clamp(z, minZ, minZ + UNITS_PER_CHUNK - 1));
    }

    /** Returns the coordinates in blocks. */
    @Override
    public String toString() {
        double units = UNITS_PER_BLOCK;
        return String.format(Locale.ROOT, "(%.3f,%.3f,%.3f)", x / units, y / units, z / units);
    }

    private static long toUnits(double blocks) {
        if (!(Math.abs(blocks) <= (double) MAX_SIDE)) {
            throw new IllegalArgumentException("coordinate out of range: blocks=" + blocks);
        }
        return Math.round(blocks * UNITS_PER_BLOCK);
    }
}
