package dev.wildhearth.consensus.raft;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.consensus.rejoin.Quorum;
import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.config.HeapBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

    /** A follower is unhealthy after this many silent ticks, and a transfer of leadership is retried after as many. */
    static final int HEALTH_TIMEOUT_TICKS = 3 * RaftContext.TICKS_PER_TIMEOUT;

    private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);
    private static final long OVERLOAD_UNCOMMITTED_BYTES = HeapBudget.limitBytes(32 << 20, 24);
    /** A leader whose disk is this far behind transfers leadership, and at twice as much reports overload. */
    private static final long SLOW_DISK_PENDING_BYTES = HeapBudget.limitBytes(32 << 20, 16);
    /** If callers ignore overload up to this backlog, stepping down is the only way to drop their commands. */
    private static final long MAX_BACKLOG_BYTES = HeapBudget.limitBytes(256 << 20, 4);
    /** A backlog is applied in slices of this size, between which the loop replicates and sends heartbeats. */
    private static final long APPLY_SLICE_BYTES = 256 << 10;
    /** Under load, most commit indexes reach followers with the next entries instead of in their own message. */
    private static final Duration COMMIT_NOTICE_INTERVAL = Duration.ofMillis(3);

    private final RaftContext raft;
    private final RaftCore core;
    private final boolean sendsCommitNotices;
    private final Consumer<String> stepDown;
    private final ProposalQueue proposals;
    private final Pacer appendPacer;
    private final Pacer heartbeatPacer;

    private final Pacer commitNoticePacer;
    private final Map<NodeId, FollowerProgress> followers = new TreeMap<>();
    private final Map<NodeId, AppendedRejoin> appendedRejoins = new TreeMap<>();
    private final Queue<Confirmation> confirmations = new ArrayDeque<>();
    /** The first entry of this term. Earlier entries commit only together with it. */
    private final long firstIndex;

    private List<NodeId> voters = List.of();
    private long durableIndex;
    private boolean isSliceScheduled;
    private long sentRound;
    private long confirmedRound;
    private int unconfirmedTickCount;
    /** While positive, nothing is appended, so that a follower can reach the end of the log and take over. */
    private int remainingTransferTicks;

    private boolean hasChosenSuccessor;
    private int ticksSinceTransfer = HEALTH_TIMEOUT_TICKS;
    private boolean isClosed;

    /** {@code stepDown} receives a reason, and must {@link #close} this leader. */
    Leader(RaftContext raft, boolean sendsCommitNotices, Consumer<String> stepDown) {
        this.raft = raft;
        this.core = raft.core();
        this.sendsCommitNotices = sendsCommitNotices;
        this.stepDown = stepDown;
        proposals = new ProposalQueue(raft.node());
        firstIndex = core.getLastIndex() + 1;
        Duration batchInterval = raft.settings().batchInterval();
        appendPacer = createPacer(batchInterval, this::appendProposals);
        heartbeatPacer = createPacer(batchInterval, this::sendHeartbeats);

        commitNoticePacer = createPacer(COMMIT_NOTICE_INTERVAL, this::sendCommitNotices);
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
                || raft.store().getPendingBytes() > 2 * SLOW_DISK_PENDING_BYTES
                || raft.store().isFailing()
                || !core.hasLogCapacity();
    }

    void confirmLeadership(Runnable onConfirmed) {
        confirmations.add(new Confirmation(sentRound + 1, onConfirmed));
        heartbeatPacer.requestRun();
    }

    boolean hasFollowerCatchingUp() {
        return followers.values().stream().anyMatch(FollowerProgress::isCatchingUp);
    }

    /** Returns the index after which some healthy follower still needs the entries. */
    long findLowestMatchIndex() {
        return followers.values().stream()
                .filter(FollowerProgress::isHealthy)
                .mapToLong(FollowerProgress::getMatchIndex)
                .min()
                .orElse(core.getLastIndex());
    }

    /** Asks the first healthy voter that has the whole log to take over. Appending resumes if none does in time. */
    void transferLeadership() {
        if (voters.stream().map(followers::get).anyMatch(follower -> follower != null && follower.isHealthy())) {
            appendProposals();
            remainingTransferTicks = RaftContext.TICKS_PER_TIMEOUT;
            ticksSinceTransfer = 0;
            hasChosenSuccessor = false;
            chooseSuccessor();
        }
    }

    void handleTick() {
        long backlogBytes =
                Math.max(proposals.getUncommittedBytes(), raft.store().getPendingBytes());
        int timeoutTicks = hasHealthyMajority() ? RaftContext.TICKS_PER_TIMEOUT : REPLAY_TIMEOUT_TICKS;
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
        followers.values().forEach(FollowerProgress::handleTick);
        sendHeartbeats();
        remainingTransferTicks = Math.max(0, remainingTransferTicks - 1);
        ticksSinceTransfer = Math.min(HEALTH_TIMEOUT_TICKS, ticksSinceTransfer + 1);
        appendProposals();
        if (raft.store().isFailing() || raft.store().getPendingBytes() > SLOW_DISK_PENDING_BYTES) {
            retryTransfer();
        }
        changeMembership();
    }

    void handleResponse(NodeId peer, RaftResponse response) {
        FollowerProgress follower = followers.get(peer);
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
        chooseSuccessor();
    }

    private boolean hasHealthyMajority() {
        return followers.values().stream().filter(FollowerProgress::isHealthy).count() >= voters.size() / 2;
    }

    private boolean canAppend() {
        return remainingTransferTicks == 0 && core.hasLogCapacity();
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
        long index = core.getLastIndex();
        if (index == firstIndex || operation instanceof Membership) {
            voters = core.getVoters();
            followers.keySet().retainAll(core.getPeers());
            core.getPeers().forEach(peer -> followers.computeIfAbsent(peer, _ -> new FollowerProgress(raft, peer)));
        }
        followers.values().forEach(FollowerProgress::sendNewEntries);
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
        long quorumIndex = findQuorumPosition(durableIndex, FollowerProgress::getMatchIndex);
        long commitIndex = core.getCommitIndex();
        if (quorumIndex < firstIndex || quorumIndex <= commitIndex) {
            return;
        }
        long sliceBytes = 0;
        while (commitIndex < quorumIndex && sliceBytes < APPLY_SLICE_BYTES) {
            sliceBytes += core.getEntry(++commitIndex).operation().getSizeBytes();
        }
        proposals.recordCommit(commitIndex);
        core.commitEntries(commitIndex);
        requestCommitNotices();
        if (sliceBytes >= APPLY_SLICE_BYTES) {
            isSliceScheduled = true;
            raft.node().loop().schedule(Duration.ZERO, guardAction(this::applyNextSlice));
        }
    }

    /** Waiting commands are appended within one batch interval, and that request carries the commit index. */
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
            followers.values().forEach(FollowerProgress::sendCommitIndex);
        }
    }

    private void sendHeartbeats() {
        sentRound++;
        followers.values().forEach(follower -> follower.sendHeartbeat(sentRound));
        advanceConfirmedRound();
    }

    private void advanceConfirmedRound() {
        long round = findQuorumPosition(sentRound, FollowerProgress::getAcknowledgedRound);
        if (round > confirmedRound) {
            confirmedRound = round;
            unconfirmedTickCount = 0;
            while (!confirmations.isEmpty() && confirmations.element().round() <= round) {
                confirmations.remove().callback().run();
            }
        }
    }

    private long findQuorumPosition(long localPosition, ToLongFunction<FollowerProgress> getPosition) {
        List<Quorum.Acknowledgement> acknowledgements = new ArrayList<>();
        for (NodeId voter : voters) {
            FollowerProgress follower = followers.get(voter);
            acknowledgements.add(
                    follower == null
                            ? new Quorum.Acknowledgement(raft.getLocalStatus(), localPosition)
                            : new Quorum.Acknowledgement(follower.getStatus(), getPosition.applyAsLong(follower)));
        }
        return Quorum.findPosition(acknowledgements);
    }

    /** Raft allows one change at a time, and only after an entry of the current term has committed. */
    private void changeMembership() {
        if (!canAppend() || core.getCommitIndex() < firstIndex || !core.isMembershipCommitted()) {
            return;
        }
        NodeId nodeId = raft.node().nodeId();
        Membership current = core.getCommittedMembership();
        Membership next = MembershipPlanner.planNextStep(
                current,
                raft.node().topology().getNodes(nodeId.role()),
                member -> member.equals(nodeId)
                        || requireNonNull(followers.get(member)).isHealthy());
        if (!next.voters().contains(nodeId)) {
            retryTransfer();
        } else if (!next.equals(current)) {
            LOGGER.info("Changing membership: voters={} targetVoters={}", next.voters(), next.targetVoters());
            appendOperation(next);
        }
    }

    /** Leaves time between attempts, since each one delays commands. */
    private void retryTransfer() {
        if (ticksSinceTransfer == HEALTH_TIMEOUT_TICKS) {
            transferLeadership();
        }
    }

    private void chooseSuccessor() {
        if (remainingTransferTicks == 0 || hasChosenSuccessor || core.getCommitIndex() < core.getLastIndex()) {
            return;
        }
        for (NodeId voter : voters) {
            FollowerProgress follower = followers.get(voter);
            if (follower != null && follower.isHealthy() && follower.getMatchIndex() == core.getLastIndex()) {
                hasChosenSuccessor = true;
                follower.sendRequest(new RaftRequest.TimeoutNow());
                return;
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
