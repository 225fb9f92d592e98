package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.SlowNodes;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when a store changes the replica that feeds it. Stores spread evenly over the followers, and use the leader
 * last: when every follower lags a little, the log is overloaded, and a feed from the leader would slow commits too.
 * A follower that is judged slow counts as one with a long lag.
 */
final class FeedReplicaSelector {
    static final Duration CHECK_PERIOD = Duration.ofMillis(100);

    /** With this lag, a store tries the other followers. */
    private static final int SHORT_LAG_CHECKS = 2;

    /** With this lag, a store prefers the leader. */
    private static final int LONG_LAG_CHECKS = 10;

    /** A store stays at the leader for this long, so that moving to a follower does not prolong a failover. */
    private static final int MAX_LEADER_CHECKS = 50;

    private final int storeIndex;
    private final SlowNodes slowNodes;

    /** The leader's position at the latest checks, newest first. */
    private final long[] leaderPositions = new long[LONG_LAG_CHECKS];

    /** The lag, in checks, of each follower that this store has tried since it last had a current one. */
    private final Map<NodeId, Integer> lagsByFollower = new HashMap<>();

    private int leaderCheckCount;
    private Optional<NodeId> lastSelection = Optional.empty();

    FeedReplicaSelector(int storeIndex, SlowNodes slowNodes) {
        this.slowNodes = slowNodes;
        this.storeIndex = storeIndex;
    }

    /** Is called once per period, after {@link #selectReplica}. */
    void recordLeaderPosition(long position) {
        System.arraycopy(leaderPositions, 0, leaderPositions, 1, leaderPositions.length - 1);
        leaderPositions[0] = position;
    }

    /** Returns the replica to use instead of {@code replica}, or that one. */
    NodeId selectReplica(NodeId replica, long replicaPosition, NodeId leader, List<NodeId> followers) {
        // The store is at another replica than the selected one if that refused the feed, as a standby does.
        lastSelection
                .filter(selected -> !selected.equals(replica))
                .ifPresent(selected -> lagsByFollower.put(selected, LONG_LAG_CHECKS));
        lastSelection = Optional.of(selectByLag(replica, replicaPosition, leader, followers));
        return lastSelection.get();
    }

    private NodeId selectByLag(NodeId replica, long replicaPosition, NodeId leader, List<NodeId> followers) {
        if (replica.equals(leader)) {
            lagsByFollower.clear();
            return ++leaderCheckCount % MAX_LEADER_CHECKS == 0
                    ? selectFollower(followers, SHORT_LAG_CHECKS).orElse(leader)
                    : leader;
        }
        leaderCheckCount = 0;
        int lagChecks = slowNodes.contains(replica)
                ? LONG_LAG_CHECKS
                : (int) Arrays.stream(leaderPositions)
                        .filter(position -> position > replicaPosition)
                        .count();
        if (lagChecks == 0) {
            lagsByFollower.clear();
        }
        if (lagChecks < SHORT_LAG_CHECKS) {
            return replica;
        }
        lagsByFollower.put(replica, lagChecks);
        return selectFollower(followers, SHORT_LAG_CHECKS)
                .or(() -> selectFollower(followers, LONG_LAG_CHECKS))
                .orElse(leader);
    }

    private Optional<NodeId> selectFollower(List<NodeId> followers, int lagLimitChecks) {
        List<NodeId> candidates = followers.stream()
                .filter(follower -> !slowNodes.contains(follower))
                .filter(follower -> lagsByFollower.getOrDefault(follower, 0) < lagLimitChecks)
                .toList();
        return candidates.isEmpty() ? Optional.empty() : Optional.of(candidates.get(storeIndex % candidates.size()));
    }
}
