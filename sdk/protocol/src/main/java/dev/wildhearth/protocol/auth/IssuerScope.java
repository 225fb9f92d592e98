package dev.wildhearth.protocol.auth;

import java.util.List;

/**
 * What the tokens of one issuer may claim.
 *
 * @param maxPlayerId inclusive
 * @param permissions those that its tokens may have, or {@link #ANY_PERMISSION}
 */
public record IssuerScope(long minPlayerId, long maxPlayerId, List<String> permissions) {
    public static final String ANY_PERMISSION = "*";
    public static final IssuerScope UNRESTRICTED =
            new IssuerScope(1, PlayerIdentity.MAX_PLAYER_ID, List.of(ANY_PERMISSION));

    public IssuerScope {
        if (minPlayerId < 1 || maxPlayerId < minPlayerId || maxPlayerId > PlayerIdentity.MAX_PLAYER_ID) {
            throw new IllegalArgumentException(
                    "player_ids must be an ascending range from 1 to 2^62-1: player_ids=%d..%d"
                            .formatted(minPlayerId, maxPlayerId));
        }
    }

    public boolean sharesPlayerWith(IssuerScope other) {
        return minPlayerId <= other.maxPlayerId && other.minPlayerId <= maxPlayerId;
    }

    void validateIdentity(PlayerIdentity identity) throws InvalidTokenException {
        if (identity.playerId() < minPlayerId || identity.playerId() > maxPlayerId) {
            throw new InvalidTokenException(
                    "invalid token: the player id is outside the issuer's player_ids: sub=" + identity.playerId());
        }
        for (String permission : identity.permissions()) {
            if (!permissions.contains(ANY_PERMISSION) && !permissions.contains(permission)) {
                throw new InvalidTokenException(
                        "invalid token: the issuer may not grant a permission: permission=" + permission);
            }
        }
    }
}
