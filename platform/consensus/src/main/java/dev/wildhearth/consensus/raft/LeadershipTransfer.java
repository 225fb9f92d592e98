package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands leadership to a voter that keeps up. The leader appends nothing during an attempt, so that the successor can
 * reach the end of the log. An attempt lasts at most one election timeout.
 */
final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);

    /** Longer than the time in which a client that starts or fails connects to, or times out at, all replicas. */
    private static final Duration RANK_TRANSFER_DELAY = Duration.ofSeconds(2);

    private final RaftContext raft;
    private final FollowerSet followers;
    private final Runnable appendProposals;
    /** The voters of which the first to have the whole log is asked. Is cleared once one has been asked. */
    private List<NodeId> candidates = List.of();

    private ClientRank leaderRank = ClientRank.LOWEST;

    /** Consecutive ticks in which a voter that keeps up had a higher rank than the leader. */
    private long outrankedTickCount;

    private int remainingTicks;
    private int ticksSinceAttempt = RaftContext.HEALTH_TIMEOUT_TICKS;

    /** {@code appendProposals} runs before each attempt, so that a transfer drops no waiting command. */
    LeadershipTransfer(RaftContext raft, FollowerSet followers, Runnable appendProposals) {
        this.raft = raft;
        this.followers = followers;
        this.appendProposals = appendProposals;
    }

    boolean isInProgress() {
        return remainingTicks > 0;
    }

    /** Does nothing without a candidate. A slow or retiring voter is a candidate only if no other is. */
    void startAttempt(String reason) {
        List<NodeId> targets = listTargets();
        startAttempt(targets.isEmpty() ? followers.findVoters(FollowerProgress::isKeepingUp) : targets, reason);
    }

    /** Returns why {@code target} cannot take over, or else starts an attempt if one is due. */
    Optional<String> startAttemptTo(NodeId target) {
        Optional<String> obstacle = findObstacle(target).or(() -> findStealObstacle(target));
        if (obstacle.isEmpty() && isDue()) {
            startAttempt(List.of(target), "an operator's request");
        }
        return obstacle;
    }

    /** Leaves time between attempts, since each one delays commands. */
    void startAttemptIfDue(String reason) {
        if (isDue()) {
            startAttempt(reason);
        }
    }

    /** A leader that is outranked, judged slow or on a starved machine hands over, but only to a voter that would not hand over in turn. */
    void handleTick(ClientRank clientRank) {
        remainingTicks = Math.max(0, remainingTicks - 1);
        ticksSinceAttempt = Math.min(RaftContext.HEALTH_TIMEOUT_TICKS, ticksSinceAttempt + 1);
        leaderRank = clientRank;
        List<NodeId> betterVoters = listBetterVoters();
        outrankedTickCount = betterVoters.isEmpty() ? 0 : outrankedTickCount + 1;
        if (isDue() && outrankedTickCount > RANK_TRANSFER_DELAY.dividedBy(raft.getTickPeriod())) {
            startAttempt(betterVoters, "a follower reaches more clients");
        }
        if (isDue() && raft.node().slowNodes().contains(raft.node().nodeId())) {
            startAttempt(listTargets(), "the leader is slow");
        }
        if (isDue()) {
            startAttempt(listTargetsWithLessSteal(), "a follower's machine has far less steal time");
        }
    }

    /** Is called whenever a follower's match index may have advanced. */
    void chooseSuccessor() {
        long lastIndex = raft.core().getLastIndex();
        if (!isInProgress() || raft.core().getCommitIndex() < lastIndex) {
            return;
        }
        candidates.stream()
                .flatMap(candidate -> followers.findFollower(candidate).stream())
                .filter(follower -> follower.isHealthy() && follower.getMatchIndex() == lastIndex)
                .findFirst()
                .ifPresent(successor -> {
                    candidates = List.of();
                    successor.sendRequest(new RaftRequest.TimeoutNow());
                });
    }

    private boolean isDue() {
        return ticksSinceAttempt == RaftContext.HEALTH_TIMEOUT_TICKS;
    }

    private void startAttempt(List<NodeId> newCandidates, String reason) {
        if (newCandidates.isEmpty()) {
            return;
        }
        candidates = omitStarvedVoters(newCandidates);
        LOGGER.info("Transferring leadership: candidates={} reason={}", candidates, reason);
        appendProposals.run();
        remainingTicks = RaftContext.TICKS_PER_TIMEOUT;
        ticksSinceAttempt = 0;
        chooseSuccessor();
    }

    /** Includes slow voters, which serve their clients late, while this leader serves some of them not at all. */
    private List<NodeId> listBetterVoters() {
        return followers
                .findVoters(follower ->
                        follower.isKeepingUp() && follower.getClientRank().isHigherThan(leaderRank))
                .stream()
                .filter(voter -> raft.readListing().targetNodes().contains(voter))
                .toList();
    }

    private List<NodeId> listWorseVoters() {
        return followers.findVoters(
                follower -> follower.isKeepingUp() && leaderRank.isHigherThan(follower.getClientRank()));
    }

    private List<NodeId> listTargetsWithLessSteal() {
        Optional<Integer> leaderPercent = raft.stealMeter().findStealPercent();
        return followers
                .findVoters(follower -> StealMeter.isFarHigher(leaderPercent, follower.findStealPercent()))
                .stream()
                .filter(voter -> findObstacle(voter).isEmpty())
                .toList();
    }

    private Optional<Integer> findStealPercent(NodeId voter) {
        return followers.findFollower(voter).flatMap(FollowerProgress::findStealPercent);
    }

    /** Omits the voters that would hand over to one of the others because of their steal time. */
    private List<NodeId> omitStarvedVoters(List<NodeId> voters) {
        return voters.stream()
                .filter(voter -> voters.stream()
                        .noneMatch(other -> StealMeter.isFarHigher(findStealPercent(voter), findStealPercent(other))))
                .toList();
    }

    private List<NodeId> listTargets() {
        return followers.findVoters(_ -> true).stream()
                .filter(voter -> findObstacle(voter).isEmpty())
                .toList();
    }

    /** A target with far more steal time would hand the leadership back. */
    private Optional<String> findStealObstacle(NodeId target) {
        return findStealPercent(target)
                .filter(percent -> StealMeter.isFarHigher(
                        Optional.of(percent), raft.stealMeter().findStealPercent()))
                .map(percent ->
                        "the target's machine has far more steal time than the leader's: target=%s steal_percent=%d"
                                .formatted(target, percent));
    }

    private Optional<String> findObstacle(NodeId target) {
        if (!followers.findVoters(FollowerProgress::isKeepingUp).contains(target)) {
            return Optional.of("the target is not a voter that answers and keeps up: target=" + target);
        }
        if (!raft.readListing().targetNodes().contains(target)) {
            return Optional.of("the target is retiring or not listed: target=" + target);
        }
        if (listWorseVoters().contains(target)) {
            return Optional.of(
                    "the target reaches fewer workers, stores or gateways than the leader: target=" + target);
        }
        return raft.node()
                .slowNodes()
                .findVerdict(target)
                .map(verdict -> "the target is slow: target=%s %s".formatted(target, verdict.formatEvidence()));
    }
}
