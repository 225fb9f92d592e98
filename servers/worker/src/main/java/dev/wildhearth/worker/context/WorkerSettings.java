package dev.wildhearth.worker.context;

import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * The {@code worker} section of the cluster file.
 *
 * @param batchInterval the shortest time between two batches; neither an idle worker nor a delayed edit waits for it
 * @param editDeadline time after which a player's edit that still waits for leases is recorded as expired
 * @param idleLeaseTimeout time after which an unused lease is released
 * @param maxQueuedRequests player requests beyond this are answered with a retry
 */
public record WorkerSettings(
        PartitionCheck partitionCheck,
        Execution execution,
        Duration batchInterval,
        Duration editDeadline,
        Duration idleLeaseTimeout,
        int maxQueuedRequests,
        long cacheBytes,
        WorkerLimits limits) {
    public static final WorkerSettings DEFAULTS = new WorkerSettings(
            PartitionCheck.PROBE,
            Execution.ON_ARRIVAL,
            Duration.ofMillis(3),
            Duration.ofSeconds(8),
            Duration.ofMinutes(2),
            40_000,
            computeDefaultCacheBytes(HeapBudget.limitBytes(Long.MAX_VALUE, 1)),
            WorkerLimits.createDefaults(HeapBudget.limitBytes(Long.MAX_VALUE, 1)));

    /** How a worker establishes that it is not cut off from the lock service before it submits a batch. */
    public enum PartitionCheck {
        /** A majority of lock replicas answers a probe sent after the batch's last edit ran. Cluster files may name it. */
        PROBE
    }

    /** When player edits run. */
    public enum Execution {
        ON_ARRIVAL,
        /**
         * Sends fewer, larger batches. Off by default, because it adds up to 50 ms to each edit. Use it if CPU matters
         * more than latency. See journal/design/worker-trade-offs.md.
         */
        ON_TICK
    }

    public WorkerSettings {
        Ranges.requireAtLeast("batch_interval", batchInterval, Duration.ZERO);
        Ranges.requireAtLeast("edit_deadline", editDeadline, Duration.ofMillis(100));
        Ranges.requireAtLeast("idle_lease_timeout", idleLeaseTimeout, Duration.ofSeconds(1));
        Ranges.requireAtLeast("max_queued_requests", maxQueuedRequests, 2);
        Ranges.requireAtLeast("cache_bytes", cacheBytes, 1);
    }

    /** The pins beyond the cache's limit and the copies of the largest edit need the same memory in every heap. */
    private static long computeDefaultCacheBytes(long heapBytes) {
        long reservedBytes = 96 << 20;
        return Math.clamp((heapBytes - reservedBytes) / 2, heapBytes / 8, heapBytes / 3);
    }
}
