package dev.wildhearth.consensus;

/**
 * Settings of one consensus group. No safety property depends on them.
 *
 * @param electionTimeoutMillis how long a follower waits for a silent leader; a closed connection ends the wait early
 * @param batchIntervalMicros the shortest time between two batches of commands; an idle leader appends at once
 * @param snapshotLogBytes a snapshot is taken after about this many bytes of log entries
 * @param snapshotEntryCount a snapshot is taken after about this many log entries
 * @param segmentBytes the size at which a write-ahead log segment is closed
 */
public record ConsensusSettings(
        int electionTimeoutMillis,
        int batchIntervalMicros,
        long snapshotLogBytes,
        int snapshotEntryCount,
        int segmentBytes) {
    public static final ConsensusSettings DEFAULTS = new ConsensusSettings(300, 1000, 64 << 20, 50_000, 16 << 20);

    public ConsensusSettings {
        requireRange("electionTimeoutMillis", electionTimeoutMillis, 60, 60_000);
        requireRange("batchIntervalMicros", batchIntervalMicros, 0, electionTimeoutMillis * 100L);
        requireRange("snapshotLogBytes", snapshotLogBytes, 1024, 16L << 30);
        requireRange("snapshotEntryCount", snapshotEntryCount, 10, 1_000_000);
        requireRange("segmentBytes", segmentBytes, 1024, 1 << 30);
    }

    private static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    "setting is out of range: %s=%d min=%d max=%d".formatted(name, value, min, max));
        }
    }
}
