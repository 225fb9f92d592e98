package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.runtime.NodeId;
import java.util.concurrent.Callable;

/**
 * Replicates a leader's log to one follower, with one request in flight. Nothing is resent on a timer: connections are
 * ordered, so a request is known to be lost once an idle follower answers a heartbeat that was sent after it.
 */
final class FollowerProgress implements RaftCore.RequestSender {
    private static final long NO_REQUEST = 0;
    private static final long ENCODING_REQUEST = -1;
    /** A follower answers no heartbeat while it restores a snapshot, which takes seconds for a large state. */
    private static final int RESTORE_TIMEOUT_TICKS = 100 * RaftContext.TICKS_PER_TIMEOUT;

    private final RaftContext raft;
    private final RaftCore core;
    private final NodeId follower;
    private final int term;

    private VoterStatus status = VoterStatus.RECOVERING;
    /** The follower has durably stored the leader's log up to here. Falls to 0 when it rejects a request. */
    private long matchIndex;

    private long nextIndex;
    /** The sequence number of the request in flight. */
    private long awaitedSequence = NO_REQUEST;

    private long sentCommitIndex;
    private long sentRound;
    /** The last heartbeat round that was sent before the latest request. */
    private long roundBeforeRequest;

    private long acknowledgedRound;
    private int silentTickCount;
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

    long getAcknowledgedRound() {
        return acknowledgedRound;
    }

    /** Returns whether the follower answers heartbeats, has rejoined and follows the log. */
    boolean isHealthy() {
        return silentTickCount <= Leader.QUORUM_TIMEOUT_TICKS
                && status == VoterStatus.ACTIVE
                && matchIndex > 0
                && !isCatchingUp;
    }

    boolean isCatchingUp() {
        return isCatchingUp && silentTickCount <= RESTORE_TIMEOUT_TICKS;
    }

    void handleTick() {
        silentTickCount++;
    }

    void sendHeartbeat(long round) {
        sentRound = round;
        sendRequest(new RaftRequest.Heartbeat(round));
    }

    void sendNewEntries() {
        if (awaitedSequence == NO_REQUEST && matchIndex < core.getLastIndex()) {
            sendEntries();
        }
    }

    void sendCommitIndex() {
        if (awaitedSequence == NO_REQUEST && sentCommitIndex < core.getCommitIndex()) {
            sendEntries();
        }
    }

    void handleResponse(RaftResponse response) {
        status = response.status();
        silentTickCount = 0;
        switch (response.body()) {
            case RaftResponse.HeartbeatAck ack -> handleHeartbeatAck(ack);
            case RaftResponse.AppendAccepted accepted
            when accepted.sequence() == awaitedSequence -> {
                awaitedSequence = NO_REQUEST;
                matchIndex = accepted.matchIndex();
                nextIndex = matchIndex + 1;
                isCatchingUp &= matchIndex < sentCommitIndex;
            }
            case RaftResponse.AppendRejected rejected
            when rejected.sequence() == awaitedSequence -> {
                matchIndex = 0;
                nextIndex = Math.min(
                        nextIndex - 1, core.findPossibleMatch(rejected.hint()).index() + 1);
                sendEntries();
            }
            case RaftResponse.SnapshotPartNeeded needed
            when needed.sequence() == awaitedSequence -> core.sendSnapshotPart(follower, needed, this);
            default -> {}
        }
    }

    @Override
    public void sendAppend(RaftRequest.Append request) {
        sentCommitIndex = request.commitIndex();
        sendTrackedRequest(request.sequence(), request);
    }

    @Override
    public void sendSnapshot(Callable<RaftRequest.InstallSnapshot> encoder) {
        isCatchingUp = true;
        sentCommitIndex = core.getCommitIndex();
        awaitedSequence = ENCODING_REQUEST;
        raft.snapshotEncoder().submit(encoder, request -> sendTrackedRequest(request.sequence(), request));
    }

    void sendRequest(RaftRequest.Body body) {
        raft.peers().sendRequest(follower, new RaftRequest(term, body));
    }

    private void handleHeartbeatAck(RaftResponse.HeartbeatAck ack) {
        acknowledgedRound = ack.round();
        boolean isIdle =
                awaitedSequence != ENCODING_REQUEST && ack.round() > roundBeforeRequest && !ack.hasPendingWrites();
        if (isIdle && (awaitedSequence != NO_REQUEST || ack.commitIndex() < core.getCommitIndex())) {
            nextIndex = Math.max(nextIndex, ack.commitIndex() + 1);
            sendEntries();
        }
    }

    private void sendEntries() {
        core.sendEntries(follower, matchIndex, nextIndex, this);
    }

    private void sendTrackedRequest(long sequence, RaftRequest.Body body) {
        awaitedSequence = sequence;
        roundBeforeRequest = sentRound;
        sendRequest(body);
    }
}
