package dev.wildhearth.world;

/**
 * A chunk or a player record: the unit of leasing, fencing and versioning. The lowest bit of {@code value} is set for a
 * player; the other bits hold the player id or the chunk's Morton code.
 */
public record ResourceId(long value) implements Comparable<ResourceId> {
    public static final long MAX_PLAYER_ID = Long.MAX_VALUE >> 1;
    public static final int MAX_SIDE_CHUNKS = 1 << 20;

    private static final long X_BITS = 0x2AAA_AAAA_AAAA_AAAAL;
    private static final long Z_BITS = X_BITS << 1;

    public static ResourceId ofChunk(int chunkX, int chunkZ) {
        if (chunkX < 0 || chunkZ < 0 || chunkX >= MAX_SIDE_CHUNKS || chunkZ >= MAX_SIDE_CHUNKS) {
            throw new IllegalArgumentException("chunk out of range: chunkX=%d chunkZ=%d".formatted(chunkX, chunkZ));
        }
        return new ResourceId(Long.expand(chunkX, X_BITS) | Long.expand(chunkZ, Z_BITS));
    }

    public static ResourceId ofPlayer(long playerId) {
        if (playerId < 1 || playerId > MAX_PLAYER_ID) {
            throw new IllegalArgumentException("playerId must be from 1 to 2^62-1: playerId=" + playerId);
        }
        return new ResourceId((playerId << 1) | 1);
    }

    public static ResourceId ofSortKey(long sortKey) {
        return new ResourceId(Long.rotateLeft(sortKey ^ Long.MIN_VALUE, 1));
    }

    /** Returns a number whose signed order is the lock order. */
    public long getSortKey() {
        return Long.rotateRight(value, 1) ^ Long.MIN_VALUE;
    }

    public boolean isChunk() {
        return (value & 1) == 0;
    }

    public int getChunkX() {
        return (int) Long.compress(value, X_BITS);
    }

    public int getChunkZ() {
        return (int) Long.compress(value, Z_BITS);
    }

    public long getPlayerId() {
        return value >>> 1;
    }

    /** The global lock order: chunks by Morton code, then players by id. */
    @Override
    public int compareTo(ResourceId other) {
        return Long.compare(getSortKey(), other.getSortKey());
    }

    @Override
    public String toString() {
        return isChunk() ? "chunk(" + getChunkX() + "," + getChunkZ() + ")" : "player(" + getPlayerId() + ")";
    }
}
