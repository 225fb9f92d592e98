package dev.wildhearth.gateway.presence;

import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * How players see each other. Together the values bound each connection's bytes, at about 20 per player and update.
 *
 * @param maxNearbyPlayers how many of the nearest players a client is shown; 0 disables the feature
 * @param updateInterval the time between updates of the nearest players; distant ones are updated less often
 */
public record PresenceSettings(int maxNearbyPlayers, Duration updateInterval) {
    public static final PresenceSettings DEFAULTS = new PresenceSettings(32, Duration.ofMillis(250));

    public PresenceSettings {
        Ranges.requireRange("max_nearby_players", maxNearbyPlayers, 0, 256);
        Ranges.requireRange("update_interval", updateInterval, Duration.ofMillis(50), Duration.ofSeconds(5));
    }
}
