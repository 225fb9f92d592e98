package dev.wildhearth.gateway.view;

import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * Limits on what a gateway shows to players.
 *
 * @param flushDelay how long a change waits for others that can share its socket write; see journal/design/fan-out.md
 * @param maxFlushDelay how far that delay grows while the gateway or its network is saturated
 * @param cacheBytes bound on cached chunk contents
 * @param playerSnapshotBytesPerSecond bound on one connection's snapshots
 * @param sustainedSnapshotBytesPerSecond bound on one player's long-term average; see {@link ViewAllowance}
 * @param totalSnapshotBytesPerSecond snapshot rate above which loads of whole views wait
 */
public record ViewSettings(
        int maxRadiusChunks,
        Duration flushDelay,
        Duration maxFlushDelay,
        long cacheBytes,
        long playerSnapshotBytesPerSecond,
        long sustainedSnapshotBytesPerSecond,
        long totalSnapshotBytesPerSecond) {
    static final long MIN_CACHE_BYTES = 16 << 20;

    public static final ViewSettings DEFAULTS = new ViewSettings(
            16,
            Duration.ofMillis(60),
            Duration.ofMillis(140),
            HeapBudget.limitBytes(512 << 20, 4),
            32 << 20,
            768 << 10,
            256 << 20);

    public ViewSettings {
        Ranges.requireRange("max_radius_chunks", maxRadiusChunks, 0, 32);
        Ranges.requireRange("flush_delay", flushDelay, Duration.ofMillis(1), Duration.ofMillis(150));
        Ranges.requireRange("max_flush_delay", maxFlushDelay, Duration.ofMillis(1), Duration.ofSeconds(1));
        Ranges.requireRange("cache_bytes", cacheBytes, MIN_CACHE_BYTES, 1L << 40);
        Ranges.requireRange("player_snapshot_bytes_per_second", playerSnapshotBytesPerSecond, 128 << 10, 64 << 20);
        Ranges.requireRange("sustained_snapshot_bytes_per_second", sustainedSnapshotBytesPerSecond, 64 << 10, 64 << 20);
        Ranges.requireRange("total_snapshot_bytes_per_second", totalSnapshotBytesPerSecond, 1 << 20, 64L << 30);
    }
}
