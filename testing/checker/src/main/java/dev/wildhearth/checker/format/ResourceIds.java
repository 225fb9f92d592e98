package dev.wildhearth.checker.format;

/**
 * Resource ids as evidence stores them: a player id, a chunk's Morton code or the hash of a record's name, above a bit
 * that is set for players. A named record has bit 62 set.
 */
public final class ResourceIds {
    private static final long FIRST_RECORD_ID = 1L << 62;
    private static final long X_BITS = 0x2AAA_AAAA_AAAA_AAAAL;
    private static final long Z_BITS = X_BITS << 1;

    private ResourceIds() {}

    public static long ofPlayer(long playerId) {
        return 2 * playerId + 1;
    }

    public static long ofChunk(int chunkX, int chunkZ) {
        return Long.expand(chunkX, X_BITS) | Long.expand(chunkZ, Z_BITS);
    }

    /** Returns the first chunk of the area, of 8 by 8 chunks, that contains {@code chunkId}. */
    public static long getFirstChunkOfArea(long chunkId) {
        return chunkId & ~ofChunk(7, 7);
    }

    public static boolean isChunk(long resourceId) {
        return !isPlayer(resourceId) && resourceId < FIRST_RECORD_ID;
    }

    public static boolean isPlayer(long resourceId) {
        return resourceId % 2 != 0;
    }

    public static String formatId(long resourceId) {
        if (isPlayer(resourceId)) {
            return "player(%d)".formatted(resourceId / 2);
        }
        return isChunk(resourceId)
                ? "chunk(%d,%d)".formatted(Long.compress(resourceId, X_BITS), Long.compress(resourceId, Z_BITS))
                : "record(%x)".formatted(resourceId);
    }
}
