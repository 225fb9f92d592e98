package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.rejoin.Quorum;
import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Detects the loss of the leader, then collects pre-votes and votes until this replica or another one leads. */
final class Election {
    /** Each failed candidacy doubles the random delay, so that it outgrows a slow disk or network. */
    private static final int MAX_BACKOFF_EXPONENT = 6;

    private final RaftContext raft;
    private final RaftCore core;
    private final NodeId nodeId;
    private final Runnable onElected;
    /** Grants of the current term, each with the status that its voter had at the time. */
    private final Map<NodeId, VoterStatus> preVotes = new TreeMap<>();

    private final Map<NodeId, VoterStatus> votes = new TreeMap<>();
    /** Is set exactly while this replica seeks a new leader. */
    private EventLoop.@Nullable Timer campaignTimer;

    private int silentTickCount;
    private int candidacyCount;
    private boolean isCampaigningDisabled;

    Election(RaftContext raft, Runnable onElected) {
        this.raft = raft;
        this.core = raft.core();
        this.nodeId = raft.node().nodeId();
        this.onElected = onElected;
    }

    /** Is called on each tick unless this replica leads. */
    void handleTick() {
        if (campaignTimer == null && ++silentTickCount > RaftContext.TICKS_PER_TIMEOUT) {
            suspectLeader();
        }
    }

    void suspectLeader() {
        if (core.getLeader().isPresent()) {
            core.becomeFollower(core.getTerm(), Optional.empty());
        }
        if (campaignTimer == null) {
            schedulePreVote(0);
        }
    }

    /** Accepts {@code leader} as the leader of the current term. */
    void followLeader(NodeId leader) {
        Optional<NodeId> knownLeader = core.getLeader();
        if (knownLeader.isEmpty()) {
            core.becomeFollower(core.getTerm(), Optional.of(leader));
        } else if (!knownLeader.get().equals(leader)) {
            throw new IllegalStateException("two leaders in one term: term=%d firstLeader=%s secondLeader=%s"
                    .formatted(core.getTerm(), knownLeader.get(), leader));
        }
        candidacyCount = 0;
        resetTimeout();
    }

    /** Abandons any campaign, and waits a full election timeout before the next. */
    void resetTimeout() {
        silentTickCount = 0;
        preVotes.clear();
        if (campaignTimer != null) {
            campaignTimer.cancel();
            campaignTimer = null;
        }
    }

    void disableCampaigning() {
        isCampaigningDisabled = true;
    }

    /** A replica whose disk is busy refuses, because it may be casting a vote that another election would void. */
    boolean grantsPreVote(RaftRequest.PreVote request) {
        return core.getLeader().isEmpty()
                && !raft.store().hasPendingWrites()
                && request.lastEntry().isAtLeast(core.getLastPosition());
    }

    void countPreVote(NodeId voter, VoterStatus status) {
        if (campaignTimer != null && addGrant(preVotes, voter, status)) {
            startCandidacy();
        }
    }

    void startCandidacy() {
        if (!canCampaign()) {
            return;
        }
        resetTimeout();
        votes.clear();
        candidacyCount++;
        core.becomeCandidate();
        var request = new RaftRequest(core.getTerm(), new RaftRequest.Vote(core.getLastPosition()));
        raft.store().runWhenDurable(() -> {
            if (core.getTerm() == request.term() && core.isCandidate()) {
                broadcastRequest(request);
                countVote(nodeId, raft.getLocalStatus());
            }
        });
    }

    void countVote(NodeId voter, VoterStatus status) {
        if (core.isCandidate() && addGrant(votes, voter, status)) {
            candidacyCount = 0;
            resetTimeout();
            core.becomeLeader();
            onElected.run();
        }
    }

    private void schedulePreVote(long minDelayNanos) {
        long rangeNanos = raft.getTickPeriod().toNanos() << Math.min(candidacyCount, MAX_BACKOFF_EXPONENT);
        Duration delay = Duration.ofNanos(minDelayNanos + raft.node().random().nextLong(rangeNanos));
        campaignTimer = raft.node().loop().schedule(delay, this::requestPreVotes);
    }

    /** A candidate keeps counting the votes of its term until this pre-vote succeeds. */
    private void requestPreVotes() {
        schedulePreVote(raft.getTickPeriod().toNanos());
        if (canCampaign() && !raft.store().hasPendingWrites()) {
            broadcastRequest(new RaftRequest(core.getTerm(), new RaftRequest.PreVote(core.getLastPosition())));
            countPreVote(nodeId, raft.getLocalStatus());
        }
    }

    private boolean canCampaign() {
        return !isCampaigningDisabled && core.getVoters().contains(nodeId);
    }

    private void broadcastRequest(RaftRequest request) {
        core.getVoters().stream()
                .filter(voter -> !voter.equals(nodeId))
                .forEach(voter -> raft.peers().sendRequest(voter, request));
    }

    /** Returns whether {@code grants} are now a quorum. */
    private boolean addGrant(Map<NodeId, VoterStatus> grants, NodeId voter, VoterStatus status) {
        List<NodeId> voters = core.getVoters();
        if (!voters.contains(voter)) {
            return false;
        }
        grants.put(voter, status);
        return Quorum.isReached(grants.values(), voters.size());
    }
}
