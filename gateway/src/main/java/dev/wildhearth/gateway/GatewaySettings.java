package dev.wildhearth.gateway;

import dev.wildhearth.gateway.limit.Ranges;
import dev.wildhearth.gateway.presence.PresenceSettings;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.gateway.view.ViewSettings;

/**
 * A gateway's configuration; see docs/gateway.md.
 *
 * @param ioThreadCount threads for the TLS and system calls of player connections
 * @param readIntervalMicros how often a busy I/O thread wakes up to read; see journal/fan-out.md
 * @param batchIntervalMillis minimum time between batches to one worker; an idle gateway adds no delay
 * @param maxEditsPerSecond per player; further edits get the outcome {@code RETRY}
 * @param maxRequestsPerSecond per player, in addition to edits; a client that exceeds it is disconnected
 */
public record GatewaySettings(
        int ioThreadCount,
        int readIntervalMicros,
        RoutingMode routing,
        int maxConnections,
        int batchIntervalMillis,
        int loginTimeoutMillis,
        int idleTimeoutMillis,
        int maxEditsPerSecond,
        int maxRequestsPerSecond,
        int maxSpeedBlocksPerSecond,
        ViewSettings views,
        PresenceSettings presence) {
    public static final GatewaySettings DEFAULTS = new GatewaySettings(
            2,
            1000,
            RoutingMode.PLACEMENT,
            20_000,
            2,
            10_000,
            30_000,
            100,
            500,
            20,
            ViewSettings.DEFAULTS,
            PresenceSettings.DEFAULTS);

    public GatewaySettings {
        Ranges.requireRange("io_thread_count", ioThreadCount, 1, 256);
        Ranges.requireRange("read_interval_micros", readIntervalMicros, 0, 20_000);
        Ranges.requireRange("max_connections", maxConnections, 1, 1_000_000);
        Ranges.requireRange("batch_interval_millis", batchIntervalMillis, 0, 50);
        Ranges.requireRange("login_timeout_millis", loginTimeoutMillis, 1000, 600_000);
        Ranges.requireRange("idle_timeout_millis", idleTimeoutMillis, 1000, 3_600_000);
        Ranges.requireRange("max_edits_per_second", maxEditsPerSecond, 1, Integer.MAX_VALUE);
        Ranges.requireRange("max_requests_per_second", maxRequestsPerSecond, 1, Integer.MAX_VALUE);
        Ranges.requireRange("max_speed_blocks_per_second", maxSpeedBlocksPerSecond, 1, 100_000);
    }
}
