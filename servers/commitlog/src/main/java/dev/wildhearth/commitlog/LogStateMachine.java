package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LeaderMessage.FenceResults;
import dev.wildhearth.cluster.log.LeaderMessage.StreamStatus;
import dev.wildhearth.cluster.log.LogAdminRequest;
import dev.wildhearth.cluster.log.PartitionChange;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.consensus.decision.DecidingStateMachine;
import dev.wildhearth.consensus.decision.DecisionHash;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The commit log's replicated state, and every decision. Accepted records are part of the state until stores have
 * flushed them, so a snapshot preserves the decisions and the Raft log can be truncated at any time.
 */
final class LogStateMachine implements DecidingStateMachine {
    private static final int SNAPSHOT_FORMAT_VERSION = 5;

    /** The first version in which the rollouts and the arrival times follow the rollbacks. */
    private static final int ROLLOUT_FORMAT_VERSION = 5;

    /** The first version in which the rollbacks follow the {@link LockSnapshot}. */
    private static final int ROLLBACK_FORMAT_VERSION = 4;

    /** The first version in which a {@link LockSnapshot} follows the incarnations. */
    private static final int LOCK_FORMAT_VERSION = 3;

    /** The first version whose header is followed by the partitions' histories and the incarnations. */
    private static final int HISTORY_FORMAT_VERSION = 2;

    private static final Codec<SnapshotHeader> SNAPSHOT_HEADER_CODEC = Codecs.derive(SnapshotHeader.class);
    private static final Codec<LockSnapshot> LOCK_SNAPSHOT_CODEC = Codecs.derive(LockSnapshot.class);

    /** Receives the results of commands, on every replica and again in a replay. */
    interface Listener {
        default void onEpochStarted() {}

        default void onRollbackAccepted(int term) {}

        default void onSessionAnswered(SessionId sessionId, LeaderMessage answer) {}

        default void onBatchAccepted(int byteCount) {}

        /** A batch was refused because its lease had ended. Resends of it do not repeat this call. */
        default void onStaleWriteRejected() {}

        /** A batch was refused because its worker had read a wrong version from a copy of {@code partition}. */
        default void onVersionMismatch(int partition) {}

        default void onMarkerAppended(long requestId, long position) {}
    }

    private record SnapshotHeader(
            int generation,
            long epoch,
            SessionTable.Snapshot sessions,
            PartitionTable.Snapshot partitions,
            int entryPartCount,
            int floorPartCount) {}

    private record LockSnapshot(LockWitness witness, List<SessionTable.Claim> claims) {}

    private record Refusal(String reason, boolean isStaleWrite) {}

    private final WorldSettings world;
    private final GuardPolicy guardPolicy;
    private final Listener listener;
    private final SessionTable sessions = new SessionTable();
    private final HistoryTable histories = new HistoryTable();
    private final IncarnationTable incarnations = new IncarnationTable();
    private final RollbackTable rollbacks = new RollbackTable();
    private final RolloutTable rollouts = new RolloutTable();
    private final ArrivalTable arrivals = new ArrivalTable();
    private final FenceTable fences;
    private final PartitionTable partitions;
    private LockWitness lockWitness = LockWitness.NONE;
    private long epoch;

    /** What the current command has answered or moved. */
    private DecisionHash decision = new DecisionHash(0);

    LogStateMachine(WorldSettings world, GuardPolicy guardPolicy, Listener listener) {
        this.world = world;
        this.guardPolicy = guardPolicy;
        this.listener = listener;
        fences = new FenceTable(world.getInitialCounter());
        partitions = new PartitionTable(world);
    }

    long getEpoch() {
        return epoch;
    }

    LockWitness getLockWitness() {
        return lockWitness;
    }

    int getFenceEntryCount() {
        return fences.getEntryCount();
    }

    SessionTable getSessions() {
        return sessions;
    }

    HistoryTable getHistories() {
        return histories;
    }

    IncarnationTable getIncarnations() {
        return incarnations;
    }

    RollbackTable getRollbacks() {
        return rollbacks;
    }

    RolloutTable getRollouts() {
        return rollouts;
    }

    ArrivalTable getArrivals() {
        return arrivals;
    }

    PartitionTable getPartitions() {
        return partitions;
    }

    @Override
    public boolean isServedByFollowers() {
        return true;
    }

    @Override
    public long getLastDecision() {
        return new DecisionHash(decision.getValue())
                .add(epoch)
                .add(partitions.getPosition())
                .add(partitions.getRetainedBytes())
                .add(fences.getEntryCount())
                .getValue();
    }

    @Override
    public void apply(byte[] command) {
        decision = new DecisionHash(0);
        if (new ByteReader(command).readInt() == Submission.FORMAT_TAG) {
            applySubmission(command);
            return;
        }
        switch (LogCommand.CODEC.decode(command)) {
            case LogCommand.StartEpoch(long retentionBudgetBytes) -> {
                epoch++;
                partitions.setBudgetBytes(retentionBudgetBytes);
                listener.onEpochStarted();
            }
            case LogCommand.StartIncarnation(long incarnation) ->
                incarnations.startIncarnation(partitions.getPosition() + 1, incarnation);
            case LogCommand.UpdateFences(var request) -> applyFences(request);
            case LogCommand.TransferFences(var request) ->
                answerFences(
                        request.sessionId(),
                        request.requestNumber(),
                        request.transfers(),
                        CommitRequest.Transfer::fence,
                        fences::applyTransfer);
            case LogCommand.EndSessions(var sessionIds) -> sessionIds.forEach(sessions::endSession);
            case LogCommand.ClaimSession(var request) -> applyClaim(request);
            case LogCommand.RecordLockWitness(var witness) -> recordLockWitness(witness);
            case LogCommand.RecordRollout(var report, long wallClockMillis) ->
                rollouts.recordReport(report, partitions.getPosition(), wallClockMillis);
            case LogCommand.RecordArrival(long wallClockMillis, long clockId, boolean hasStepped) ->
                arrivals.addTime(new ArrivalTime(partitions.getPosition(), wallClockMillis, clockId, hasStepped));
            case LogCommand.AcceptRollback acceptance -> acceptRollback(acceptance);
            case LogCommand.RecoverFromStores(var acceptance, var starts, var witness) -> {
                long keptPosition = partitions.getPosition();
                acceptRollback(acceptance);
                rollouts.recordRollback(witness, keptPosition, partitions.getPosition());
                starts.forEach(start -> incarnations.startIncarnation(start.position(), start.incarnation()));
                lockWitness = witness;
            }
            case LogCommand.RestoreBranch(int index, NodeId store, long branchPosition) -> {
                histories.restoreBranch(index, store, branchPosition);
                decision.add(histories.getHistory(index).branchPosition());
            }
            case LogCommand.SweepFences() -> sessions.sweepFences(fences);
            case LogCommand.AppendMarker(long requestId) -> {
                partitions.appendMarker(0, world.partitionCount());
                listener.onMarkerAppended(requestId, partitions.getPosition());
            }
            case LogCommand.AppendLoadStep(long requestId, int index, byte[] step) -> {
                partitions.appendLoadStep(index, step);
                listener.onMarkerAppended(requestId, partitions.getPosition());
            }
            case LogCommand.ChangePartition(var request) -> applyPartitionChange(request);
            case LogCommand.RecordProgress(var stores) -> {
                stores.forEach(partitions::recordProgress);
                partitions.truncateRecords();
            }
            case LogCommand.InitializeMap(var map) -> partitions.initializeMap(map);
            case LogCommand.StartMove(int index, var move) -> applyMove(index, partition -> partition.startMove(move));
            case LogCommand.FinishMove(int index, var move) ->
                applyMove(index, partition -> partition.finishMove(move));
            case LogCommand.CancelMove(int index, var move) ->
                applyMove(index, partition -> partition.cancelMove(move));
        }
    }

    @Override
    public void prepareSnapshot(double progress) {
        fences.prepareSnapshot(progress);
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        List<Supplier<byte[]>> entryParts = fences.captureEntries();
        List<Supplier<byte[]>> floorParts = fences.captureFloors();
        var header = new SnapshotHeader(
                world.generation(),
                epoch,
                sessions.takeSnapshot(),
                partitions.takeSnapshot(),
                entryParts.size(),
                floorParts.size());
        byte[] encodedHistories = histories.takeSnapshot();
        byte[] encodedIncarnations = incarnations.takeSnapshot();
        var lockSnapshot = new LockSnapshot(lockWitness, sessions.listClaims());
        byte[] encodedRollbacks = rollbacks.takeSnapshot();
        byte[] encodedRollouts = rollouts.takeSnapshot();
        Supplier<byte[]> arrivalEncoder = arrivals.captureSnapshot();
        List<Supplier<byte[]>> parts = new ArrayList<>();
        parts.add(() -> {
            var writer = new ByteWriter();
            writer.writeInt(SNAPSHOT_FORMAT_VERSION);
            SNAPSHOT_HEADER_CODEC.write(writer, header);
            writer.writeBytes(encodedHistories);
            writer.writeBytes(encodedIncarnations);
            LOCK_SNAPSHOT_CODEC.write(writer, lockSnapshot);
            writer.writeBytes(encodedRollbacks);
            writer.writeBytes(encodedRollouts);
            writer.writeBytes(arrivalEncoder.get());
            return writer.toByteArray();
        });
        parts.addAll(entryParts);
        parts.addAll(floorParts);
        parts.addAll(partitions.captureRecords());
        return parts;
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        var reader = new ByteReader(parts.getFirst());
        int formatVersion = reader.readInt();
        SnapshotHeader header = readSnapshotHeader(reader, formatVersion);
        histories.restoreSnapshot(formatVersion < HISTORY_FORMAT_VERSION ? new byte[0] : reader.readBytes());
        incarnations.restoreSnapshot(reader.hasRemaining() ? reader.readBytes() : new byte[0]);
        LockSnapshot lockSnapshot = formatVersion < LOCK_FORMAT_VERSION
                ? new LockSnapshot(LockWitness.NONE, List.of())
                : LOCK_SNAPSHOT_CODEC.read(reader);
        rollbacks.restoreSnapshot(formatVersion < ROLLBACK_FORMAT_VERSION ? new byte[0] : reader.readBytes());
        rollouts.restoreSnapshot(formatVersion < ROLLOUT_FORMAT_VERSION ? new byte[0] : reader.readBytes());
        arrivals.restoreSnapshot(formatVersion < ROLLOUT_FORMAT_VERSION ? new byte[0] : reader.readBytes());
        lockWitness = lockSnapshot.witness();
        sessions.replaceClaims(lockSnapshot.claims());
        int floorStartIndex = 1 + header.entryPartCount();
        int recordStartIndex = floorStartIndex + header.floorPartCount();
        epoch = header.epoch();
        sessions.restoreSnapshot(header.sessions());
        fences.restoreSnapshot(parts.subList(1, floorStartIndex), parts.subList(floorStartIndex, recordStartIndex));
        partitions.restoreSnapshot(header.partitions(), parts.subList(recordStartIndex, parts.size()));
    }

    private SnapshotHeader readSnapshotHeader(ByteReader reader, int formatVersion) {
        if (formatVersion < 1 || formatVersion > SNAPSHOT_FORMAT_VERSION) {
            throw new IllegalStateException("unsupported commit log snapshot: formatVersion=%d supportedVersion=%d"
                    .formatted(formatVersion, SNAPSHOT_FORMAT_VERSION));
        }
        SnapshotHeader header = SNAPSHOT_HEADER_CODEC.read(reader);
        int partitionCount = header.partitions().partitions().size();
        if (header.generation() != world.generation() || partitionCount != world.partitionCount()) {
            throw new IllegalStateException(
                    "snapshot belongs to another world: generation=%d partitionCount=%d world=%s"
                            .formatted(header.generation(), partitionCount, world));
        }
        return header;
    }

    private void applyClaim(CommitRequest.ClaimSession request) {
        var claim = new SessionTable.Claim(request.sessionId(), request.clientId());
        request.witness().filter(witness -> !witness.conflictsWith(lockWitness)).ifPresent(witness -> {
            recordLockWitness(witness);
            sessions.claimSession(claim);
        });
        boolean isAccepted = sessions.hasClaim(claim);
        decision.add(isAccepted ? 1 : 0);
        listener.onSessionAnswered(
                claim.sessionId(), new LeaderMessage.ClaimResult(claim.sessionId(), claim.clientId(), isAccepted));
    }

    private void recordLockWitness(LockWitness witness) {
        if (witness.includesWitness(lockWitness)) {
            lockWitness = witness;
        }
        decision.add(lockWitness.lastToken());
    }

    private void acceptRollback(LogCommand.AcceptRollback command) {
        rollbacks.addRollback(command);
        arrivals.addTime(ArrivalTime.createUnknown(partitions.getPosition()));
        incarnations.startLostRange(partitions.getPosition() + 1);
        partitions.skipToPosition(command.lastLostPosition() + 1, command.copyPositions());
        incarnations.startIncarnation(partitions.getPosition(), command.incarnation());
        fences.evictEntries(_ -> true);
        fences.raiseWritePositions(partitions.getPosition());
        sessions.streamOpenSessions().toList().forEach(sessions::endSession);
        sessions.replaceClaims(List.of());
        listener.onRollbackAccepted(command.term());
    }

    private void applyMove(int index, Consumer<Partition> step) {
        Partition partition = partitions.getPartition(index);
        step.accept(partition);
        partition.getCopies().forEach(copy -> decision.add(copy.store().index()));
        decision.add(partition.getAssignment().servingStores().size());
    }

    private void applyPartitionChange(LogAdminRequest.ChangePartition request) {
        int index = request.partition();
        switch (request.change()) {
            case PartitionChange.AppendMarker(boolean evictsFences) -> appendPartitionMarker(index, evictsFences);
            case PartitionChange.RecordAssessment change -> histories.recordAssessment(index, change);
            case PartitionChange.ChooseBranch(NodeId store) -> {
                appendPartitionMarker(index, true);
                histories.chooseBranch(index, store, partitions.getPosition());
            }
        }
        decision.add(histories.getHistory(index).decisionPosition());
        listener.onMarkerAppended(request.requestId(), partitions.getPosition());
    }

    private void appendPartitionMarker(int index, boolean evictsFences) {
        if (evictsFences) {
            fences.evictEntries(resourceId -> world.getPartition(resourceId) == index);
        }
        partitions.appendMarker(index, index + 1);
    }

    private void applyFences(CommitRequest.UpdateFences request) {
        fences.prefetchEntries(request.fences());
        answerFences(
                request.sessionId(), request.requestNumber(), request.fences(), fence -> fence, fences::applyFence);
        request.retiredFences().forEach(fences::retireFence);
    }

    private <T> void answerFences(
            SessionId sessionId,
            long requestNumber,
            List<T> requestedFences,
            Function<T, CommitRequest.Fence> fenceGetter,
            ToLongBiFunction<SessionId, T> applier) {
        sessions.registerSession(sessionId);
        boolean hasSessionEnded = sessions.hasEnded(sessionId);
        long[] results = new long[requestedFences.size()];
        for (int index = 0; index < results.length; index++) {
            results[index] =
                    hasSessionEnded ? FenceResults.REFUSED : applier.applyAsLong(sessionId, requestedFences.get(index));
            decision.add(results[index]);
            if (results[index] != FenceResults.REFUSED) {
                // The choice of a branch changes a resource as a write does.
                ResourceId resourceId =
                        fenceGetter.apply(requestedFences.get(index)).resourceId();
                results[index] = Math.max(
                        results[index],
                        histories.getHistory(world.getPartition(resourceId)).branchPosition());
            }
        }
        listener.onSessionAnswered(sessionId, new FenceResults(requestNumber, results));
    }

    /** Only a stream's next batch gets a decision. A duplicate or a batch after a gap changes nothing. */
    private void applySubmission(byte[] command) {
        var reader = new ByteReader(command);
        Submission.Header header = Submission.readHeader(reader);
        SessionId sessionId = header.sessionId();
        StreamStatus stream = sessions.registerSession(sessionId);
        if (header.streamNumber() > stream.streamNumber()) {
            stream = new StreamStatus(sessionId, header.streamNumber(), 0, 0, Optional.empty());
        }
        if (header.streamNumber() == stream.streamNumber()
                && header.sequenceNumber() == stream.acceptedCount() + 1
                && stream.refusalReason().isEmpty()) {
            stream = applyBatch(stream, command, reader);
            sessions.putStream(stream);
        }
        decision.add(stream.acceptedCount()).add(stream.refusalReason().isPresent() ? 1 : 0);
        listener.onSessionAnswered(sessionId, stream);
    }

    private StreamStatus applyBatch(StreamStatus stream, byte[] command, ByteReader bodyReader) {
        Submission batch;
        try {
            batch = Submission.readBody(bodyReader, world.partitionCount());
        } catch (DecodingException e) {
            return stream.withRefusal("invalid batch: " + e.getMessage());
        }
        long[] rows = fences.findRows(batch.guards());
        Refusal refusal = findRefusal(stream.sessionId(), batch, rows);
        if (refusal != null) {
            if (refusal.isStaleWrite()) {
                listener.onStaleWriteRejected();
            }
            return stream.withRefusal(refusal.reason());
        }
        partitions.appendBatch(batch, command);
        for (int index = 0; index < rows.length; index++) {
            fences.applyGuard(rows[index], batch.guards(), index, partitions.getPosition());
        }
        listener.onBatchAccepted(command.length);
        return stream.withAcceptedBatch(partitions.getPosition());
    }

    private @Nullable Refusal findRefusal(SessionId sessionId, Submission batch, long[] rows) {
        boolean hasSessionEnded = sessions.hasEnded(sessionId);
        for (int index = 0; index < rows.length; index++) {

            GuardPolicy.Decision decision = hasSessionEnded
                    ? GuardPolicy.Decision.SESSION_ENDED
                    : fences.checkGuard(rows[index], batch.guards(), index);
            if (!guardPolicy.isAccepted(decision)) {
                if (decision == GuardPolicy.Decision.VERSION_MISMATCH) {
                    listener.onVersionMismatch(
                            world.getPartition(new ResourceId(batch.guards().resourceIds()[index])));
                }
                return new Refusal(
                        "guard failed: decision=%s resourceId=%s token=%s expectedVersion=%s"
                                .formatted(
                                        decision,
                                        new ResourceId(batch.guards().resourceIds()[index]),
                                        batch.guards().tokens()[index],
                                        batch.guards().expectedVersions()[index]),
                        decision != GuardPolicy.Decision.VERSION_MISMATCH);
            }
        }
        for (Submission.DeltaRange range : batch.partitions()) {
            Optional<String> stop = histories.getHistory(range.partition()).describeStop(range.partition());
            if (stop.isPresent()) {
                return new Refusal(stop.get(), false);
            }
            if (partitions.isAtHardLimit(range.partition())) {
                return new Refusal("retention limit reached: partition=" + range.partition(), false);
            }
        }
        return null;
    }
}
