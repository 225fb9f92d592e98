package dev.wildhearth.consensus;

import java.time.Duration;

/**
 * Settings of one consensus group. No safety property depends on them.
 *
 * @param electionTimeout how long a follower waits for a silent leader; a closed connection ends the wait early
 * @param batchInterval the shortest time between two log entries; an idle leader appends at once
 * @param snapshotLogBytes a snapshot is taken after this many bytes of log entries
 * @param snapshotEntryCount a snapshot is taken after this many log entries
 * @param segmentBytes the size at which a write-ahead log segment is closed
 */
public record ConsensusSettings(
        Duration electionTimeout,
        Duration batchInterval,
        long snapshotLogBytes,
        int snapshotEntryCount,
        int segmentBytes) {
    public static final ConsensusSettings DEFAULTS =
            new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(1), 128 << 20, 50_000, 32 << 20);

    public ConsensusSettings {
        if (electionTimeout.toMillis() < 60
                || batchInterval.isNegative()
                || batchInterval.compareTo(electionTimeout) >= 0) {
            throw new IllegalArgumentException(
                    "electionTimeout must be at least 60 ms, and batchInterval between 0 and electionTimeout: electionTimeout=%s batchInterval=%s"
                            .formatted(electionTimeout, batchInterval));
        }
        if (snapshotLogBytes < 1024
                || snapshotEntryCount < 10
                || snapshotEntryCount > 1_000_000
                || segmentBytes < 1024
                || segmentBytes > 1 << 30) {
            throw new IllegalArgumentException(
                    "snapshotLogBytes must be at least 1 KiB, snapshotEntryCount 10 to 1000000, and segmentBytes 1 KiB to 1 GiB: snapshotLogBytes=%d snapshotEntryCount=%d segmentBytes=%d"
                            .formatted(snapshotLogBytes, snapshotEntryCount, segmentBytes));
        }
    }
}
