package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import java.util.Optional;

/** A change to a replica's durable state. Replaying the records in order rebuilds that state. */
public sealed interface LogRecord {
    /** A Raft log entry. It replaces every earlier record's entry at or above {@code index}. */
    @Tag(1)
    record Entry(long index, int term, Operation operation) implements LogRecord {}

    /** The current term, and the vote cast in it. */
    @Tag(2)
    record TermVote(int term, Optional<NodeId> votedFor) implements LogRecord {}

    /**
     * Names a snapshot file that is already durable. It repeats {@code termVote} so that older segments can be dropped.
     *
     * @param replacesLog whether the snapshot came from a leader, which also voids the entries above its index
     */
    @Tag(3)
    record Checkpoint(Snapshot.Metadata metadata, TermVote termVote, boolean replacesLog) implements LogRecord {}

    /** The entries up to {@code index} are committed. It shares the fsync of other records, so it may lag behind. */
    @Tag(4)
    record Commit(long index) implements LogRecord {}
}
