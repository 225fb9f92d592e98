package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The statuses of one observation, and what they say about the nodes that did not answer. */
final class StatusIndex {
    private final Map<NodeId, NodeStatus> statusesById = new LinkedHashMap<>();

    StatusIndex(List<NodeStatus> statuses) {
        statuses.forEach(status -> statusesById.put(status.id(), status));
    }

    Optional<NodeStatus> findStatus(NodeId nodeId) {
        return Optional.ofNullable(statusesById.get(nodeId));
    }

    Stream<NodeStatus> streamStatuses(Role role) {
        return statusesById.values().stream().filter(status -> status.id().role() == role);
    }

    Optional<NodeStatus> findServingLeader(Role role) {
        return streamStatuses(role)
                .filter(status -> status.leader() && status.state() == NodeStatus.State.SERVING)
                .findFirst();
    }

    /** A missing answer says nothing about a node, and neither does a cluster file that omits it. */
    Verdict judgeServing(NodeId nodeId) {
        return findStatus(nodeId)
                .filter(status -> status.state() != NodeStatus.State.UNREACHABLE)
                .map(status -> Verdict.of(status.state() == NodeStatus.State.SERVING))
                .orElse(Verdict.UNKNOWN);
    }

    boolean isFailing(NodeId nodeId) {
        return findStatus(nodeId)
                .filter(status -> status.state() == NodeStatus.State.FAILING)
                .isPresent();
    }

    /** Returns whether {@code reporter} has a connection with {@code peer}. A node of release 0.5.0 is assumed to. */
    Verdict judgeLink(NodeId reporter, NodeId peer) {
        return findStatus(reporter)
                .filter(status -> status.state() != NodeStatus.State.UNREACHABLE)
                .map(status -> Verdict.of(status.hasAnswered() && !deniesLink(reporter, peer)))
                .orElse(Verdict.UNKNOWN);
    }

    /** Returns whether {@code reporter} says that it has no connection with {@code peer}. */
    boolean deniesLink(NodeId reporter, NodeId peer) {
        return findStatus(reporter)
                .flatMap(NodeStatus::reachability)
                .filter(reachability -> !reachability.connectedNodes().contains(peer))
                .isPresent();
    }

    /** Returns whether any node says that it has a connection with {@code peer}. */
    boolean isConnected(NodeId peer) {
        return statusesById.values().stream().anyMatch(status -> status.isConnectedTo(peer));
    }

    String describeUnsettledNodes(Role role) {
        return streamStatuses(role)
                .filter(status -> !status.state().isSettled())
                .map(NodeStatus::describeState)
                .collect(Collectors.joining(", "));
    }
}
