package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.config.HeapBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One term of leadership. The leader's own disk is one voter among the others: entries are sent before they are durable
 * locally, and any quorum commits them.
 */
final class Leader {
    private record AppendedRejoin(Operation.Rejoin operation, long index) {}

    private record Confirmation(long round, Runnable callback) {}

    /**
     * A leader whose followers may still be replaying their logs steps down after this many ticks in which no quorum
     * answered a heartbeat. Once a majority has rejoined, the limit is one election timeout.
     */
    private static final int REPLAY_TIMEOUT_TICKS = 10 * RaftContext.TICKS_PER_TIMEOUT;

    private static final long OVERLOAD_UNCOMMITTED_BYTES = HeapBudget.limitBytes(32 << 20, 24);
    private static final long OVERLOAD_PENDING_BYTES = HeapBudget.limitBytes(64 << 20, 8);
    /** A leader whose disk is this far behind transfers leadership. One batch of the commit log never reaches it. */
    private static final long SLOW_DISK_PENDING_BYTES = Math.max(16 << 20, OVERLOAD_PENDING_BYTES / 2);

    private static final int LARGE_ENTRY_BYTES = 1 << 20;
    /** If callers ignore overload up to this backlog, stepping down is the only way to drop their commands. */
    private static final long MAX_BACKLOG_BYTES = HeapBudget.limitBytes(256 << 20, 4);
    /** Under load, most commit indexes reach followers with the next entries instead of in their own message. */
    private static final Duration COMMIT_NOTICE_INTERVAL = Duration.ofMillis(8);

    private final RaftContext raft;
    private final RaftCore core;
    private final ReplicaHealth health;
    private final boolean sendsCommitNotices;
    private final Consumer<String> stepDown;
    private final ProposalQueue proposals;
    private final Pacer appendPacer;
    private final Pacer heartbeatPacer;
    private final Pacer commitNoticePacer;
    private final FollowerSet followers;
    private final LeadershipTransfer transfer;
    private final MembershipChanger membershipChanger;
    private final LagTracker diskLag = new LagTracker();
    private final Map<NodeId, AppendedRejoin> appendedRejoins = new TreeMap<>();
    private final Queue<Confirmation> confirmations = new ArrayDeque<>();
    /** The first entry of this term. Earlier entries commit only together with it. */
    private final long firstIndex;

    private long durableIndex;
    /** The last entry of this term that is larger than {@link #LARGE_ENTRY_BYTES}, or 0. */
    private long lastLargeIndex;

    private boolean isSliceScheduled;
    private long sentRound;
    private long confirmedRound;
    private int unconfirmedTickCount;
    private boolean isClosed;

    /** {@code stepDown} receives a reason, and must {@link #close} this leader. */
    Leader(RaftContext raft, ReplicaHealth health, boolean sendsCommitNotices, Consumer<String> stepDown) {
        this.raft = raft;
        this.core = raft.core();
        this.health = health;
        this.sendsCommitNotices = sendsCommitNotices;
        this.stepDown = stepDown;
        proposals = new ProposalQueue(raft.node());
        followers = new FollowerSet(raft);
        transfer = new LeadershipTransfer(raft, followers, this::appendProposals);
        membershipChanger = new MembershipChanger(raft, followers, transfer, this::appendOperation);
        firstIndex = core.getLastIndex() + 1;
        Duration batchInterval = raft.settings().batchInterval();
        appendPacer = createPacer(batchInterval, this::appendProposals)
                .withName(raft.node().nodeId().role() + "_batch")
                .withElasticInterval();
        heartbeatPacer = createPacer(batchInterval, this::sendHeartbeats);
        commitNoticePacer =
                createPacer(COMMIT_NOTICE_INTERVAL, this::sendCommitNotices).withName("commit_notice");
    }

    void start() {
        appendOperation(raft.rejoin().getOperation());
        sendHeartbeats();
    }

    void close() {
        isClosed = true;
    }

    void propose(byte[] command) {
        proposals.addCommand(command);
        appendPacer.requestRun();
    }

    boolean isOverloaded() {
        return proposals.getUncommittedBytes() > OVERLOAD_UNCOMMITTED_BYTES
                || raft.store().getPendingBytes() > OVERLOAD_PENDING_BYTES
                || raft.store().isFailing()
                || !core.hasLogCapacity();
    }

    boolean hasMemoryFor(long byteCount) {
        return !isOverloaded()
                && (proposals.getUncommittedBytes() + byteCount <= OVERLOAD_UNCOMMITTED_BYTES
                        || (Math.min(durableIndex, core.getCommitIndex()) >= lastLargeIndex
                                && followers.hasReplicatedIndex(lastLargeIndex)
                                && !raft.store().isWritingSnapshot()));
    }

    void confirmLeadership(Runnable onConfirmed) {
        confirmations.add(new Confirmation(sentRound + 1, onConfirmed));
        heartbeatPacer.requestRun();
    }

    FollowerSet getFollowers() {
        return followers;
    }

    LeadershipTransfer getTransfer() {
        return transfer;
    }

    void handleTick(ClientRank clientRank) {
        long backlogBytes =
                Math.max(proposals.getUncommittedBytes(), raft.store().getPendingBytes());
        int timeoutTicks = followers.hasHealthyMajority() ? RaftContext.TICKS_PER_TIMEOUT : REPLAY_TIMEOUT_TICKS;
        if (++unconfirmedTickCount > timeoutTicks) {
            // Followers that still receive from this replica then start the election without a timeout of their own.
            raft.peers().updateConnections(List.of());
            stepDown.accept("no quorum answers heartbeats");
            return;
        }
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            stepDown.accept("backlogBytes=" + backlogBytes);
            return;
        }
        followers.forEach(FollowerProgress::handleTick);
        diskLag.handleTick(durableIndex, core.getCommitIndex());
        sendHeartbeats();
        followers.forEach(FollowerProgress::repeatDelayedHeartbeat);
        transfer.handleTick(clientRank);
        appendProposals();
        boolean isDiskKeepingUp = !raft.store().isFailing() && !diskLag.isLagging();
        if (raft.store().isFailing()
                || raft.store().getPendingBytes() > SLOW_DISK_PENDING_BYTES
                || (diskLag.isLagging() && health.isDiskStalled())) {
            transfer.startAttemptIfDue("the leader's disk is failing, behind or stalled");
        }
        if (canAppend()) {
            membershipChanger.takeNextStep(firstIndex, isDiskKeepingUp);
        }
    }

    void handleResponse(NodeId peer, RaftResponse response) {
        FollowerProgress follower = followers.findFollower(peer).orElse(null);
        if (follower == null) {
            return;
        }
        follower.handleResponse(response);
        advanceCommitIndex();
        follower.sendNewEntries();
        if (response.body() instanceof RaftResponse.HeartbeatAck ack) {
            ack.rejoin().ifPresent(rejoin -> appendRejoin(peer, rejoin, ack.commitIndex()));
            advanceConfirmedRound();
        } else {
            requestCommitNotices();
        }
        transfer.chooseSuccessor();
    }

    void handleBypassResponse(NodeId peer, RaftResponse response) {
        followers.findFollower(peer).ifPresent(follower -> follower.handleBypassResponse(response));
        advanceConfirmedRound();
    }

    private boolean canAppend() {
        return !transfer.isInProgress() && core.hasLogCapacity();
    }

    private void appendProposals() {
        while (proposals.hasWaitingCommands() && canAppend()) {
            appendOperation(proposals.takeOperation(core.getLastIndex() + 1));
        }
    }

    /** Appends {@code rejoin} once, or again if a snapshot made the follower skip that entry. */
    private void appendRejoin(NodeId peer, Operation.Rejoin rejoin, long peerCommitIndex) {
        AppendedRejoin previous = appendedRejoins.get(peer);
        boolean isPending =
                previous != null && previous.operation().equals(rejoin) && peerCommitIndex < previous.index();
        if (!isPending && canAppend()) {
            appendedRejoins.put(peer, new AppendedRejoin(rejoin, core.getLastIndex() + 1));
            appendOperation(rejoin);
        }
    }

    private void appendOperation(Operation operation) {
        core.appendOperation(operation);
        appendPacer.awaitAnswer();
        long index = core.getLastIndex();
        if (operation.getSizeBytes() > LARGE_ENTRY_BYTES) {
            lastLargeIndex = index;
        }
        if (index == firstIndex || operation instanceof Membership) {
            followers.updateMembers();
        }
        followers.forEach(FollowerProgress::sendNewEntries);
        raft.store().runWhenDurable(guardAction(() -> {
            durableIndex = index;
            advanceCommitIndex();
        }));
    }

    private void applyNextSlice() {
        isSliceScheduled = false;
        advanceCommitIndex();
    }

    private void advanceCommitIndex() {
        if (isSliceScheduled) {
            return;
        }
        long quorumIndex = followers.findQuorumIndex(durableIndex);
        if (quorumIndex < firstIndex || quorumIndex <= core.getCommitIndex()) {
            return;
        }
        RaftCore.Slice slice = core.findNextSlice(quorumIndex, RaftCore.APPLY_SLICE_BYTES);
        long commitIndex = slice.lastIndex();
        proposals.recordCommit(commitIndex);
        core.commitEntries(commitIndex);
        health.recordCommitStall(0);
        if (commitIndex == core.getLastIndex()) {
            appendPacer.recordAnswer();
        }
        requestCommitNotices();
        if (slice.isFull()) {
            isSliceScheduled = true;
            raft.node().loop().schedule(Duration.ZERO, guardAction(this::applyNextSlice));
        }
    }

    /** Waiting commands are appended within two batch intervals, and that request carries the commit index. */
    private boolean needsCommitNotices() {
        return sendsCommitNotices && !(proposals.hasWaitingCommands() && canAppend());
    }

    private void requestCommitNotices() {
        if (needsCommitNotices()) {
            commitNoticePacer.requestRun();
        }
    }

    private void sendCommitNotices() {
        if (needsCommitNotices()) {
            followers.forEach(FollowerProgress::sendCommitIndex);
        }
    }

    private void sendHeartbeats() {
        sentRound++;
        var heartbeat = new RaftRequest.Heartbeat(sentRound, firstIndex, health.getCommitStallMillis());
        followers.forEach(follower -> follower.sendHeartbeat(heartbeat));
        advanceConfirmedRound();
    }

    private void advanceConfirmedRound() {
        long round = followers.findQuorumPosition(sentRound, FollowerProgress::getAcknowledgedRound);
        if (round > confirmedRound) {
            confirmedRound = round;
            unconfirmedTickCount = 0;
            if (core.getCommitIndex() == core.getLastIndex()) {
                health.recordCommitStall(0);
            }
            while (!confirmations.isEmpty() && confirmations.element().round() <= round) {
                confirmations.remove().callback().run();
            }
        }
    }

    private Pacer createPacer(Duration minInterval, Runnable action) {
        return new Pacer(raft.node().loop(), minInterval, guardAction(action));
    }

    /** Returns a deferred {@code action} that does nothing once this term's leadership has ended. */
    private Runnable guardAction(Runnable action) {
        return () -> {
            if (!isClosed) {
                action.run();
            }
        };
    }
}
