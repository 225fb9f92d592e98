package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.lock.planner.Regions;
import dev.wildhearth.runtime.NodeId;

/** A change to the replicated state. Tags version the log format: a changed command gets a new tag. */
sealed interface LockCommand {
    /** A command in the log. Only the lease journal uses {@code proposedAtMillis}, the leader's Unix time. */
    record Proposal(long proposedAtMillis, LockCommand command) {
        static final Codec<Proposal> CODEC = Codecs.derive(Proposal.class);
    }

    @Tag(1)
    record OpenSession(
            NodeId worker, long processId, boolean isFirstSession, boolean isDraining, int termMillis, int share)
            implements LockCommand {}

    @Tag(2)
    record CloseSession(NodeId worker, long processId) implements LockCommand {}

    @Tag(3)
    record ExpireSession(SessionId sessionId) implements LockCommand {}

    @Tag(4)
    record DrainSession(SessionId sessionId) implements LockCommand {}

    @Tag(5)
    record ApplyRequests(SessionId sessionId, LeaseProtocol.RequestBatch batch) implements LockCommand {}

    /** Removes the rows of ended sessions from the next part of the lease table. */
    @Tag(6)
    record SweepLeases() implements LockCommand {}

    @Tag(7)
    record ChangePlacement(PlacementChange change) implements LockCommand {}

    @Tag(75)
    record ChangeRegions(Regions regions) implements LockCommand {}

    @Tag(50)
    record ActivatePlugins(long number, String version, String previousVersion) implements LockCommand {}

    @Tag(51)
    record AcknowledgeRollout(long number, SessionId sessionId) implements LockCommand {}

    /** A leader's first command, with a random {@code id}. */
    @Tag(90)
    record StartIncarnation(long id) implements LockCommand {}

    /** If the history lacks {@code witness}, ends all sessions, raises the counters past it and restores its rollout. */
    @Tag(91)
    record RestoreWitness(LockWitness witness) implements LockCommand {}

    /** Raises the time from which later leaders continue the world's clock. */
    @Tag(110)
    record RecordWorldTime(long worldMillis) implements LockCommand {}

    /** Tells later leaders how much of the session's term has elapsed. A renewal is answered only once this is 0 again. */
    @Tag(100)
    record RecordSilence(SessionId sessionId, long silenceNanos) implements LockCommand {}

    /** Tells later leaders how long the session has left the revocation of one lease unanswered. */
    @Tag(101)
    record RecordRevocationWait(SessionId sessionId, long resourceId, long token, long waitNanos)
            implements LockCommand {}
}
