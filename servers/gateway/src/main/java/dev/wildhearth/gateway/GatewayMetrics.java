package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.runtime.Metrics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The time series of player connections. */
final class GatewayMetrics {
    final Metrics.Gauge connections;
    final Metrics.Counter logins;
    final Metrics.Counter limitedEdits;
    final Metrics.Counter egressBytes;
    final Metrics.Counter egressFrames;
    final Metrics.Histogram acknowledgementLatency;

    private final Metrics metrics;
    private final Map<Outcome, Metrics.Counter> editCounters = new EnumMap<>(Outcome.class);

    GatewayMetrics(Metrics metrics) {
        this.metrics = metrics;
        connections =
                metrics.getGauge("gateway_connections", "Player connections, including logins and logouts in progress");
        logins = metrics.getCounter("gateway_logins_total", "Completed logins");
        limitedEdits = metrics.getCounter(
                "gateway_limited_edits_total", "Edits that completed while their player's further edits were refused");
        egressBytes = metrics.getCounter("gateway_egress_bytes_total", "Frame bytes sent to players");
        egressFrames = metrics.getCounter("gateway_egress_frames_total", "Frames sent to players");
        acknowledgementLatency = metrics.getHistogram(
                "gateway_acknowledgement_seconds", "Time from an edit's arrival to its final outcome");
        for (Outcome outcome : List.of(Outcome.SAVED, Outcome.REJECTED, Outcome.EXPIRED, Outcome.RETRY)) {
            editCounters.put(
                    outcome,
                    metrics.getCounter(
                            "gateway_edits_total",
                            "Edits by outcome, without duplicates",
                            "outcome",
                            toLabel(outcome)));
        }
    }

    void countEdit(Outcome outcome) {
        requireNonNull(editCounters.get(outcome)).increment();
    }

    void countDisconnect(Disconnect.Code code) {
        metrics.getCounter("gateway_disconnects_total", "Connections that the gateway ended", "code", toLabel(code))
                .increment();
    }

    private static String toLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
