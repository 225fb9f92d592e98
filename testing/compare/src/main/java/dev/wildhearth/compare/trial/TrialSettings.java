package dev.wildhearth.compare.trial;

import dev.wildhearth.runtime.config.ConfigurationException;
import java.util.Map;

/**
 * What all trials of a comparison have in common.
 *
 * @param levelMillis the measured time of each load level
 * @param basePort the first port, or 0 to select an unused range
 * @param clusterFields changes to Wildhearth's cluster file, by dotted path
 */
public record TrialSettings(
        long warmUpMillis,
        long levelMillis,
        int gatewayCount,
        int storeCount,
        int playerCount,
        int basePort,
        Map<String, String> clusterFields) {
    private static final int MAX_PLAYER_COUNT = 50_000;

    public TrialSettings {
        if (warmUpMillis < 1 || levelMillis < 1) {
            throw new ConfigurationException("durations must be at least 1 ms: warm_up_ms=%d duration_ms=%d"
                    .formatted(warmUpMillis, levelMillis));
        }
        if (storeCount < TrialContext.REPLICA_COUNT) {
            throw new ConfigurationException("chunk stores must be at least %d: chunk_stores=%d"
                    .formatted(TrialContext.REPLICA_COUNT, storeCount));
        }
        if (gatewayCount < 1 || playerCount < 1 || playerCount > MAX_PLAYER_COUNT) {
            throw new ConfigurationException(
                    "gateways must be positive, and players from 1 to %d: gateways=%d players=%d"
                            .formatted(MAX_PLAYER_COUNT, gatewayCount, playerCount));
        }
    }
}
