package dev.wildhearth.launcher;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Role;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Creates statuses for tests. */
final class NodeStatuses {
    private NodeStatuses() {}

    /** The node with index 0 leads while it answers. */
    static NodeStatus createStatus(NodeId nodeId, NodeStatus.State state, String version, boolean isRestarting) {
        return createStatus(nodeId, state, version, isRestarting, 0);
    }

    /** The first {@code voterCount} nodes of its role vote. */
    static NodeStatus createStatus(
            NodeId nodeId, NodeStatus.State state, String version, boolean isRestarting, int voterCount) {
        return new NodeStatus(
                nodeId,
                OptionalLong.empty(),
                state,
                nodeId.index() == 0 && state != NodeStatus.State.DOWN,
                state == NodeStatus.State.FAILING ? List.of("disk is full") : List.of(),
                List.of(),
                Optional.of(version),
                Optional.empty(),
                isRestarting,
                0,
                state == NodeStatus.State.DOWN
                        ? List.of()
                        : IntStream.range(0, voterCount)
                                .mapToObj(index -> new NodeId(nodeId.role(), index))
                                .toList(),
                Degradation.NONE,
                Optional.empty(),
                Optional.empty());
    }

    /** The store is recovering, because it serves only {@code readablePartitions}. */
    static NodeStatus createStoreStatus(NodeId nodeId, List<Integer> readablePartitions) {
        return new NodeStatus(
                nodeId,
                OptionalLong.empty(),
                NodeStatus.State.RECOVERING,
                false,
                List.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                false,
                0,
                List.of(),
                Degradation.NONE,
                Optional.empty(),
                Optional.of(new Reachability(List.of(), 0, List.of(), readablePartitions)));
    }

    static NodeStatus createGatewayStatus(int index, Degradation degradation) {
        return new NodeStatus(
                new NodeId(Role.GATEWAY, index),
                OptionalLong.empty(),
                NodeStatus.State.SERVING,
                false,
                List.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                false,
                0,
                List.of(),
                degradation,
                Optional.empty(),
                Optional.empty());
    }
}
