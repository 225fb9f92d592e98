package dev.wildhearth.bench.result;

import dev.wildhearth.runtime.Role;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One node between two scrapes: the increase of each counter, and each gauge's value at {@code endSeconds}. */
public record ServerSample(
        String node,
        Role role,
        double startSeconds,
        double endSeconds,
        Map<Series, Double> values,
        List<MachineSteps> machineSteps,
        Map<String, Double> sentMessagesByProtocol) {
    /** The records of earlier versions have no message counts. */
    public ServerSample {
        sentMessagesByProtocol = Objects.requireNonNullElse(sentMessagesByProtocol, Map.of());
    }

    public enum Series {
        CPU_SECONDS("process_cpu_seconds_total"),
        STEAL_SECONDS("machine_steal_seconds_total"),
        COLLECTION_SECONDS("jvm_gc_collection_seconds_sum"),
        MEMORY_BYTES("process_resident_memory_bytes"),
        DISK_BYTES("process_disk_written_bytes_total"),
        TICKS("wildhearth_worker_ticks_total"),
        WORKER_EDITS("wildhearth_worker_edits_total"),
        ENTITY_SAVED_STEPS("wildhearth_machine_steps_total", "label=entity_step,outcome=saved"),
        ENTITY_IDLE_STEPS("wildhearth_machine_steps_total", "label=entity_step,outcome=idle"),
        ENTITY_CROSSINGS("wildhearth_machine_steps_total", "label=entity_crossing,outcome=saved"),
        LEASES("wildhearth_lock_outstanding_leases"),
        EXPIRED_SESSIONS("wildhearth_lock_expired_sessions_total"),
        LOCK_REQUESTS("wildhearth_lock_requests_total"),
        STALE_WRITES("wildhearth_stale_writes_rejected_total"),
        STORE_TRANSFER_BYTES("wildhearth_store_peer_received_bytes_total"),
        UNSERVED_PARTITIONS("wildhearth_store_unserved_partitions"),
        UNDER_REPLICATED_PARTITIONS("wildhearth_log_under_replicated_partitions"),
        RAFT_LEADER("wildhearth_raft_leader"),
        RAFT_RECOVERING("wildhearth_raft_recovering");

        private final String metricName;
        private final String labelFilter;

        Series(String metricName) {
            this(metricName, "");
        }

        Series(String metricName, String labelFilter) {
            this.labelFilter = labelFilter;
            this.metricName = metricName;
        }

        public String getMetricName() {
            return metricName;
        }

        /** Returns the names and values, in turn, of the labels that select this series. */
        public String[] listLabels() {
            return labelFilter.isEmpty() ? new String[0] : labelFilter.split("[=,]", -1);
        }

        public boolean isCounter() {
            return metricName.endsWith("_total") || metricName.endsWith("_sum");
        }
    }

    /**
     * The steps of the machines with one label.
     *
     * @param savedCountsByMicros keyed by the upper bound of each histogram bucket
     * @param missedCount steps that failed or were skipped
     */
    public record MachineSteps(
            String label, Map<Long, Long> savedCountsByMicros, long rejectedCount, long missedCount) {}

    public double getValue(Series series) {
        return values.getOrDefault(series, 0.0);
    }

    /** Returns the report's name for the messages that this node's role sends in {@code protocol}. */
    public String formatLink(String protocol) {
        return "sender=%s protocol=%s".formatted(role, protocol);
    }

    public double getRate(Series series) {
        return getValue(series) / (endSeconds - startSeconds);
    }

    /** Returns the time to which events are attributed: the middle of the last second, since a node may have been down. */
    public double getEventSeconds() {
        return Math.max((startSeconds + endSeconds) / 2, endSeconds - 0.5);
    }
}
