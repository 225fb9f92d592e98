package dev.wildhearth.gateway.presence;

import dev.wildhearth.gateway.limit.Ranges;

/**
 * How players see each other. Together the values bound each connection's bytes, at about 20 per player and update.
 *
 * @param maxNearbyPlayers how many of the nearest players a client is shown; 0 disables the feature
 * @param updateIntervalMillis the time between updates of the nearest players; distant ones are updated less often
 */
public record PresenceSettings(int maxNearbyPlayers, int updateIntervalMillis) {
    public static final PresenceSettings DEFAULTS = new PresenceSettings(32, 250);

    public PresenceSettings {
        Ranges.requireRange("max_nearby_players", maxNearbyPlayers, 0, 256);
        Ranges.requireRange("update_interval_millis", updateIntervalMillis, 50, 5000);
    }
}
