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

/**
 * Detects the loss of the leader, then collects pre-votes and votes until this replica or another one leads.
 *
 * <p>The first round after the loss of a leader has no random delay. Followers then ask for pre-votes at about the same
 * time, and all but the one with the longest log and the lowest id withdraw. Later rounds are randomized. A slow replica
 * waits another election timeout, unless it has to refuse a candidate whose log is shorter.
 */
final class Election {
    /** Each failed candidacy doubles the random delay, so that it outgrows a slow disk or network. */
    private static final int MAX_BACKOFF_EXPONENT = 6;

    /** The election timeouts that a leader whose entries reached no quorum leaves to the other replicas. */
    private static final int DEFERRAL_TIMEOUT_COUNT = 4;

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

    /** The last term in which this replica followed a leader. No election is in progress in that term. */
    private int followedTerm;

    private boolean isAwaitingDisk;

    /** Campaigns start late until an entry after this index has committed. */
    private long deferralIndex = -1;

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
        if (campaignTimer != null) {
            return;
        }
        boolean isFirstRound = core.getLeader().isPresent();
        if (isFirstRound) {
            core.becomeFollower(core.getTerm(), Optional.empty());
        }
        if (isDeferring()) {
            schedulePreVote(
                    DEFERRAL_TIMEOUT_COUNT * raft.settings().electionTimeout().toNanos());
        } else if (raft.node().slowNodes().contains(nodeId)) {
            schedulePreVote(raft.settings().electionTimeout().toNanos());
        } else if (isFirstRound) {
            schedulePreVote(raft.getTickPeriod().toNanos());
            requestPreVotesWhenDurable();
        } else {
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
        followedTerm = core.getTerm();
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

    /** A leader whose entries reached no quorum has the longest log, and would otherwise win each election. */
    void deferCampaigns() {
        deferralIndex = core.getCommitIndex();
    }

    void disableCampaigning() {
        isCampaigningDisabled = true;
    }

    /** Returns whether the pre-vote is granted. A replica that may be writing a vote refuses, to keep that vote useful. */
    boolean handlePreVote(NodeId candidate, RaftRequest.PreVote request) {
        if (core.getLeader().isPresent()
                || (core.getTerm() != followedTerm && raft.store().hasPendingWrites())) {
            return false;
        }
        if (!request.lastEntry().isAtLeast(core.getLastPosition())) {
            // The candidate may have refused this replica's first round, before it noticed the loss of the leader.
            if (core.getTerm() == followedTerm && !isDeferring()) {
                requestPreVotesWhenDurable();
            }
            return false;
        }
        if (!request.lastEntry().equals(core.getLastPosition()) || candidate.compareTo(nodeId) < 0) {
            preVotes.clear();
        }
        return true;
    }

    void countPreVote(NodeId voter, VoterStatus status) {
        boolean isRoundOpen = voter.equals(nodeId) || preVotes.containsKey(nodeId);
        if (isRoundOpen && addGrant(preVotes, voter, status)) {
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
        campaignTimer = raft.node().loop().schedule(delay, () -> {
            schedulePreVote(raft.getTickPeriod().toNanos());
            requestPreVotes();
        });
    }

    private void requestPreVotesWhenDurable() {
        if (!isAwaitingDisk) {
            isAwaitingDisk = true;
            raft.store().runWhenDurable(() -> {
                isAwaitingDisk = false;
                requestPreVotes();
            });
        }
    }

    /** A candidate keeps counting the votes of its term until this pre-vote succeeds. */
    private void requestPreVotes() {
        if (campaignTimer != null && canCampaign() && !raft.store().hasPendingWrites()) {
            broadcastRequest(new RaftRequest(core.getTerm(), new RaftRequest.PreVote(core.getLastPosition())));
            countPreVote(nodeId, raft.getLocalStatus());
        }
    }

    private boolean isDeferring() {
        return core.getCommitIndex() <= deferralIndex;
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
