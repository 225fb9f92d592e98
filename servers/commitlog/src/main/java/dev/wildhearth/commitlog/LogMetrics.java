package dev.wildhearth.commitlog;

import dev.wildhearth.runtime.Metrics;

/** Only the leader counts, and followers' gauges are 0, so a sum over replicas counts nothing twice. */
final class LogMetrics {
    private final Metrics.Counter acceptedBatches;
    private final Metrics.Counter acceptedBytes;
    private final Metrics.Counter staleWrites;
    private final Metrics.Gauge fenceEntries;
    private final Metrics.Gauge retainedBytes;
    private final Metrics.Gauge underReplicatedPartitions;
    private final Metrics.Gauge stoppedPartitions;

    LogMetrics(Metrics metrics, long retentionBudgetBytes) {
        metrics.getGauge("log_retention_budget_bytes", "The limit of log_retained_bytes")
                .set(retentionBudgetBytes);
        acceptedBatches = metrics.getCounter("log_accepted_batches_total", "Batches accepted by this leader");
        acceptedBytes = metrics.getCounter("log_accepted_bytes_total", "Encoded size of the accepted batches");
        staleWrites = metrics.getCounter("stale_writes_rejected_total", "Batches refused because a lease had ended");
        fenceEntries = metrics.getGauge("log_fence_entries", "Resources that have a fence entry");
        retainedBytes = metrics.getGauge("log_retained_bytes", "Size of the records retained for chunk stores");
        underReplicatedPartitions =
                metrics.getGauge("log_under_replicated_partitions", "Partitions that lack a complete serving copy");
        stoppedPartitions =
                metrics.getGauge("log_stopped_partitions", "Partitions whose copies disagree or have forked");
    }

    void countAcceptedBatch(int byteCount) {
        acceptedBatches.increment();
        acceptedBytes.add(byteCount);
    }

    void countStaleWrite() {
        staleWrites.increment();
    }

    void setGauges(
            int fenceEntryCount, long retainedByteCount, int underReplicatedPartitionCount, int stoppedPartitionCount) {
        fenceEntries.set(fenceEntryCount);
        retainedBytes.set(retainedByteCount);
        underReplicatedPartitions.set(underReplicatedPartitionCount);
        stoppedPartitions.set(stoppedPartitionCount);
    }
}
