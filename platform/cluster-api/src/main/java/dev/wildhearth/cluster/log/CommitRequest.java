package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.OpenSessions;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;

/** A worker's request to the leader. */
public sealed interface CommitRequest extends Idempotent {
    /** Carries an encoded {@link Submission}, which becomes a log command without being copied or decoded. */
    @Tag(0)
    record SubmitBatch(byte[] submission) implements CommitRequest {
        /** Twice the size at which a worker closes a batch, so only a batch with a large edit exceeds it. */
        private static final int MAX_BYTES_WITHOUT_PERMIT = 2 << 20;

        public SubmitBatch {
            if (submission.length > Submission.MAX_BYTES) {
                throw new IllegalArgumentException("submission is too large: byteCount=%d maxBytes=%d"
                        .formatted(submission.length, Submission.MAX_BYTES));
            }
        }

        /** Returns whether the sender must first obtain a permit with {@link RequestPermit}. */
        public boolean needsPermit() {
            return submission.length > MAX_BYTES_WITHOUT_PERMIT;
        }
    }

    /** Commits {@code fences}, and then evicts the entries of {@code retiredFences}. */
    @Tag(1)
    record UpdateFences(SessionId sessionId, long requestNumber, List<Fence> fences, List<Fence> retiredFences)
            implements CommitRequest {
        public static final int MAX_FENCE_COUNT = 4096;

        public UpdateFences {
            checkFenceCount(fences.size() + retiredFences.size());
        }

        private static void checkFenceCount(int fenceCount) {
            if (fenceCount > MAX_FENCE_COUNT) {
                throw new IllegalArgumentException(
                        "too many fences: fenceCount=%d maxFenceCount=%d".formatted(fenceCount, MAX_FENCE_COUNT));
            }
        }
    }

    /** Commits each fence whose resource still has an entry with the previous token, and refuses the others. */
    @Tag(2)
    record TransferFences(SessionId sessionId, long requestNumber, List<Transfer> transfers) implements CommitRequest {
        public TransferFences {
            UpdateFences.checkFenceCount(transfers.size());
        }
    }

    /**
     * Reserves a session for the client with the random {@code clientId}. A lock service whose disks were rolled back can
     * issue a session id twice, and the second user would take the first one's answers for its own.
     *
     * @param witness a state of the lock service that has the session; empty to check only that the reservation exists
     */
    @Tag(10)
    record ClaimSession(SessionId sessionId, long clientId, Optional<LockWitness> witness) implements CommitRequest {}

    /** Stores {@code witness} in the log, unless that has a later or a conflicting one. */
    @Tag(11)
    record RecordLockWitness(LockWitness witness) implements CommitRequest {}

    /** Precedes the other requests of each epoch. */
    @Tag(12)
    record ExpectHistory(QualifiedPosition witness) implements CommitRequest {}

    /** Ends the sessions that had ended in {@code sessions}, even if the leader does not reach the lock service. */
    @Tag(20)
    record EndOtherSessions(OpenSessions sessions) implements CommitRequest {}

    /**
     * Precedes a worker's first batch with the rules of rollout {@code number}, so that the log records a {@link RolloutStart}.
     *
     * @param lastSessionId the last id that the lock service had issued in the state that has this rollout
     */
    @Tag(21)
    record ReportRollout(long number, String version, long lastSessionId) implements CommitRequest {}

    /** Asks the leader for memory for one batch of {@code byteCount} bytes. It replaces the connection's earlier request. */
    @Tag(30)
    record RequestPermit(int byteCount) implements CommitRequest {}

    /** Returns a permit that the worker no longer needs. */
    @Tag(31)
    record ReleasePermit() implements CommitRequest {}

    /** Tells every replica, periodically, whether the worker reaches everything but the log that an edit needs. */
    @Tag(40)
    record ReportUsability(boolean isUsable) implements CommitRequest {}

    /** A fence whose holder uses the image that the lease with {@code previousToken} ended with. */
    record Transfer(Fence fence, FencingToken previousToken) {}

    /** One lease's claim on a resource. */
    record Fence(ResourceId resourceId, FencingToken token) {}
}
