package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import java.util.Set;
import java.util.function.Consumer;

/** Requests a newer token before a connection's token expires, and ends the connection if none arrives. */
final class TokenRenewal {
    /** The clock skew that a login allows. */
    private static final long GRACE_PERIOD_MILLIS = 60_000;

    private static final long LEAD_TIME_MILLIS = 30_000;
    private static final long REQUEST_INTERVAL_NANOS = 5_000_000_000L;

    private final GatewayServices services;
    private final FrameSender sender;
    private final Consumer<RefusalException> onRefused;
    private PlayerIdentity identity;
    private long nextRequestNanos = Long.MIN_VALUE;

    /** Each request permits one verification, which bounds what a client can make the gateway compute. */
    private boolean isRequested;

    private boolean isVerifying;

    TokenRenewal(
            GatewayServices services,
            PlayerIdentity identity,
            FrameSender sender,
            Consumer<RefusalException> onRefused) {
        this.services = services;
        this.identity = identity;
        this.sender = sender;
        this.onRefused = onRefused;
    }

    /** The client's next login decides whether its latest token is valid. */
    void checkRevocation() {
        if (identity.revocationCheck().getAsBoolean()) {
            onRefused.accept(RefusalException.createUnavailable("the token's key was removed"));
        }
    }

    void checkExpiration() {
        long nowNanos = services.loop().getMonotonicNanos();
        long remainingMillis = identity.expirationUnixMillis() - services.loop().getWallClockMillis();
        if (remainingMillis <= -GRACE_PERIOD_MILLIS) {
            // Every client reconnects after this code, with its latest token.
            onRefused.accept(RefusalException.createUnavailable("the token has expired"));
        } else if (remainingMillis <= LEAD_TIME_MILLIS
                && nowNanos >= nextRequestNanos
                && !isVerifying
                && sender.getFeatures().contains(Feature.TOKEN_RENEWAL)) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
            isRequested = true;
            sender.startReply().setNeedsToken(true);
        }
    }

    /** Ignores a token that is empty, invalid or not requested. */
    void handleToken(String token) {
        if (isRequested && !token.isEmpty()) {
            isRequested = false;
            isVerifying = true;
            services.authenticator().verifyRenewal(token, renewed -> {
                isVerifying = false;
                renewed.ifPresent(this::replaceIdentity);
            });
        }
    }

    private void replaceIdentity(PlayerIdentity renewed) {
        if (renewed.playerId() != identity.playerId()) {
            onRefused.accept(new RefusalException(
                    Disconnect.Code.UNAUTHENTICATED, "the new token names another player: sub=" + renewed.playerId()));
        } else if (!Set.copyOf(renewed.permissions()).equals(Set.copyOf(identity.permissions()))) {
            onRefused.accept(RefusalException.createUnavailable("the new token's permissions need a new login"));
        } else if (renewed.expirationUnixMillis() > identity.expirationUnixMillis()) {
            identity = renewed;
        }
    }
}
