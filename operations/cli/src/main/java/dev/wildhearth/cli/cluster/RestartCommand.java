package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.JvmOptionCheck;
import dev.wildhearth.launcher.RestartTurn;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.node.HeapCheck;
import dev.wildhearth.node.PluginCheck;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = "Restarts this machine's nodes one at a time, each while all others of its role serve.")
final class RestartCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "5m",
            description = "How long to wait at each node.")
    private Duration timeout = Duration.ZERO;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            ClusterSettings.validateSections(cluster);
            List<NodeId> nodeIds = selection.selectOwnNodes(cluster, () -> {
                var ownNodes = new TreeSet<>(cluster.getLocalNodes());
                ownNodes.addAll(cluster.findRunningOrSupervisedNodes());
                ownNodes.retainAll(cluster.getConfig().getAllNodes());
                return List.copyOf(ownNodes);
            });
            nodeIds.forEach(nodeId ->
                    new HeapCheck(cluster.getConfig(), nodeId).requireFitAfterRestart(cluster.getDirectory()));
            for (NodeId nodeId : nodeIds) {
                restartNode(cluster, cluster.getConfig().getNode(nodeId).id());
                directoryOption.getOutput().printf("Restarted %s.%n", nodeId);
            }
        }
    }

    private void restartNode(Cluster cluster, NodeId nodeId) {
        JvmOptionCheck.requireStartableJvm(cluster.getDirectory(), nodeId);
        if (nodeId.role() == Role.WORKER) {
            PluginCheck.requireLoadablePlugins(cluster.getDirectory(), nodeId);
        }
        if (nodeId.role() == Role.GATEWAY) {
            ClusterSettings.requireReadableKeySets(cluster.getDirectory());
        }
        try (var _ = RestartTurn.acquire(cluster, nodeId, timeout)) {
            cluster.stopNodes(List.of(nodeId));
            cluster.startNodes(List.of(nodeId));
            cluster.waitUntilServing(List.of(nodeId), timeout);
        }
    }
}
