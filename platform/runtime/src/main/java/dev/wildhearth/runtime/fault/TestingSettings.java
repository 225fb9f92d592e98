package dev.wildhearth.runtime.fault;

import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;
import java.util.Optional;

/**
 * The {@code testing} section of the cluster file.
 *
 * @param faultInjection lets the administrator inject faults, and makes every process exit lose unsynced writes. It is
 *     off because faults cost availability; turn it on only in test clusters. See journal/design/runtime.md.
 * @param interZoneRoundTrip added to the round trip between servers of different zones, half in each direction
 */
public record TestingSettings(boolean faultInjection, Duration interZoneRoundTrip) {
    public static final String SECTION = "testing";
    public static final TestingSettings DEFAULTS = new TestingSettings(false, Duration.ZERO);

    public TestingSettings {
        Ranges.requireRange("inter_zone_round_trip", interZoneRoundTrip, Duration.ZERO, Duration.ofSeconds(1));
    }

    /** A node that the cluster file does not list has no zone, and so no delay. */
    public Duration computeLinkDelay(Optional<NodeConfig> sender, Optional<NodeConfig> receiver) {
        return sender.isPresent()
                        && receiver.isPresent()
                        && !sender.get()
                                .host()
                                .zone()
                                .equals(receiver.get().host().zone())
                ? interZoneRoundTrip.dividedBy(2)
                : Duration.ZERO;
    }

    public boolean interceptsTraffic() {
        return faultInjection || interZoneRoundTrip.isPositive();
    }
}
