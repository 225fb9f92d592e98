package dev.wildhearth.runtime;

import java.util.List;

/** The nodes in the cluster file, whether or not they are running. Results change when the file does. */
public interface Topology {
    /** Returns the nodes with {@code role} in ascending order. */
    List<NodeId> getNodes(Role role);

    /** Returns the failure domain of {@code nodeId}, or an empty string for a node that is not listed. */
    String getZone(NodeId nodeId);
}
