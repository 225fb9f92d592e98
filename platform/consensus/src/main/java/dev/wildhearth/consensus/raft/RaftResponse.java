package dev.wildhearth.consensus.raft;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.consensus.storage.Operation;
import java.util.Optional;

/**
 * An answer, with the term and status that its sender had when it decided. It travels on the request's connection, so
 * it never reaches a later process of the requesting node. Refused votes are not answered.
 */
record RaftResponse(int term, VoterStatus status, Body body) {
    sealed interface Body {}

    /** The request's term was lower than the response's. */
    @Tag(1)
    record StaleTerm() implements Body {}

    @Tag(2)
    record PreVoteGranted() implements Body {}

    @Tag(3)
    record VoteGranted() implements Body {}

    /**
     * Confirms the leader's term.
     *
     * @param hasPendingWrites if false, every request received before the heartbeat has been answered
     * @param rejoin the operation that the sender needs committed, until it has applied it
     * @param stealPercent from the sender's {@link StealMeter}
     */
    @Tag(4)
    record HeartbeatAck(
            long round,
            long commitIndex,
            boolean hasPendingWrites,
            Optional<Operation.Rejoin> rejoin,
            ClientRank clientRank,
            Optional<Integer> stealPercent)
            implements Body {}

    /** The sender's durable log matches the leader's up to {@code matchIndex}. */
    @Tag(5)
    record AppendAccepted(long sequence, long matchIndex) implements Body {}

    /** The sender's log differs from the leader's everywhere after {@code hint}. */
    @Tag(6)
    record AppendRejected(long sequence, EntryId hint) implements Body {}

    @Tag(7)
    record SnapshotPartNeeded(long sequence, long snapshotIndex, int partIndex) implements Body {}

    /** The removal of the requesting replica has committed. This is the answer to any of its requests, in any term. */
    @Tag(8)
    record Retired() implements Body {}
}
