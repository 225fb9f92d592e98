package dev.wildhearth.gateway.view;

import dev.wildhearth.runtime.Metrics;

/** Counts how chunks reach clients. */
record ViewMetrics(Metrics.Counter snapshots, Metrics.Counter confirmations, Metrics.Counter resynchronizations) {
    static ViewMetrics register(Metrics metrics) {
        return new ViewMetrics(
                metrics.getCounter("gateway_chunk_snapshots_total", "Chunk snapshots sent to players"),
                metrics.getCounter(
                        "gateway_chunk_confirmations_total", "Snapshots omitted because the client had the version"),
                metrics.getCounter(
                        "gateway_chunk_resynchronizations_total", "Chunks whose deltas were replaced by a snapshot"));
    }
}
