package dev.wildhearth.world;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A chunk, a named record or a player record: the unit of leasing, fencing and versioning. The lowest bit of {@code
 * value} is set for a player. Otherwise bit 62 is set for a named record. The other bits hold the player id, the hash of
 * the name or the chunk's Morton code.
 *
 * <p>A negative value names an entity. That is no stored resource, but audit queries and undos treat it as one.
 */
public record ResourceId(long value) implements Comparable<ResourceId> {
    public static final long MAX_PLAYER_ID = Long.MAX_VALUE >> 1;
    public static final int MAX_SIDE_CHUNKS = 1 << 20;

    public static final int MAX_NAME_BYTES = 128;

    private static final long PLAYER_BIT = 1;
    private static final long RECORD_BIT = 1L << 62;
    private static final long ENTITY_BIT = Long.MIN_VALUE;
    private static final long KIND_BITS = PLAYER_BIT | RECORD_BIT | ENTITY_BIT;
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

    public static ResourceId ofEntity(long entityId) {
        if (entityId < 1) {
            throw new IllegalArgumentException("entityId must be positive: entityId=" + entityId);
        }
        return new ResourceId(ENTITY_BIT | entityId);
    }

    /** Returns the id of a named record, from 61 bits of the name's SHA-256. This is part of the storage format. */
    public static ResourceId ofRecord(String name) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(encodeName(name));
            return new ResourceId(RECORD_BIT | ((ByteBuffer.wrap(digest).getLong() >>> 3) << 1));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK has no SHA-256", e);
        }
    }

    /** Returns the UTF-8 encoding of the name of a record, container or topic, and throws if that name is invalid. */
    public static byte[] encodeName(String name) {
        byte[] encoding = name.getBytes(StandardCharsets.UTF_8);
        if (encoding.length == 0
                || encoding.length > MAX_NAME_BYTES
                || name.codePoints()
                        .anyMatch(code ->
                                Character.isISOControl(code) || Character.getType(code) == Character.SURROGATE)) {
            throw new IllegalArgumentException(
                    "name must be 1 to %d bytes of valid UTF-8 without control characters: sizeBytes=%d"
                            .formatted(MAX_NAME_BYTES, encoding.length));
        }
        return encoding;
    }

    public static ResourceId ofSortKey(long sortKey) {
        return new ResourceId(Long.rotateLeft(sortKey ^ Long.MIN_VALUE, 1));
    }

    /** Returns a number whose signed order is the lock order. */
    public long getSortKey() {
        return Long.rotateRight(value, 1) ^ Long.MIN_VALUE;
    }

    public boolean isChunk() {
        return (value & KIND_BITS) == 0;
    }

    public boolean isPlayer() {
        return (value & (PLAYER_BIT | ENTITY_BIT)) == PLAYER_BIT;
    }

    public boolean isNamedRecord() {
        return (value & KIND_BITS) == RECORD_BIT;
    }

    public boolean isEntity() {
        return (value & ENTITY_BIT) != 0;
    }

    public long getEntityId() {
        return value & ~ENTITY_BIT;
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

    /** The global lock order: chunks by Morton code, then named records by hash, then players by id. */
    @Override
    public int compareTo(ResourceId other) {
        return Long.compare(getSortKey(), other.getSortKey());
    }

    @Override
    public String toString() {
        if (isEntity()) {
            return "entity(" + getEntityId() + ")";
        }
        if (isNamedRecord()) {
            return "record(" + Long.toHexString(value) + ")";
        }
        return isChunk() ? "chunk(" + getChunkX() + "," + getChunkZ() + ")" : "player(" + getPlayerId() + ")";
    }
}
