package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Idempotent;
import java.util.List;
import java.util.Optional;

/** A replica's message to a client of the leader. All but {@link Heartbeat}, {@link LeadershipLost} and {@link PermitGranted} report committed state. */
public sealed interface LeaderMessage extends Idempotent {
    /** Sent by every replica, so that a client notices a broken connection before it needs it. */
    @Tag(0)
    record Heartbeat() implements LeaderMessage {}

    /** An epoch starts with each term, and after the leader has dropped requests in an overload. */
    @Tag(1)
    record EpochStarted(long epoch) implements LeaderMessage, LeaderConnection.Announcement {}

    /** The sender has stopped leading. Its heartbeats continue, so a client that cannot reach its successor has no other sign. */
    @Tag(60)
    record LeadershipLost() implements LeaderMessage, LeaderConnection.Resignation {}

    /**
     * The cumulative answer to a session's latest stream.
     *
     * @param acceptedCount batches with sequence numbers from 1 to this value were accepted
     * @param position the position of the last accepted batch
     * @param refusalReason present if the next batch was refused, which closed the stream
     */
    @Tag(2)
    record StreamStatus(
            SessionId sessionId, long streamNumber, long acceptedCount, long position, Optional<String> refusalReason)
            implements LeaderMessage {
        public StreamStatus withAcceptedBatch(long batchPosition) {
            return new StreamStatus(sessionId, streamNumber, acceptedCount + 1, batchPosition, Optional.empty());
        }

        public StreamStatus withRefusal(String reason) {
            return new StreamStatus(sessionId, streamNumber, acceptedCount, position, Optional.of(reason));
        }
    }

    /** For each requested fence in order, its minimum read position or {@link #REFUSED}. */
    @Tag(3)
    record FenceResults(long requestNumber, long[] minReadPositions) implements LeaderMessage {
        public static final long REFUSED = -1;
    }

    /** Replaces the set of partitions whose new edits must wait, and of those that are stopped. */
    @Tag(4)
    record BlockedPartitions(List<Integer> partitions, List<PartitionHistory.Entry> stoppedPartitions)
            implements LeaderMessage {}

    /** Replaces the partition map and the histories. */
    @Tag(5)
    record MapChanged(PartitionMap partitionMap, List<PartitionHistory.Entry> histories) implements LeaderMessage {}

    /** Precedes the first map of each epoch. */
    @Tag(70)
    record LogHistoryChanged(LogHistory history) implements LeaderMessage {}

    /** Lets a store detect that the replica that feeds it is behind the leader, and any client that the log was rolled back. */
    @Tag(6)
    record LeaderPosition(QualifiedPosition witness) implements LeaderMessage {}

    /** Answers {@link LogAdminRequest.AppendMarker} and {@link LogAdminRequest.ChangePartition}. */
    @Tag(7)
    record MarkerAppended(long requestId, long position) implements LeaderMessage {}

    /** Answers {@link LogAdminRequest.FetchStatus}. */
    @Tag(8)
    record StatusFetched(long requestId, LogStatus status) implements LeaderMessage {}

    /** A batch was refused because its worker had read another version of a resource than the log knows. */
    @Tag(20)
    record VersionMismatch(int partition) implements LeaderMessage {}

    /** Answers {@link LogAdminRequest.FetchHead}. */
    @Tag(30)
    record HeadFetched(long requestId, LogHead head) implements LeaderMessage {}

    /** Answers {@link LogAdminRequest.FetchArrivalTimes}. */
    @Tag(31)
    record ArrivalTimesFetched(long requestId, List<ArrivalTime> times) implements LeaderMessage {}

    /** Answers {@link LogAdminRequest.FetchLockWitness}. */
    @Tag(35)
    record LockWitnessFetched(long requestId, LockWitness witness) implements LeaderMessage {}

    /** Answers {@link CommitRequest.ClaimSession}. */
    @Tag(40)
    record ClaimResult(SessionId sessionId, long clientId, boolean isAccepted) implements LeaderMessage {}

    /** Answers a {@link CommitRequest.RecordLockWitness} that conflicts with {@code storedWitness}. */
    @Tag(41)
    record LockWitnessConflict(LockWitness storedWitness) implements LeaderMessage {}

    /** Answers {@link CommitRequest.RequestPermit}. */
    @Tag(85)
    record PermitGranted() implements LeaderMessage {}

    /** Carries {@code status} to a worker, with the {@linkplain QualifiedPosition incarnation} that assigned its position. */
    @Tag(42)
    record StreamAnswer(StreamStatus status, long incarnation) implements LeaderMessage {}
}
