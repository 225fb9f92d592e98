package dev.wildhearth.bench.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A measured value that a scenario can limit or report. */
public sealed interface Metric {
    String getName();

    static List<Metric> listAll() {
        var metrics = new ArrayList<Metric>();
        for (Latency latency : Latency.values()) {
            for (Statistic statistic : Statistic.values()) {
                metrics.add(new LatencyStatistic(latency, statistic));
            }
        }
        metrics.addAll(List.of(Scalar.values()));
        return metrics;
    }

    static Optional<Metric> findByName(String name) {
        return listAll().stream()
                .filter(metric -> metric.getName().equals(name))
                .findFirst();
    }

    enum Latency {
        ACK,
        FIRST_CHUNK_EDIT_ACK,
        OUTCOME,
        LOCK_WAIT,
        VISIBILITY,
        CHUNK_LOAD,
        VIEW_LOAD,
        RECONNECT,
        CHUNK_UNAVAILABLE,
        GENERATOR_LAG,
        GENERATOR_READ_LAG,
        OFFER_ACK,
        NEAR_VISIBILITY,
        LOGIN_WAIT,
        MESSAGE
    }

    enum Statistic {
        P50(50),
        P99(99),
        P999(99.9),
        MAX(100);

        private final double percentile;

        Statistic(double percentile) {
            this.percentile = percentile;
        }

        public double getPercentile() {
            return percentile;
        }
    }

    record LatencyStatistic(Latency latency, Statistic statistic) implements Metric {
        @Override
        public String getName() {
            return Names.formatName(latency) + "_" + Names.formatName(statistic) + "_ms";
        }
    }

    enum Scalar implements Metric {
        FAILED_FRACTION,
        RULE_REJECTED_FRACTION,
        LOST_MESSAGE_FRACTION,
        RECOVERY_S,
        REDUNDANCY_RESTORED_S,
        STORE_TRANSFER_BYTES,
        SAVED_RATE_RATIO,
        ACK_P99_RATIO,
        ACK_P99_DRIFT_RATIO,
        MEMORY_DRIFT_RATIO,
        SAVED_EDIT_COUNT,
        SAVED_EDITS_PER_S,
        GOODPUT_PER_S,
        GOODPUT_RATIO,
        STARVED_PLAYER_FRACTION,
        ONLINE_PLAYER_COUNT,
        UNANSWERED_LOGIN_COUNT,
        TICKS_PER_S,
        DISTINCT_CHUNKS_READ,
        OUTSTANDING_LEASES_AT_FAULT,
        EXPIRED_SESSION_COUNT,
        PEAK_LOCK_REQUESTS_PER_S,
        STALE_WRITES_REJECTED,
        UNPLANNED_PROCESS_EXIT_COUNT,
        SERVER_CPU_CORES,
        SERVER_MEMORY_GIB,
        DISK_BYTES_PER_EDIT,
        ENTITY_STEPS_PER_S,
        ENTITY_COMMITS_PER_S,
        ENTITY_COMMITS_PER_MOB_S,
        ENTITY_COMMIT_DRIFT_RATIO,
        ENTITY_BYTES_PER_PLAYER_S,
        VISIBLE_ENTITY_COUNT,
        ENTITY_VIEW_ERROR_COUNT,
        EGRESS_BYTES_PER_PLAYER_S;

        @Override
        public String getName() {
            return Names.formatName(this);
        }
    }
}
