package dev.wildhearth.worker;

/**
 * The {@code worker} section of the cluster file.
 *
 * @param batchIntervalMs least time between batches under load; an idle worker does not wait
 * @param editDeadlineMs time after which an edit that still waits for leases is recorded as expired
 * @param idleLeaseTimeoutS time after which an unused lease is released
 * @param maxQueuedRequests player requests beyond this are answered with a retry
 */
public record WorkerSettings(
        PartitionCheck partitionCheck,
        Execution execution,
        int batchIntervalMs,
        int editDeadlineMs,
        int idleLeaseTimeoutS,
        int maxQueuedRequests,
        long cacheBytes) {
    public static final WorkerSettings DEFAULTS = new WorkerSettings(
            PartitionCheck.PROBE,
            Execution.ON_ARRIVAL,
            2,
            8_000,
            120,
            40_000,
            Runtime.getRuntime().maxMemory() / 3);

    /** How a worker establishes that it is not cut off from the lock service before it submits a batch. */
    public enum PartitionCheck {
        /** A majority of lock replicas answers a probe sent after the batch's last edit arrived. */
        PROBE,
        /**
         * Saves the probe's round trip. Off by default, because a cut-off worker then keeps saving edits for up to one
         * session term; they are still fenced. Use it if lock replicas are far away. See journal/worker-trade-offs.md.
         */
        LEASE_ONLY
    }

    /** When player edits run. */
    public enum Execution {
        ON_ARRIVAL,
        /**
         * Sends fewer, larger batches. Off by default, because it adds up to 50 ms to each edit. Use it if CPU matters
         * more than latency. See journal/worker-trade-offs.md.
         */
        ON_TICK
    }

    public WorkerSettings {
        requireAtLeast("batch_interval_ms", batchIntervalMs, 0);
        requireAtLeast("edit_deadline_ms", editDeadlineMs, 100);
        requireAtLeast("idle_lease_timeout_s", idleLeaseTimeoutS, 1);
        requireAtLeast("max_queued_requests", maxQueuedRequests, 2);
        requireAtLeast("cache_bytes", cacheBytes, 1);
    }

    private static void requireAtLeast(String field, long value, long min) {
        if (value < min) {
            throw new IllegalArgumentException("%s must be at least %d: %s=%d".formatted(field, min, field, value));
        }
    }
}
