package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.NodeId;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands leadership to a voter that keeps up. The leader appends nothing during an attempt, so that the successor can
 * reach the end of the log. An attempt lasts at most one election timeout.
 */
final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);

    private final RaftContext raft;
    private final FollowerSet followers;
    private final Runnable appendProposals;
    /** The voters of which the first to have the whole log is asked. Is cleared once one has been asked. */
    private List<NodeId> candidates = List.of();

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

    /** Does nothing without a candidate. A retiring voter is a candidate only if no other is. */
    void startAttempt(String reason) {
        List<NodeId> voters = followers.findVoters(FollowerProgress::isKeepingUp);
        if (voters.isEmpty()) {
            return;
        }
        List<NodeId> stayingVoters = voters.stream()
                .filter(raft.readListing().targetNodes()::contains)
                .toList();
        candidates = stayingVoters.isEmpty() ? voters : stayingVoters;
        LOGGER.info("Transferring leadership: candidates={} reason={}", candidates, reason);
        appendProposals.run();
        remainingTicks = RaftContext.TICKS_PER_TIMEOUT;
        ticksSinceAttempt = 0;
        chooseSuccessor();
    }

    /** Leaves time between attempts, since each one delays commands. */
    void startAttemptIfDue(String reason) {
        if (ticksSinceAttempt == RaftContext.HEALTH_TIMEOUT_TICKS) {
            startAttempt(reason);
        }
    }

    void handleTick() {
        remainingTicks = Math.max(0, remainingTicks - 1);
        ticksSinceAttempt = Math.min(RaftContext.HEALTH_TIMEOUT_TICKS, ticksSinceAttempt + 1);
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
}
