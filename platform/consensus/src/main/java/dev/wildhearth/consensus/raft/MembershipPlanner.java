package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.runtime.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves a group toward the cluster file, one voter at a time: new nodes become learners, then voters, and only then do
 * old voters retire. A target of 4 or 6 nodes has 3 or 5 voters, and the other node stands by.
 *
 * <p>Hosts may have different versions of the file. The target is therefore replicated, and a file replaces it only if
 * the file accounts for all of its nodes and revives no retired one. A file that predates a node's addition or
 * retirement fails that test, so it can delay a change but never undo one.
 */
final class MembershipPlanner {
    /** One group in one version of the cluster file. The listed nodes that are not target nodes are retiring. */
    record Listing(List<NodeId> listedNodes, List<NodeId> targetNodes) {}

    private static final int MIN_TARGET_SIZE = 3;
    private static final int MAX_TARGET_SIZE = 6;

    private MembershipPlanner() {}

    /** Returns the membership that follows {@code current}, which is {@code current} if no step is due or safe. */
    static Membership planNextStep(Membership current, Listing listing, Predicate<NodeId> isKeepingUp) {
        Membership updated = canReplaceTarget(current, listing) ? replaceTarget(current, listing) : current;
        if (!updated.equals(current)) {
            return updated;
        }
        return (needsPromotion(current) ? planPromotion(current, isKeepingUp) : planRetirement(current, isKeepingUp))
                .orElse(current);
    }

    /** Returns whether fewer target nodes vote than the largest odd number of them. */
    static boolean needsPromotion(Membership membership) {
        return membership.targetVoters().stream()
                        .filter(membership.voters()::contains)
                        .count()
                < countGoalVoters(membership);
    }

    /** Returns whether {@code membership} is the last one of the change that {@code listing} describes. */
    static boolean isComplete(Membership membership, Listing listing) {
        return membership.targetVoters().equals(listing.targetNodes())
                && membership.targetVoters().containsAll(membership.voters())
                && !needsPromotion(membership);
    }

    private static int countGoalVoters(Membership membership) {
        return (membership.targetVoters().size() - 1) | 1;
    }

    private static boolean canReplaceTarget(Membership current, Listing listing) {
        List<NodeId> target = listing.targetNodes();
        List<NodeId> learners = subtractNodes(target, current.voters());
        List<NodeId> newNodes =
                subtractNodes(listing.listedNodes(), uniteNodes(current.voters(), current.retiredVoters()));
        // Ids ascend, so a file with a higher new id has dropped a node instead of predating it.
        boolean accountsForAllNodes = subtractNodes(current.targetVoters(), listing.listedNodes()).stream()
                .allMatch(unlistedNode ->
                        !newNodes.isEmpty() && newNodes.getLast().compareTo(unlistedNode) > 0);
        return target.size() >= MIN_TARGET_SIZE
                && target.size() <= MAX_TARGET_SIZE
                && (target.size() % 2 == 1 || !learners.isEmpty())
                && Collections.disjoint(target, current.retiredVoters())
                && accountsForAllNodes;
    }

    /** A node that leaves without having voted retires at once, so that no older file can bring it back. */
    private static Membership replaceTarget(Membership current, Listing listing) {
        List<NodeId> knownNodes = uniteNodes(current.targetVoters(), listing.listedNodes());
        List<NodeId> leavingNodes = subtractNodes(knownNodes, uniteNodes(current.voters(), listing.targetNodes()));
        return new Membership(
                current.voters(), listing.targetNodes(), uniteNodes(current.retiredVoters(), leavingNodes));
    }

    /** A group grows only with all staying voters. One left at the old membership could elect two rolled-back peers. */
    private static Optional<Membership> planPromotion(Membership current, Predicate<NodeId> isKeepingUp) {
        if (countGoalVoters(current) > current.voters().size()
                && !current.voters().stream()
                        .filter(current.targetVoters()::contains)
                        .allMatch(isKeepingUp)) {
            return Optional.empty();
        }
        return subtractNodes(current.targetVoters(), current.voters()).stream()
                .filter(isKeepingUp)
                .findFirst()
                .map(learner -> new Membership(
                        uniteNodes(current.voters(), List.of(learner)),
                        current.targetVoters(),
                        current.retiredVoters()));
    }

    private static Optional<Membership> planRetirement(Membership current, Predicate<NodeId> isKeepingUp) {
        return subtractNodes(current.voters(), current.targetVoters()).stream()
                .map(voter -> new Membership(
                        subtractNodes(current.voters(), List.of(voter)),
                        current.targetVoters(),
                        uniteNodes(current.retiredVoters(), List.of(voter))))
                .filter(next -> hasMajority(next.voters(), isKeepingUp))
                .findFirst();
    }

    private static boolean hasMajority(List<NodeId> voters, Predicate<NodeId> isKeepingUp) {
        return voters.stream().filter(isKeepingUp).count() > voters.size() / 2;
    }

    private static List<NodeId> uniteNodes(List<NodeId> first, List<NodeId> second) {
        return Stream.concat(first.stream(), second.stream())
                .distinct()
                .sorted()
                .toList();
    }

    private static List<NodeId> subtractNodes(List<NodeId> nodes, List<NodeId> removedNodes) {
        return nodes.stream().filter(node -> !removedNodes.contains(node)).toList();
    }
}
