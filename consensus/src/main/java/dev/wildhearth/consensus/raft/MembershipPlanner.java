package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.runtime.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves a group toward the nodes in the cluster file, one voter at a time: new nodes become learners, then voters, and
 * only then do old voters retire.
 *
 * <p>Hosts may have different versions of the file. The target is therefore replicated, and a file changes the voters
 * only if it introduces a node that has never voted and lists none that has retired. An old file does neither.
 */
final class MembershipPlanner {
    private MembershipPlanner() {}

    /** Returns the membership that follows {@code current}, which is {@code current} if no step is due or safe. */
    static Membership planNextStep(Membership current, List<NodeId> listedNodes, Predicate<NodeId> isHealthy) {
        List<NodeId> voters = current.voters();
        List<NodeId> target = current.targetVoters();
        if (!listedNodes.equals(target) && isAcceptableTarget(current, listedNodes)) {
            return new Membership(voters, listedNodes, current.retiredVoters());
        }
        if (!voters.containsAll(target)) {
            return target.stream()
                    .filter(node -> !voters.contains(node) && isHealthy.test(node))
                    .findFirst()
                    .map(learner -> new Membership(addNode(voters, learner), target, current.retiredVoters()))
                    .orElse(current);
        }
        for (NodeId voter : voters) {
            List<NodeId> remainingVoters =
                    voters.stream().filter(node -> !node.equals(voter)).toList();
            if (!target.contains(voter)
                    && remainingVoters.stream().filter(isHealthy).count() > remainingVoters.size() / 2) {
                return new Membership(remainingVoters, target, addNode(current.retiredVoters(), voter));
            }
        }
        return current;
    }

    /** Listing exactly the current voters cancels a replacement whose learners have not been promoted. */
    private static boolean isAcceptableTarget(Membership current, List<NodeId> listedNodes) {
        return (listedNodes.size() == 3 || listedNodes.size() == 5)
                && Collections.disjoint(listedNodes, current.retiredVoters())
                && (listedNodes.equals(current.voters()) || !current.voters().containsAll(listedNodes));
    }

    private static List<NodeId> addNode(List<NodeId> nodes, NodeId addedNode) {
        return Stream.concat(nodes.stream(), Stream.of(addedNode)).sorted().toList();
    }
}
