package dev.wildhearth.cli.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options that restrict a command to some nodes of this machine. */
final class NodeSelection {
    @Option(names = "--host", paramLabel = "NAME", description = "Selects the nodes of this host. Repeatable.")
    private final List<String> hostNames = new ArrayList<>();

    @Option(names = "--id", paramLabel = "ID", split = ",", description = "Selects these nodes.")
    private final List<NodeId> nodeIds = new ArrayList<>();

    /** Returns the selected nodes, or {@code defaultNodes} if no option was given. */
    List<NodeId> selectNodes(Cluster cluster, Supplier<List<NodeId>> defaultNodes) {
        if (hostNames.isEmpty() && nodeIds.isEmpty()) {
            return defaultNodes.get();
        }
        var selectedNodes = new TreeSet<NodeId>();
        nodeIds.forEach(nodeId -> selectedNodes.add(
                cluster.findPid(nodeId).isPresent()
                        ? nodeId
                        : cluster.getConfig().getNode(nodeId).id()));
        hostNames.forEach(
                name -> selectedNodes.addAll(cluster.getConfig().getHost(name).getNodeIds()));
        return List.copyOf(selectedNodes);
    }
}
