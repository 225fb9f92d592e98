package dev.wildhearth.gateway.view;

import dev.wildhearth.gateway.limit.Ranges;

/**
 * Limits on what a gateway shows to players.
 *
 * @param flushDelayMillis how long a change waits for others that can share its socket write; see journal/fan-out.md
 * @param cacheMib bound on cached chunk contents
 * @param playerSnapshotKibPerSecond bound on one connection's snapshots
 * @param totalSnapshotMibPerSecond snapshot rate above which loads of whole views wait
 */
public record ViewSettings(
        int maxRadiusChunks,
        int flushDelayMillis,
        int cacheMib,
        int playerSnapshotKibPerSecond,
        int totalSnapshotMibPerSecond) {
    public static final ViewSettings DEFAULTS =
            new ViewSettings(16, 50, (int) (Runtime.getRuntime().maxMemory() >> 20) / 3, 4096, 192);

    public ViewSettings {
        Ranges.requireRange("max_radius_chunks", maxRadiusChunks, 0, 32);
        Ranges.requireRange("flush_delay_millis", flushDelayMillis, 1, 150);
        Ranges.requireRange("cache_mib", cacheMib, 16, 1 << 20);
        Ranges.requireRange("player_snapshot_kib_per_second", playerSnapshotKibPerSecond, 128, 1 << 16);
        Ranges.requireRange("total_snapshot_mib_per_second", totalSnapshotMibPerSecond, 1, 1 << 16);
    }
}
