package dev.wildhearth.protocol.auth;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The claims of a verified token.
 *
 * @param revocationCheck returns, without blocking, whether a key that may have signed the token has been removed since
 */
public record PlayerIdentity(
        long playerId, List<String> permissions, long expirationUnixMillis, BooleanSupplier revocationCheck) {
    static final long MAX_PLAYER_ID = Long.MAX_VALUE >> 1;

    public PlayerIdentity {
        if (playerId < 1 || playerId > MAX_PLAYER_ID) {
            throw new IllegalArgumentException("playerId must be from 1 to 2^62-1: playerId=" + playerId);
        }
        // Every move and edit reads these. Shared strings stay in the processor's cache.
        permissions = List.copyOf(permissions.stream().map(String::intern).toList());
    }

    /** Creates an identity that cannot be revoked. */
    public PlayerIdentity(long playerId, List<String> permissions, long expirationUnixMillis) {
        this(playerId, permissions, expirationUnixMillis, () -> false);
    }

    /** Creates an identity that does not expire. */
    public PlayerIdentity(long playerId, List<String> permissions) {
        this(playerId, permissions, Long.MAX_VALUE);
    }
}
