package dev.wildhearth.consensus.raft;

import java.time.Duration;

/**
 * Applies a follower's committed entries in slices. After a restart, the backlog is all entries since the snapshot and takes
 * seconds, in which the leader needs this replica's answers.
 */
final class FollowerApplier {
    private final RaftContext raft;

    /** The log matches the leader's up to this index, and {@link CommitGuard} keeps those entries from being replaced. */
    private long knownCommitIndex;

    private boolean isSliceScheduled;

    FollowerApplier(RaftContext raft) {
        this.raft = raft;
    }

    /** Includes the entries that wait for their slice. */
    long getKnownCommitIndex() {
        return Math.max(knownCommitIndex, raft.core().getCommitIndex());
    }

    /** Applies at least as many bytes as {@code append} has added, so that a slow follower's backlog cannot fill its heap. */
    void handleAcceptedAppend(RaftRequest.Append append, long matchIndex) {
        long commitIndex = Math.min(append.commitIndex(), matchIndex);
        knownCommitIndex = Math.max(knownCommitIndex, commitIndex);
        raft.store().recordCommit(commitIndex);
        applySlice(append.entries().stream()
                .mapToLong(entry -> entry.operation().getSizeBytes())
                .sum());
        if (!isSliceScheduled) {
            applyNextSlice();
        }
    }

    /** A new leader applies the rest itself. */
    void cancelBacklog() {
        knownCommitIndex = 0;
    }

    private void applySlice(long fullBytes) {
        long lastIndex = raft.core().findNextSlice(knownCommitIndex, fullBytes).lastIndex();
        if (lastIndex > raft.core().getCommitIndex()) {
            raft.core().commitEntries(lastIndex);
        }
    }

    private void applyNextSlice() {
        applySlice(RaftCore.APPLY_SLICE_BYTES);
        isSliceScheduled = raft.core().getCommitIndex() < knownCommitIndex;
        if (isSliceScheduled) {
            raft.node().loop().schedule(Duration.ZERO, this::applyNextSlice);
        }
    }
}
