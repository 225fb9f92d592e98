package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.node.ClusterSettings;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
            for (NodeId nodeId : selection.selectNodes(cluster, cluster::getLocalNodes)) {
                var peers = new ArrayList<>(cluster.getConfig().getNodes(nodeId.role()));
                peers.remove(nodeId);
                cluster.waitUntilServing(peers, timeout);
                cluster.stopNodes(List.of(nodeId));
                cluster.startNodes(List.of(nodeId));
                cluster.waitUntilServing(List.of(nodeId), timeout);
                directoryOption.getOutput().printf("Restarted %s.%n", nodeId);
            }
        }
    }
}
