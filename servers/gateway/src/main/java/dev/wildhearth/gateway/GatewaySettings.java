package dev.wildhearth.gateway;

import dev.wildhearth.gateway.presence.PresenceSettings;
import dev.wildhearth.gateway.region.RedirectMode;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.gateway.view.ViewSettings;
import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;
import java.util.List;

/**
 * A gateway's configuration; see docs/gateway.md.
 *
 * @param ioThreadCount threads for the TLS and system calls of player connections
 * @param readInterval how often a busy I/O thread wakes up to read and write; see journal/design/fan-out.md
 * @param maxAdmissionDelay the queueing delay of the median edit at which new players wait in the login queue; with
 *     zero, all are admitted at once
 * @param batchInterval minimum time between batches to one worker; an idle gateway adds no delay
 * @param maxEditsPerSecond per player; further edits get the outcome {@code RETRY}
 * @param maxRequestsPerSecond per player, in addition to edits; a client that exceeds it is disconnected
 * @param shedLoad whether players leave a congested gateway, and whether any are disconnected to move them
 * @param proxyAddresses the addresses and networks whose connections begin with a header of the PROXY protocol
 */
public record GatewaySettings(
        int ioThreadCount,
        Duration readInterval,
        RoutingMode routing,
        int maxConnections,
        Duration maxAdmissionDelay,
        Duration batchInterval,
        Duration loginTimeout,
        Duration idleTimeout,
        int maxEditsPerSecond,
        int maxRequestsPerSecond,
        int maxSpeedBlocksPerSecond,
        boolean shedLoad,
        RedirectMode redirects,
        List<String> proxyAddresses,
        ViewSettings views,
        PresenceSettings presence) {
    public static final GatewaySettings DEFAULTS = new GatewaySettings(
            2,
            Duration.ofMillis(2),
            RoutingMode.PLACEMENT,
            20_000,
            Duration.ofMillis(14),
            Duration.ofMillis(1),
            Duration.ofSeconds(10),
            Duration.ofSeconds(30),
            100,
            500,
            20,
            true,
            RedirectMode.DIRECT,
            List.of(),
            ViewSettings.DEFAULTS,
            PresenceSettings.DEFAULTS);

    public GatewaySettings {
        Ranges.requireRange("io_thread_count", ioThreadCount, 1, 256);
        Ranges.requireRange("read_interval", readInterval, Duration.ZERO, Duration.ofMillis(20));
        Ranges.requireRange("max_connections", maxConnections, 1, 1_000_000);
        Ranges.requireRange("max_admission_delay", maxAdmissionDelay, Duration.ZERO, Duration.ofSeconds(10));
        Ranges.requireRange("batch_interval", batchInterval, Duration.ZERO, Duration.ofMillis(50));
        Ranges.requireRange("login_timeout", loginTimeout, Duration.ofSeconds(1), Duration.ofMinutes(10));
        Ranges.requireRange("idle_timeout", idleTimeout, Duration.ofSeconds(1), Duration.ofHours(1));
        Ranges.requireAtLeast("max_edits_per_second", maxEditsPerSecond, 1);
        Ranges.requireAtLeast("max_requests_per_second", maxRequestsPerSecond, 1);
        Ranges.requireRange("max_speed_blocks_per_second", maxSpeedBlocksPerSecond, 1, 100_000);
        var _ = parseProxyAddresses(proxyAddresses);
    }

    public List<AddressRange> listProxyRanges() {
        return parseProxyAddresses(proxyAddresses);
    }

    public GatewaySettings withMaxConnections(int count) {
        return withAdmission(count, maxAdmissionDelay);
    }

    public GatewaySettings withMaxAdmissionDelay(Duration delay) {
        return withAdmission(maxConnections, delay);
    }

    private static List<AddressRange> parseProxyAddresses(List<String> texts) {
        return texts.stream()
                .map(text -> AddressRange.parse("proxy_addresses", text))
                .toList();
    }

    private GatewaySettings withAdmission(int newMaxConnections, Duration newMaxAdmissionDelay) {
        return new GatewaySettings(
                ioThreadCount,
                readInterval,
                routing,
                newMaxConnections,
                newMaxAdmissionDelay,
                batchInterval,
                loginTimeout,
                idleTimeout,
                maxEditsPerSecond,
                maxRequestsPerSecond,
                maxSpeedBlocksPerSecond,
                shedLoad,
                redirects,
                proxyAddresses,
                views,
                presence);
    }

    /** Returns how many connections beyond {@code maxConnections} are reserved for players who resume. */
    public static int computeResumeReserve(int maxConnections) {
        return 16 + maxConnections / 16;
    }
}
