package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.ClusterHealth;
import dev.wildhearth.launcher.ConsoleProcess;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops this machine's nodes gracefully. Their data remains.")
final class DownCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Option(names = "--force", description = "Stops replicas even if that leaves the other nodes without a majority.")
    private boolean isForced;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            ClusterDirectory directory = cluster.getDirectory();
            List<NodeId> runningNodes = cluster.findRunningOrSupervisedNodes();
            if (runningNodes.isEmpty() && !Files.exists(directory.getConfigFile())) {
                throw new ConfigurationException("not a cluster directory: dir=" + directory.root());
            }
            var console = new ConsoleProcess(directory);
            var nodeIds = new TreeSet<>(runningNodes);
            if (selection.hasAnyOption() || (directory.findStartedNodes().isEmpty() && !console.isRunning())) {
                nodeIds.retainAll(selection.selectOwnNodes(cluster, cluster::getLocalNodes));
            }
            if (!isForced
                    && nodeIds.stream()
                            .anyMatch(nodeId -> nodeId.role() == Role.LOCK || nodeId.role() == Role.COMMITLOG)) {
                requireRemainingQuorums(cluster, nodeIds);
            }
            cluster.stopNodes(nodeIds);
            if (nodeIds.containsAll(runningNodes)) {
                console.stopProcess();
            }
            directoryOption.getOutput().printf("Stopped %d nodes.%n", nodeIds.size());
        }
    }

    /** Stopping the whole cluster leaves no node that needs a majority. */
    private void requireRemainingQuorums(Cluster cluster, Set<NodeId> nodeIds) {
        ClusterHealth health;
        try {
            ClusterConfig config = cluster.getConfig();
            if (nodeIds.containsAll(config.getAllNodes())) {
                return;
            }
            health = new ClusterHealth(config, cluster.fetchStatuses(config.getAllNodes()), Optional.empty());
        } catch (ConfigurationException e) {
            // Nodes must be stoppable although the cluster file or a key is damaged.
            directoryOption.getOutput().println("Warning: cannot check the majorities: " + e.getMessage());
            return;
        }
        List<String> brokenQuorums = health.listBrokenQuorums(nodeIds);
        if (!brokenQuorums.isEmpty()
                && health.statuses().stream()
                        .anyMatch(status -> status.hasAnswered() && !nodeIds.contains(status.id()))) {
            throw new ClusterException(
                    "this would leave a group without a majority, and stop all edits; use --force to stop the nodes anyway:\n"
                            + String.join("\n", brokenQuorums));
        }
    }
}
