package dev.wildhearth.commitlog;

import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * Settings of a commit log replica. Only the leader's take effect, and it replicates those that decide a decision.
 *
 * @param retentionBudgetBytes memory for records that stores have not flushed
 * @param storeReplacementTimeout how long a store may be silent before its copies are rebuilt on other stores
 * @param maxConcurrentMoves how many partitions may have a joining copy at once
 */
public record CommitLogSettings(long retentionBudgetBytes, Duration storeReplacementTimeout, int maxConcurrentMoves) {
    /** A quarter of the heap leaves room to receive and restore a snapshot, which contains the retained records. */
    public static final CommitLogSettings DEFAULTS =
            new CommitLogSettings(HeapBudget.limitBytes(1L << 30, 4), Duration.ofMinutes(5), 1024);

    public CommitLogSettings {
        Ranges.requireAtLeast("retention_budget_bytes", retentionBudgetBytes, 64 << 10);
        Ranges.requireAtLeast("store_replacement_timeout", storeReplacementTimeout, Duration.ofSeconds(3));
        Ranges.requireAtLeast("max_concurrent_moves", maxConcurrentMoves, 1);
    }
}
