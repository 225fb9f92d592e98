package dev.wildhearth.cli.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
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
        if (!hasAnyOption()) {
            return defaultNodes.get();
        }
        var selectedNodes = new TreeSet<NodeId>();
        nodeIds.forEach(nodeId -> selectedNodes.add(
                cluster.findRunningOrSupervisedNodes().contains(nodeId)
                        ? nodeId
                        : cluster.getConfig().getNode(nodeId).id()));
        for (String name : hostNames) {
            List<NodeId> hostNodes = cluster.getConfig().getHost(name).getNodeIds();
            if (hostNodes.isEmpty()) {
                throw new ConfigurationException(
                        "no node is selected, because the host lists none; select a removed node with --id: host=%s running_ids=%s"
                                .formatted(name, cluster.findRunningNodes()));
            }
            selectedNodes.addAll(hostNodes);
        }
        return List.copyOf(selectedNodes);
    }

    /** Like {@link #selectNodes}, but fails unless there are nodes and all of them run from this directory. */
    List<NodeId> selectOwnNodes(Cluster cluster, Supplier<List<NodeId>> defaultNodes) {
        List<NodeId> selectedNodes = selectNodes(cluster, defaultNodes);
        requireOwnNodes(cluster, selectedNodes);
        return selectedNodes;
    }

    static void requireOwnNodes(Cluster cluster, List<NodeId> selectedNodes) {
        ClusterDirectory directory = cluster.getDirectory();
        var foreignNodes = new ArrayList<>(selectedNodes);
        foreignNodes.removeAll(directory.findStartedNodes());
        if (!foreignNodes.isEmpty()) {
            foreignNodes.removeAll(cluster.getLocalNodes());
        }
        if (selectedNodes.isEmpty() || !foreignNodes.isEmpty()) {
            throw new ConfigurationException(
                    "no node is selected, because the nodes run on other machines or from exports; run the command in each host's directory: dir=%s ids=%s"
                            .formatted(
                                    directory.root(),
                                    selectedNodes.isEmpty()
                                            ? cluster.getConfig().getAllNodes()
                                            : foreignNodes));
        }
    }

    boolean hasAnyOption() {
        return !hostNames.isEmpty() || !nodeIds.isEmpty();
    }
}
