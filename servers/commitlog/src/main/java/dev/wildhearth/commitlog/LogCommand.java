package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.LogAdminRequest;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import java.util.List;

/**
 * Every log command except a batch, which is an encoded {@link Submission} and has tag 0. The effect of a released
 * command never changes: a new rule or constant needs a new tag.
 */
sealed interface LogCommand {
    Codec<LogCommand> CODEC = Codecs.derive(LogCommand.class);

    /** Starts the next epoch, with the proposer's retention budget. */
    @Tag(1)
    record StartEpoch(long retentionBudgetBytes) implements LogCommand {}

    @Tag(2)
    record UpdateFences(CommitRequest.UpdateFences request) implements LogCommand {}

    @Tag(50)
    record TransferFences(CommitRequest.TransferFences request) implements LogCommand {}

    @Tag(3)
    record EndSessions(List<SessionId> sessionIds) implements LogCommand {}

    /** Evicts the entries of ended sessions from the next part of the fence table. */
    @Tag(4)
    record SweepFences() implements LogCommand {}

    @Tag(5)
    record AppendMarker(long requestId) implements LogCommand {}

    /** Appends an encoded {@link dev.wildhearth.cluster.log.LoadStep} to one partition. */
    @Tag(20)
    record AppendLoadStep(long requestId, int partition, byte[] step) implements LogCommand {}

    /** Replaces some stores' progress, and truncates accordingly. */
    @Tag(6)
    record RecordProgress(List<StoreProgress> stores) implements LogCommand {}

    /** Sets the first partition map. Like the move commands, it does nothing if its precondition no longer holds. */
    @Tag(7)
    record InitializeMap(PartitionMap partitionMap) implements LogCommand {}

    @Tag(8)
    record StartMove(int partition, PartitionMap.Move move) implements LogCommand {}

    @Tag(9)
    record FinishMove(int partition, PartitionMap.Move move) implements LogCommand {}

    @Tag(10)
    record CancelMove(int partition, PartitionMap.Move move) implements LogCommand {}

    @Tag(30)
    record ChangePartition(LogAdminRequest.ChangePartition request) implements LogCommand {}

    /** Gives the following positions a new {@linkplain dev.wildhearth.cluster.log.QualifiedPosition incarnation}. */
    @Tag(40)
    record StartIncarnation(long incarnation) implements LogCommand {}

    @Tag(60)
    record ClaimSession(CommitRequest.ClaimSession request) implements LogCommand {}

    /** Replaces the stored witness if {@code witness} includes it. */
    @Tag(61)
    record RecordLockWitness(LockWitness witness) implements LogCommand {}

    /**
     * Continues a rolled-back log from the stores' copies, and ends all sessions.
     *
     * @param term the proposer's Raft term
     * @param lastLostPosition at least every position that the lost history has assigned
     * @param copyPositions by partition, the position of its most advanced copy, or the log's if that is higher
     */
    @Tag(62)
    record AcceptRollback(int term, long incarnation, long lastLostPosition, long[] copyPositions)
            implements LogCommand {}

    /**
     * Applies {@code acceptance}, and restores what the stores have kept of the log's own state.
     *
     * @param incarnationStarts those of the positions between the log's and the last lost one
     * @param lockWitness replaces the stored witness
     */
    @Tag(63)
    record RecoverFromStores(
            AcceptRollback acceptance, List<QualifiedPosition> incarnationStarts, LockWitness lockWitness)
            implements LogCommand {}

    /** Repeats a choice that a rollback has lost and {@code store} has adopted, unless the log has a later one. */
    @Tag(70)
    record RestoreBranch(int partition, NodeId store, long branchPosition) implements LogCommand {}

    /** Records the log's position as the start of the reported rollout. {@code wallClockMillis} is the proposer's time. */
    @Tag(80)
    record RecordRollout(CommitRequest.ReportRollout report, long wallClockMillis) implements LogCommand {}

    /** Records the proposer's time for the batches that follow. */
    @Tag(81)
    record RecordArrival(long wallClockMillis, long clockId, boolean hasStepped) implements LogCommand {}

    /** All that a store confirms; empty for a silent store. */
    record StoreProgress(NodeId store, List<ProgressReport.Entry> entries) {}
}
