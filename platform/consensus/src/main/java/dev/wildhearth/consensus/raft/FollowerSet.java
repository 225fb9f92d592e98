package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.rejoin.Quorum;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A leader's view of the voters and learners of the last membership in its log. */
final class FollowerSet {
    private final RaftContext raft;
    private final Map<NodeId, FollowerProgress> followers = new TreeMap<>();
    private List<NodeId> voters = List.of();

    FollowerSet(RaftContext raft) {
        this.raft = raft;
    }

    void updateMembers() {
        voters = raft.core().getVoters();
        List<NodeId> peers = raft.core().getPeers();
        followers.keySet().retainAll(peers);
        peers.forEach(peer -> followers.computeIfAbsent(peer, _ -> new FollowerProgress(raft, peer)));
    }

    Optional<FollowerProgress> findFollower(NodeId nodeId) {
        return Optional.ofNullable(followers.get(nodeId));
    }

    void forEach(Consumer<FollowerProgress> action) {
        followers.values().forEach(action);
    }

    /** Returns the voters other than the leader that satisfy {@code condition}, in ascending order. */
    List<NodeId> findVoters(Predicate<FollowerProgress> condition) {
        return voters.stream()
                .filter(voter -> findFollower(voter).filter(condition).isPresent())
                .toList();
    }

    boolean hasHealthyMajority() {
        return findVoters(FollowerProgress::isHealthy).size() >= voters.size() / 2;
    }

    /** Returns whether links that pass heartbeats but no entries leave the leader without a majority that answers. */
    boolean hasLostMajorityToFailedLinks() {
        return !findVoters(FollowerProgress::hasFailedLink).isEmpty()
                && findVoters(follower -> follower.isResponsive() && !follower.hasFailedLink())
                                .size()
                        < voters.size() / 2;
    }

    boolean hasFollowerCatchingUp() {
        return followers.values().stream().anyMatch(FollowerProgress::isCatchingUp);
    }

    /** Returns whether every follower that answers heartbeats has stored the entry at {@code index}. */
    boolean hasReplicatedIndex(long index) {
        return followers.values().stream()
                .allMatch(follower ->
                        !follower.isResponsive() || (follower.getMatchIndex() >= index && !follower.isCatchingUp()));
    }

    /** Returns the index after which some healthy follower still needs the entries. */
    long findLowestMatchIndex() {
        return followers.values().stream()
                .filter(FollowerProgress::isHealthy)
                .mapToLong(FollowerProgress::getMatchIndex)
                .min()
                .orElse(raft.core().getLastIndex());
    }

    /** Returns the highest position that a quorum has reached, where the leader is at {@code localPosition}. */
    long findQuorumPosition(long localPosition, ToLongFunction<FollowerProgress> getPosition) {
        return findQuorumPosition(voters, localPosition, getPosition);
    }

    /**
     * Returns the highest index that is stored widely enough to commit. A promotion also needs a quorum of the previous
     * voters: three of five may be only two of the previous four, and once those two disks are rolled back, the four
     * would elect a leader without the fifth.
     */
    long findQuorumIndex(long durableIndex) {
        long quorumIndex = findQuorumPosition(durableIndex, FollowerProgress::getMatchIndex);
        List<NodeId> committedVoters = raft.core().getCommittedMembership().voters();
        boolean isPromoting = !committedVoters.isEmpty()
                && voters.size() == committedVoters.size() + 1
                && voters.containsAll(committedVoters);
        return isPromoting
                ? Math.min(
                        quorumIndex, findQuorumPosition(committedVoters, durableIndex, FollowerProgress::getMatchIndex))
                : quorumIndex;
    }

    private long findQuorumPosition(
            List<NodeId> group, long localPosition, ToLongFunction<FollowerProgress> getPosition) {
        List<Quorum.Acknowledgement> acknowledgements = new ArrayList<>();
        for (NodeId voter : group) {
            FollowerProgress follower = followers.get(voter);
            acknowledgements.add(
                    follower == null
                            ? new Quorum.Acknowledgement(raft.getLocalStatus(), localPosition)
                            : new Quorum.Acknowledgement(follower.getStatus(), getPosition.applyAsLong(follower)));
        }
        return Quorum.findPosition(acknowledgements);
    }
}
