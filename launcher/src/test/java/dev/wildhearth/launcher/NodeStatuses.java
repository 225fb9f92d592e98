package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Creates statuses for tests. */
final class NodeStatuses {
    private NodeStatuses() {}

    /** The node with index 0 leads while it answers. */
    static NodeStatus createStatus(NodeId nodeId, NodeStatus.State state, String version, boolean isRestarting) {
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
                0);
    }
}
