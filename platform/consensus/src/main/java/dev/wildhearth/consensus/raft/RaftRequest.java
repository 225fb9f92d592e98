package dev.wildhearth.consensus.raft;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.Snapshot;
import java.util.List;
import java.util.Optional;

/** A message from a candidate or leader whose current term is {@code term}. */
record RaftRequest(int term, Body body) {
    sealed interface Body {}

    /** Asks whether the receiver would vote for the sender in the next term. It binds neither side. */
    @Tag(1)
    record PreVote(EntryId lastEntry) implements Body {}

    @Tag(2)
    record Vote(EntryId lastEntry) implements Body {}

    /** Tells an up-to-date follower to start an election without a pre-vote. */
    @Tag(3)
    record TimeoutNow() implements Body {}

    /**
     * Is answered without waiting for the disk. Rounds increase within a term.
     *
     * @param termFirstIndex the index after the log with which the leader was elected
     * @param commitStallMillis how long the leader has had uncommitted entries without committing one, or
     *     by how long the receiver is behind the commit index, whichever is longer
     */
    @Tag(4)
    record Heartbeat(long round, long termFirstIndex, long commitStallMillis) implements Body {}

    /** With {@code sequence == 0} the request only announces {@code commitIndex}, and is not answered. */
    @Tag(5)
    record Append(long sequence, EntryId previousEntry, long commitIndex, List<LogRecord.Entry> entries)
            implements Body {}

    /** Offers a snapshot, or carries the part that the follower asked for. */
    @Tag(6)
    record InstallSnapshot(long sequence, Snapshot.Metadata metadata, Optional<SnapshotPart> part) implements Body {}

    /** Is sent by a replica without a leader, and answered only if that replica has retired. Its term is ignored. */
    @Tag(7)
    record RetirementQuery() implements Body {}

    record SnapshotPart(int index, byte[] bytes) {}
}
