package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Replicates a leader's log to one follower. Appends are pipelined while the logs are known to match; a probe or a
 * snapshot part is the only request in flight. Nothing is resent on a timer: connections are ordered, so a request is
 * known to be lost once a later one is rejected, or an idle follower answers a heartbeat that was sent after it.
 */
final class FollowerProgress implements RaftCore.RequestSender {
    /** A request for the entries from {@code firstIndex} to {@code lastIndex}, of which there may be none. */
    private record SentRequest(
            long sequence, long firstIndex, long lastIndex, long sizeBytes, long commitIndex, long previousRound) {}

    /** Together with one command of the maximum size, this fits a connection's send queue. */
    private static final long WINDOW_BYTES = 8 << 20;

    /** Beyond this, a slow follower gets fewer and larger requests. */
    private static final int WINDOW_REQUEST_COUNT = 32;
    /** A follower answers no heartbeat while it restores a snapshot, which takes seconds for a large state. */
    private static final int RESTORE_TIMEOUT_TICKS = 100 * RaftContext.TICKS_PER_TIMEOUT;

    private static final int RESPONSE_TIMEOUT_TICKS = 4 * RaftContext.TICKS_PER_TIMEOUT;

    private final RaftContext raft;
    private final RaftCore core;
    private final NodeId follower;
    private final int term;
    private final Deque<SentRequest> inFlightRequests = new ArrayDeque<>();
    private final LagTracker lag = new LagTracker();
    private final LinkMonitor link = new LinkMonitor();

    /** Starts when the follower answers as a rejoined replica, so that a past outage does not count. */
    private LagTracker reportedLag = new LagTracker();

    private VoterStatus status = VoterStatus.RECOVERING;
    /** The follower has durably stored the leader's log up to here. Falls to 0 when it rejects a request. */
    private long matchIndex;

    /** The first entry that has not been sent. */
    private long nextIndex;

    private long inFlightBytes;

    /** Whether a snapshot request is being encoded or is in flight. No other request is in flight then. */
    private boolean isSendingSnapshot;

    private long sentCommitIndex;
    private RaftRequest.@Nullable Heartbeat lastHeartbeat;

    /** The highest round answered on either connection. */
    private long acknowledgedRound;

    /** The highest round answered on the connection that carries the appends. */
    private long orderedRound;

    private long previousTickRound;
    private int silentTickCount;
    private ClientRank clientRank = ClientRank.LOWEST;
    private Optional<Integer> stealPercent = Optional.empty();
    /** Whether the follower needed a snapshot, and has not reached the commit index since. */
    private boolean isCatchingUp;

    FollowerProgress(RaftContext raft, NodeId follower) {
        this.raft = raft;
        this.core = raft.core();
        this.follower = follower;
        term = core.getTerm();
        nextIndex = core.getLastIndex();
    }

    VoterStatus getStatus() {
        return status;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    Optional<Integer> findStealPercent() {
        return stealPercent;
    }

    ClientRank getClientRank() {
        return clientRank;
    }

    long getAcknowledgedRound() {
        return acknowledgedRound;
    }

    /** Unlike {@link #isHealthy}, it tolerates the pause in which a follower decodes and applies a large entry. */
    boolean isResponsive() {
        return silentTickCount <= RESPONSE_TIMEOUT_TICKS;
    }

    /** Returns whether the follower answers heartbeats, has rejoined and follows the log. */
    boolean isHealthy() {
        return silentTickCount <= RaftContext.HEALTH_TIMEOUT_TICKS
                && status == VoterStatus.ACTIVE
                && matchIndex > 0
                && !isCatchingUp;
    }

    /** Returns whether the follower is healthy and its disk keeps up. Heartbeats do not show a stalled disk. */
    boolean isKeepingUp() {
        return isHealthy() && !lag.isLagging();
    }

    boolean isCatchingUp() {
        return isCatchingUp && silentTickCount <= RESTORE_TIMEOUT_TICKS;
    }

    boolean hasFailedLink() {
        return link.hasFailed();
    }

    void handleTick() {
        silentTickCount++;
        lag.handleTick(matchIndex, core.getCommitIndex());
        link.handleTick(core.getLastIndex());
        if (isResponsive() && status == VoterStatus.ACTIVE) {
            reportedLag.handleTick(matchIndex, core.getCommitIndex());
        } else {
            reportedLag = new LagTracker();
        }
    }

    void handleOrderedClose() {
        link.recordClose();
    }

    /** A follower cannot see which entries it lacks, so its heartbeat has its lag if that exceeds the group's stall. */
    void sendHeartbeat(RaftRequest.Heartbeat heartbeat) {
        long lagMillis = raft.getTickPeriod().toMillis() * reportedLag.getLagTicks();
        lastHeartbeat = lagMillis > heartbeat.commitStallMillis()
                ? new RaftRequest.Heartbeat(heartbeat.round(), heartbeat.termFirstIndex(), lagMillis)
                : heartbeat;
        sendRequest(lastHeartbeat);
    }

    /** Is called on each tick. Repeats its heartbeat on the bypass if the previous one waits behind other requests. */
    void repeatDelayedHeartbeat() {
        if (lastHeartbeat != null && orderedRound < previousTickRound) {
            raft.peers().sendBypassRequest(follower, new RaftRequest(term, lastHeartbeat));
        }
        previousTickRound = getSentRound();
    }

    /**
     * An answer on the bypass confirms the term, but says nothing about the requests that it has overtaken. The two
     * connections may be from different processes of the follower, and one's status must not apply to the other's answers.
     */
    void handleBypassResponse(RaftResponse response) {
        if (response.body() instanceof RaftResponse.HeartbeatAck ack
                && ack.round() > acknowledgedRound
                && response.status() == status) {
            silentTickCount = 0;
            acknowledgedRound = ack.round();
            link.recordResponse(ack);
        }
    }

    void sendNewEntries() {
        while (canSend() && (matchIndex == 0 || nextIndex <= core.getLastIndex())) {
            sendEntries();
        }
    }

    void sendCommitIndex() {
        if (canSend() && sentCommitIndex < core.getCommitIndex()) {
            sendEntries();
        }
    }

    void handleResponse(RaftResponse response) {
        status = response.status();
        silentTickCount = 0;
        link.recordResponse(response.body());
        switch (response.body()) {
            case RaftResponse.HeartbeatAck ack -> handleHeartbeatAck(ack);
            case RaftResponse.AppendAccepted accepted -> handleAcceptance(accepted);
            case RaftResponse.AppendRejected rejected -> handleRejection(rejected);
            case RaftResponse.SnapshotPartNeeded needed -> {
                if (completeRequest(needed.sequence()) != null) {
                    core.sendSnapshotPart(follower, needed, this);
                }
            }
            default -> {}
        }
    }

    @Override
    public void sendAppend(RaftRequest.Append request) {
        sentCommitIndex = request.commitIndex();
        if (request.sequence() != 0) {
            long sizeBytes = 0;
            for (LogRecord.Entry entry : request.entries()) {
                sizeBytes += entry.operation().getSizeBytes();
            }
            trackRequest(request.sequence(), request.entries().size(), sizeBytes);
        }
        sendRequest(request);
    }

    @Override
    public void sendSnapshot(Callable<RaftRequest.InstallSnapshot> encoder) {
        resetPipeline(nextIndex);
        isCatchingUp = true;
        isSendingSnapshot = true;
        sentCommitIndex = core.getCommitIndex();
        raft.snapshotEncoder().submit(encoder, request -> {
            trackRequest(request.sequence(), 0, 0);
            sendRequest(request);
        });
    }

    void sendRequest(RaftRequest.Body body) {
        raft.peers().sendRequest(follower, new RaftRequest(term, body));
    }

    private long getSentRound() {
        return lastHeartbeat == null ? 0 : lastHeartbeat.round();
    }

    private boolean canSend() {
        int maxRequestCount = matchIndex == 0 ? 1 : WINDOW_REQUEST_COUNT;
        return !isSendingSnapshot && inFlightRequests.size() < maxRequestCount && inFlightBytes < WINDOW_BYTES;
    }

    private void handleAcceptance(RaftResponse.AppendAccepted accepted) {
        SentRequest request = completeRequest(accepted.sequence());
        if (request != null) {
            matchIndex = accepted.matchIndex();
            isCatchingUp &= matchIndex < request.commitIndex();
            if (matchIndex != request.lastIndex()) {
                resetPipeline(matchIndex + 1);
            }
        }
    }

    private void handleRejection(RaftResponse.AppendRejected rejected) {
        SentRequest request = completeRequest(rejected.sequence());
        if (request != null) {
            matchIndex = 0;
            resetPipeline(Math.min(
                    request.firstIndex() - 1,
                    core.findPossibleMatch(rejected.hint()).index() + 1));
            sendEntries();
        }
    }

    private void handleHeartbeatAck(RaftResponse.HeartbeatAck ack) {
        if (ack.commitIndex() > core.getLastIndex()) {
            throw new IllegalStateException(
                    CommitGuard.describeLoss("follower=%s followerCommitIndex=%d leaderLastIndex=%d"
                            .formatted(follower, ack.commitIndex(), core.getLastIndex())));
        }
        clientRank = ack.clientRank();
        stealPercent = ack.stealPercent();
        orderedRound = ack.round();
        acknowledgedRound = Math.max(acknowledgedRound, orderedRound);
        SentRequest oldest = inFlightRequests.peekFirst();
        boolean isMessageLost = oldest == null
                ? !isSendingSnapshot && ack.commitIndex() < core.getCommitIndex()
                : ack.round() > oldest.previousRound();
        if (isMessageLost && !ack.hasPendingWrites()) {
            resetPipeline(Math.max(oldest == null ? nextIndex : oldest.firstIndex(), ack.commitIndex() + 1));
            sendEntries();
        }
    }

    private void sendEntries() {
        core.sendEntries(follower, matchIndex, nextIndex, this);
    }

    private void trackRequest(long sequence, int entryCount, long sizeBytes) {
        inFlightRequests.add(new SentRequest(
                sequence, nextIndex, nextIndex + entryCount - 1, sizeBytes, sentCommitIndex, getSentRound()));
        inFlightBytes += sizeBytes;
        nextIndex += entryCount;
    }

    /** Removes and returns the request with {@code sequence}. Earlier ones are dropped, since their answers are lost. */
    private @Nullable SentRequest completeRequest(long sequence) {
        while (!inFlightRequests.isEmpty() && inFlightRequests.getFirst().sequence() <= sequence) {
            SentRequest request = inFlightRequests.removeFirst();
            inFlightBytes -= request.sizeBytes();
            isSendingSnapshot = false;
            if (request.sequence() == sequence) {
                return request;
            }
        }
        return null;
    }

    /** Continues from {@code index}. The answers to the requests in flight are ignored. */
    private void resetPipeline(long index) {
        inFlightRequests.clear();
        inFlightBytes = 0;
        isSendingSnapshot = false;
        nextIndex = index;
    }
}
