package dev.wildhearth.cluster.log;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.OpenSessions;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.CommitRequest.Fence;
import dev.wildhearth.cluster.log.CommitRequest.SubmitBatch;
import dev.wildhearth.cluster.log.CommitRequest.Transfer;
import dev.wildhearth.cluster.log.CommitRequest.TransferFences;
import dev.wildhearth.cluster.log.CommitRequest.UpdateFences;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps each request until it is answered, and resends in each new epoch. The caller bounds its unanswered batches. */
public final class CommitStreamClient implements CommitStream {
    /**
     * A retirement waits one to two periods. Evicting a recent token would raise its bucket's floor above tokens whose
     * fences are still in flight.
     */
    private static final Duration RETIREMENT_PERIOD = Duration.ofSeconds(1);

    /** No edit waits for a transfer, so it leaves with the next batch. Alone, it would start a Raft round just before that batch. */
    private static final Duration MAX_TRANSFER_DELAY = Duration.ofMillis(5);

    /** A request that {@link LeaderMessage.FenceResults} answers, with one result for each of {@code fences}. */
    private record FenceRequest(CommitRequest message, SessionId sessionId, List<Fence> fences) {}

    private final EventLoop loop;
    private final Listener listener;
    private final long clientId;
    private final LeaderConnection<CommitRequest, LeaderMessage> leader;
    private final Pacer fencePacer;
    private final EventLoop.Timer retirementTimer;
    private final BitSet blockedPartitions = new BitSet();
    private final Map<Integer, PartitionHistory> stoppedPartitions = new HashMap<>();
    private final List<Fence> unsentFences = new ArrayList<>();
    private final List<Transfer> unsentTransfers = new ArrayList<>();
    private final List<Fence> unsentRetirements = new ArrayList<>();

    /** Keyed by request number, which increases across sessions. */
    private final Map<Long, FenceRequest> unansweredFences = new LinkedHashMap<>();

    /** The stream's batches from sequence number {@code acceptedCount + 1}. */
    private final BatchWindow unansweredBatches;

    private Optional<NodeId> epochLeader = Optional.empty();

    private QualifiedPosition logWitness = QualifiedPosition.NONE;
    private LockWitness lockWitness = LockWitness.NONE;
    private Optional<CommitRequest> sessionEndRequest = Optional.empty();
    private Optional<CommitRequest> rolloutReport = Optional.empty();

    /** Present until the log has accepted the session's claim. Until then, the session sends and receives nothing else. */
    private Optional<LockWitness> claimWitness = Optional.empty();

    private EventLoop.@Nullable Timer transferTimer;
    private @Nullable SessionId sessionId;
    private long streamNumber;
    private long acceptedCount;
    private long lastRequestNumber;

    /** The length of the prefix of {@code unsentRetirements} that the next period sends. */
    private int dueRetirementCount;

    public CommitStreamClient(NodeContext context, Listener listener) {
        loop = context.loop();
        this.listener = listener;
        clientId = context.random().nextLong();
        leader = new LeaderConnection<>(
                context, Role.COMMITLOG, LogProtocols.COMMIT, this::resendRequests, this::handleMessage);
        unansweredBatches = new BatchWindow(
                this::sendIfClaimed, byteCount -> sendIfClaimed(new CommitRequest.RequestPermit(byteCount)));
        fencePacer = new Pacer(context.loop(), LeaderConnection.REQUEST_INTERVAL, this::sendFences)
                .withName("lease_request");
        retirementTimer = context.loop().scheduleRepeating(RETIREMENT_PERIOD, this::sendRetirements);
    }

    @Override
    public void recordLockWitness(LockWitness witness) {
        lockWitness = witness;
        leader.send(new CommitRequest.RecordLockWitness(witness));
    }

    @Override
    public void endOtherSessions(OpenSessions sessions) {
        sessionEndRequest = Optional.of(new CommitRequest.EndOtherSessions(sessions));
        sessionEndRequest.ifPresent(leader::send);
    }

    @Override
    public void reportRollout(CommitRequest.ReportRollout report) {
        rolloutReport = Optional.of(report);
        leader.send(report);
    }

    @Override
    public void reportUsability(boolean isUsable) {
        leader.broadcastRequest(new CommitRequest.ReportUsability(isUsable));
    }

    @Override
    public void startSession(SessionId sessionId) {
        this.sessionId = sessionId;
        unsentFences.clear();
        unsentTransfers.clear();
        unansweredFences.clear();
        startStream();
        claimWitness = Optional.of(lockWitness);
        sendClaim();
    }

    @Override
    public void fenceResource(ResourceId resourceId, FencingToken token) {
        unsentFences.add(new Fence(resourceId, token));
        fencePacer.requestUrgentRun();
    }

    @Override
    public void transferFence(ResourceId resourceId, FencingToken token, FencingToken previousToken) {
        unsentTransfers.add(new Transfer(new Fence(resourceId, token), previousToken));
        if (transferTimer == null) {
            transferTimer = loop.schedule(MAX_TRANSFER_DELAY, this::sendTransfers);
        }
    }

    @Override
    public void retireFence(ResourceId resourceId, FencingToken token) {
        unsentRetirements.add(new Fence(resourceId, token));
    }

    @Override
    public void submitBatch(Batch batch) {
        sendTransfers();
        var header = new Submission.Header(getSessionId(), streamNumber, acceptedCount + unansweredBatches.size() + 1);
        unansweredBatches.addBatch(new SubmitBatch(Submission.encode(header, batch)));
    }

    @Override
    public boolean isPartitionBlocked(int partition) {
        return blockedPartitions.get(partition);
    }

    @Override
    public boolean hasStoppedPartition() {
        return !stoppedPartitions.isEmpty();
    }

    @Override
    public Optional<String> describeStop(int partition) {
        return stoppedPartitions
                .getOrDefault(partition, PartitionHistory.INITIAL)
                .describeStop(partition);
    }

    @Override
    public boolean isConnected() {
        return leader.findLeader().isPresent();
    }

    public void close() {
        retirementTimer.cancel();
        cancelTransferTimer();
        leader.close();
    }

    private SessionId getSessionId() {
        return requireNonNull(sessionId, "startSession must precede requests");
    }

    private void startStream() {
        streamNumber++;
        acceptedCount = 0;
        unansweredBatches.clear();
    }

    private void sendFences() {
        drainInGroups(unsentFences, fences -> sendUpdate(fences, List.of()));
        sendTransfers();
    }

    private void sendTransfers() {
        cancelTransferTimer();
        drainInGroups(
                unsentTransfers,
                transfers -> sendFenceRequest(
                        new TransferFences(getSessionId(), ++lastRequestNumber, transfers),
                        transfers.stream().map(Transfer::fence).toList()));
    }

    private void cancelTransferTimer() {
        if (transferTimer != null) {
            transferTimer.cancel();
            transferTimer = null;
        }
    }

    private void sendRetirements() {
        drainInGroups(unsentRetirements.subList(0, dueRetirementCount), fences -> sendUpdate(List.of(), fences));
        dueRetirementCount = unsentRetirements.size();
    }

    private static <T> void drainInGroups(List<T> fences, Consumer<List<T>> consumer) {
        for (int startIndex = 0; startIndex < fences.size(); startIndex += UpdateFences.MAX_FENCE_COUNT) {
            int endIndex = Math.min(fences.size(), startIndex + UpdateFences.MAX_FENCE_COUNT);
            consumer.accept(List.copyOf(fences.subList(startIndex, endIndex)));
        }
        fences.clear();
    }

    private void sendUpdate(List<Fence> fences, List<Fence> retiredFences) {
        sendFenceRequest(new UpdateFences(getSessionId(), ++lastRequestNumber, fences, retiredFences), fences);
    }

    /** {@code message} has the request number {@link #lastRequestNumber}. */
    private void sendFenceRequest(CommitRequest message, List<Fence> fences) {
        unansweredFences.put(lastRequestNumber, new FenceRequest(message, getSessionId(), fences));
        sendIfClaimed(message);
    }

    private void sendClaim() {
        leader.send(new CommitRequest.ClaimSession(getSessionId(), clientId, claimWitness));
    }

    private void sendIfClaimed(CommitRequest request) {
        if (claimWitness.isEmpty()) {
            leader.send(request);
        }
    }

    private void resendRequests() {
        leader.send(new CommitRequest.ExpectHistory(logWitness));
        sessionEndRequest.ifPresent(leader::send);
        rolloutReport.ifPresent(leader::send);
        if (sessionId != null) {
            sendClaim();
        }
        // A leader that starts a second epoch was overloaded.
        if (leader.findLeader().equals(epochLeader)) {
            unansweredBatches.shrinkWindow();
        }
        epochLeader = leader.findLeader();
        sendUnansweredRequests();
    }

    private void sendUnansweredRequests() {
        // A batch may depend on a transfer.
        unansweredFences.values().forEach(request -> sendIfClaimed(request.message()));
        unansweredBatches.resendBatches();
    }

    private void handleMessage(LeaderMessage message) {
        if (message instanceof LeaderMessage.ClaimResult result) {
            handleClaimResult(result);
        } else if (message instanceof LeaderMessage.LockWitnessConflict(LockWitness storedWitness)) {
            listener.onLockWitnessConflict(storedWitness);
        } else if (message instanceof LeaderMessage.StreamAnswer(var status, long incarnation)
                && claimWitness.isEmpty()) {
            logWitness = logWitness.selectLater(new QualifiedPosition(status.position(), incarnation));
            handleStreamStatus(status);
        } else if (message instanceof LeaderMessage.FenceResults results && claimWitness.isEmpty()) {
            handleFenceResults(results);
        } else if (message instanceof LeaderMessage.PermitGranted) {
            if (claimWitness.isPresent() || !unansweredBatches.usePermit()) {
                leader.send(new CommitRequest.ReleasePermit());
            }
        } else if (message instanceof LeaderMessage.BlockedPartitions blocked) {
            blockedPartitions.clear();
            blocked.partitions().forEach(blockedPartitions::set);
            stoppedPartitions.clear();
            for (PartitionHistory.Entry entry : blocked.stoppedPartitions()) {
                blockedPartitions.set(entry.partition());
                stoppedPartitions.put(entry.partition(), entry.history());
            }
        }
    }

    private void handleClaimResult(LeaderMessage.ClaimResult result) {
        if (!result.sessionId().equals(sessionId) || result.clientId() != clientId) {
            return;
        }
        if (!result.isAccepted()) {
            listener.onSessionRefused();
        } else if (claimWitness.isPresent()) {
            claimWitness = Optional.empty();
            sendUnansweredRequests();
        }
    }

    private void handleStreamStatus(LeaderMessage.StreamStatus status) {
        // Any callback may start another session.
        while (isCurrentStream(status) && acceptedCount < status.acceptedCount()) {
            unansweredBatches.removeAcceptedBatch();
            acceptedCount++;
            listener.onBatchAccepted(status.position());
        }
        if (isCurrentStream(status) && status.refusalReason().isPresent()) {
            startStream();
            listener.onBatchRefused(status.refusalReason().get());
        }
    }

    private boolean isCurrentStream(LeaderMessage.StreamStatus status) {
        return status.sessionId().equals(sessionId) && status.streamNumber() == streamNumber;
    }

    private void handleFenceResults(LeaderMessage.FenceResults results) {
        FenceRequest request = unansweredFences.remove(results.requestNumber());
        if (request == null) {
            return;
        }
        for (int index = 0;
                index < request.fences().size() && request.sessionId().equals(sessionId);
                index++) {
            Fence fence = request.fences().get(index);
            long minReadPosition = results.minReadPositions()[index];
            if (minReadPosition == LeaderMessage.FenceResults.REFUSED) {
                listener.onFenceRefused(fence.resourceId(), fence.token());
            } else {
                listener.onFenced(fence.resourceId(), fence.token(), minReadPosition);
            }
        }
    }
}
