package dev.wildhearth.consensus;

import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * Settings of one consensus group. No safety property depends on them.
 *
 * @param electionTimeout how long a follower waits for a silent leader; a closed connection ends the wait early
 * @param batchInterval the shortest time between two batches of commands; twice that while the previous one is
 *     uncommitted. An idle leader appends at once.
 * @param snapshotLogBytes a snapshot is taken after about this many bytes of log entries, or a twelfth of the heap
 * @param snapshotEntryCount a snapshot is taken after about this many log entries
 * @param segmentBytes the size at which a write-ahead log segment is closed
 */
public record ConsensusSettings(
        Duration electionTimeout,
        Duration batchInterval,
        long snapshotLogBytes,
        int snapshotEntryCount,
        int segmentBytes) {
    public static final ConsensusSettings DEFAULTS =
            new ConsensusSettings(Duration.ofMillis(240), Duration.ofNanos(1_500_000), 64 << 20, 50_000, 16 << 20);

    public ConsensusSettings {
        Ranges.requireRange("election_timeout", electionTimeout, Duration.ofMillis(60), Duration.ofMinutes(1));
        Ranges.requireRange("batch_interval", batchInterval, Duration.ZERO, electionTimeout.dividedBy(10));
        Ranges.requireRange("snapshot_log_bytes", snapshotLogBytes, 1024, 16L << 30);
        Ranges.requireRange("snapshot_entry_count", snapshotEntryCount, 10, 1_000_000);
        Ranges.requireRange("segment_bytes", segmentBytes, 1024, 1 << 30);
    }
}
