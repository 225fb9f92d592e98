package dev.wildhearth.cli.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterVersions;
import dev.wildhearth.launcher.JvmOptionCheck;
import dev.wildhearth.launcher.RestartTurn;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.node.HeapCheck;
import dev.wildhearth.node.PluginCheck;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;

/** Restarts this machine's nodes with this process's release. {@code timeout} applies to each wait. */
record RollingRestart(Cluster cluster, Duration timeout) {
    /** Returns the selected nodes, and fails before any has stopped if one could not start again. */
    List<NodeId> selectNodes(NodeSelection selection) {
        ClusterSettings.validateSections(cluster);
        List<NodeId> nodeIds = selection.selectOwnNodes(cluster, () -> {
            var ownNodes = new TreeSet<>(cluster.getLocalNodes());
            ownNodes.addAll(cluster.findRunningOrSupervisedNodes());
            ownNodes.retainAll(cluster.getConfig().getAllNodes());
            return List.copyOf(ownNodes);
        });
        nodeIds.forEach(
                nodeId -> new HeapCheck(cluster.getConfig(), nodeId).requireFitAfterRestart(cluster.getDirectory()));
        new ClusterVersions(cluster.fetchStatuses(cluster.getConfig().getAllNodes()))
                .requireCompatibleRelease(Release.CURRENT);
        nodeIds.forEach(this::requireSupportedData);
        return nodeIds;
    }

    /** Returns once the node serves again. */
    void restartNode(NodeId nodeId) {
        JvmOptionCheck.requireStartableJvm(cluster.getDirectory(), nodeId);
        if (nodeId.role() == Role.WORKER) {
            PluginCheck.requireLoadablePlugins(cluster.getDirectory(), nodeId);
        }
        if (nodeId.role() == Role.GATEWAY) {
            ClusterSettings.requireReadableKeySets(cluster.getDirectory());
        }
        try (var _ = RestartTurn.acquire(cluster, nodeId, timeout)) {
            // A finalization may have begun since the command's start.
            requireSupportedData(nodeId);
            cluster.stopNodes(List.of(nodeId));
            cluster.startNodes(List.of(nodeId));
            cluster.waitUntilServing(List.of(nodeId), timeout);
        }
    }

    private void requireSupportedData(NodeId nodeId) {
        Path dataDirectory = cluster.getDirectory().getDataDirectory(nodeId);
        if (Files.isDirectory(dataDirectory)) {
            var _ = ClusterVersion.loadFromDisk(Release.CURRENT, new FileDisk(dataDirectory));
        }
    }
}
