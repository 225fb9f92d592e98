package dev.wildhearth.runtime;

import java.util.List;
import java.util.Optional;

/** The nodes in the cluster file, whether or not they are running. Results change when the file does. */
public interface Topology {
    /** Returns the nodes with {@code role} in ascending order. */
    List<NodeId> getNodes(Role role);

    /** Returns whether {@code nodeId} stays listed only until its vote or its partitions have moved to other nodes. */
    default boolean isRetiring(NodeId nodeId) {
        return false;
    }

    /** Returns the nodes with {@code role} that are not retiring, in ascending order. */
    default List<NodeId> getTargetNodes(Role role) {
        return getNodes(role).stream().filter(nodeId -> !isRetiring(nodeId)).toList();
    }

    /** Returns the {@code host:port} at which players reach {@code gateway}, if it has one. */
    default Optional<String> findPlayerAddress(NodeId gateway) {
        return Optional.empty();
    }

    /** Returns the failure domain of {@code nodeId}, or an empty string for a node that is not listed. */
    String getZone(NodeId nodeId);

    /** Returns a name that the nodes of one machine share. */
    default String getHost(NodeId nodeId) {
        return nodeId.toString();
    }
}
