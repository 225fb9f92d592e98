package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.StateMachine;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.config.HeapBudget;
import org.jspecify.annotations.Nullable;

/** Decides when to take a snapshot, and how much of the log stays in memory for followers that are slightly behind. */
final class LogCompactor {
    /** A new snapshot restarts a transfer in progress, so it is deferred for up to this many intervals. */
    private static final int MAX_DEFERRED_INTERVALS = 3;

    /** Up to 3.5 intervals of log are in memory, beside the state and its last snapshot. */
    private static final int HEAP_BYTES_PER_INTERVAL_BYTE = 12;

    /** The state machine prepares a snapshot during this fraction of an interval before it is due. */
    private static final double PREPARATION_INTERVALS = 0.25;

    private final RaftContext raft;
    private final StateMachine stateMachine;
    private final Metrics.Counter snapshots;
    private long appliedBytes;
    private long appliedEntryCount;
    /** The random fraction of an interval at which the next snapshot is due, so replicas write at different times. */
    private double dueFraction;

    LogCompactor(RaftContext raft, StateMachine stateMachine) {
        this.raft = raft;
        this.stateMachine = stateMachine;
        snapshots = raft.node().metrics().getCounter("raft_snapshots_total", "Snapshots taken");
        startInterval();
    }

    /** Is called right after the state machine has applied {@code entry}. */
    void handleAppliedEntry(LogRecord.Entry entry, @Nullable Leader leader) {
        appliedBytes += entry.operation().getSizeBytes();
        appliedEntryCount++;

        double intervals = Math.max(
                (double) appliedBytes / (double) getIntervalBytes(),
                (double) appliedEntryCount / raft.settings().snapshotEntryCount());
        if (intervals > dueFraction - PREPARATION_INTERVALS) {
            stateMachine.prepareSnapshot(Math.min(1, 1 - (dueFraction - intervals) / PREPARATION_INTERVALS));
        }
        boolean isDue = intervals >= dueFraction
                && (leader == null || !leader.getFollowers().hasFollowerCatchingUp());
        if (isDue || intervals >= MAX_DEFERRED_INTERVALS || raft.core().isSnapshotRequired(entry.index())) {
            long matchIndex =
                    leader == null ? entry.index() : leader.getFollowers().findLowestMatchIndex();
            raft.core()
                    .compactLog(entry, stateMachine.takeSnapshot(), findFirstRetainedIndex(entry.index(), matchIndex));
            snapshots.increment();
            startInterval();
        }
    }

    void startInterval() {
        appliedBytes = 0;
        appliedEntryCount = 0;
        dueFraction = raft.node().random().nextDouble(0.75, 1);
    }

    /** If the heap allows, an interval is at least the state, so snapshots write no more bytes than a busy log does. */
    private long getIntervalBytes() {
        return Math.max(getConfiguredBytes(), limitToHeap(raft.store().getSnapshotBytes()));
    }

    private long getConfiguredBytes() {
        return limitToHeap(raft.settings().snapshotLogBytes());
    }

    private static long limitToHeap(long intervalBytes) {
        return HeapBudget.limitBytes(intervalBytes, HEAP_BYTES_PER_INTERVAL_BYTE);
    }

    /** Retains half of the configured interval, or of the actual one for the entries from {@code matchIndex}. */
    private long findFirstRetainedIndex(long snapshotIndex, long matchIndex) {
        long index = snapshotIndex;
        long retainedBytes = 0;
        long lowestIndex = snapshotIndex - raft.settings().snapshotEntryCount() / 2;
        while (index > lowestIndex
                && 2 * retainedBytes < (index >= matchIndex ? getIntervalBytes() : getConfiguredBytes())
                && raft.core().containsEntry(index)) {
            retainedBytes += raft.core().getEntry(index--).operation().getSizeBytes();
        }
        return index + 1;
    }
}
