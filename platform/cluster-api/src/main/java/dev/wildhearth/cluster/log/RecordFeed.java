package dev.wildhearth.cluster.log;

/**
 * A chunk store's subscription to accepted records. Each partition's events arrive once, in position order and without
 * gaps, whichever log replica serves them. No callback runs inside a call.
 */
public interface RecordFeed {
    /** Receives the events of followed partitions. */
    interface Listener {
        /** The partition's share of the batch at {@code position}: concatenated encodings of {@code ResourceDelta}. */
        void onRecord(int partition, long position, long wallClockMillis, byte[] deltas);

        /** An administrator or a comparison requested a snapshot at {@code position}, which holds no batch. */
        void onMarker(int partition, long position);

        /** A step of a bulk load takes effect at {@code position}, which holds no batch. */
        void onLoadStep(int partition, long position, LoadStep step);

        /** All of the partition's events up to {@code position} have been delivered. */
        void onWatermark(int partition, long position);

        /** The log no longer has the next records, and the partition is no longer followed. Copy it from a peer. */
        void onTruncated(int partition);

        /** The copy has records that an accepted rollback has discarded, and the partition is no longer followed. */
        default void onHistoryDiscarded(int partition) {}

        /** The copy may have records that a rollback has discarded. Precedes the partition's other events, and may be repeated. */
        default void onHistoryUnconfirmed(int partition) {}

        /** Precedes every event at or after {@code branchPosition}, and may be repeated. */
        default void onBranchChosen(int partition, long branchPosition) {}
    }

    /** Starts or restarts delivery after {@code position}. A new world starts at its initial counter. */
    void followPartition(int partition, long position);

    void unfollowPartition(int partition);

    /** Returns the highest committed position that a replica has reported, or -1 before the first report. */
    long getLogPosition();

    /** Stops or resumes requesting records, so that a store that is behind buffers a bounded amount. */
    void setPaused(boolean isPaused);

    /**
     * Reports that this store's copy is complete and durable up to {@code position}. This permits truncation, and turns
     * a joining copy that has nearly caught up into a serving one.
     */
    void reportFlushed(int partition, long position);

    /** Like {@link #reportFlushed}, for a copy that needs the later records but must not count as a confirmation. */
    void reportUnverified(int partition, long position);

    /** Reports that this store's copy reflects the choice at {@code branchPosition}, which a rolled-back log may lack. */
    default void reportBranch(int partition, long branchPosition) {}

    /** Ends the reports, and makes durable what the store knows of the log's history. */
    default void stopReports(Runnable onStopped) {
        onStopped.run();
    }

    ComparisonLog getComparisonLog();

    /** Withdraws this store's earlier reports for a copy that it has lost. */
    void reportLost(int partition);
}
