package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.ViewAllowance;
import dev.wildhearth.gateway.view.ViewPrefetch;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.world.Actor;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the login of a player who is still served by another gateway. It subscribes to the player's record and
 * chunks, but changes and reveals nothing.
 */
final class Standby {
    /** The subscriptions outlast the login by this much, until the connection's own have replaced them. */
    static final Duration RETENTION = Duration.ofSeconds(2);

    private final GatewayServices services;
    private final Authenticator.Result authentication;
    /** Counts against the player's connections and login attempts, and never reaches a worker. */
    private final LoginAttempt registration;

    private @Nullable ViewPrefetch prefetch;

    Standby(GatewayServices services, Authenticator.Result authentication, LoginAttempt registration) {
        this.services = services;
        this.authentication = authentication;
        this.registration = registration;
    }

    /** Runs {@code onReady} later. {@link #close} must follow, also if this throws. */
    void start(Runnable onReady) throws RefusalException {
        registration.start(false);
        Hello hello = authentication.firstFrame().frame().getHello();
        PlayerIdentity identity = authentication.identity();
        var actor = new Actor(identity.playerId(), services.clampPosition(hello.getPosition()), identity.permissions());
        PlayerLimits limits = registration.findLimits();
        prefetch = new ViewPrefetch(
                services.views(),
                services.loop(),
                actor.position().getChunkId(),
                services.limitViewRadius(hello.getViewRadiusChunks()),
                hello.getKnownChunksList(),
                new ViewAllowance(limits == null ? null : limits.getViewBucket(), actor, services.loop()),
                onReady);
    }

    void close() {
        registration.close();
        if (prefetch != null) {
            prefetch.close();
        }
    }
}
