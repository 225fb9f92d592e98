package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ConsoleProcess;
import dev.wildhearth.launcher.StopTurn;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops this machine's nodes gracefully. Their data remains.")
final class DownCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Option(names = "--force", description = "Stops the nodes even if the others may then save no edits.")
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
            try (var _ = isForced ? null : acquireTurn(cluster, nodeIds)) {
                cluster.stopNodes(nodeIds);
            }
            if (nodeIds.containsAll(runningNodes)) {
                console.stopProcess();
            }
            directoryOption.getOutput().printf("Stopped %d nodes.%n", nodeIds.size());
        }
    }

    /** Nodes must be stoppable although the cluster file or a key is damaged, or the disk is full. */
    private @Nullable StopTurn acquireTurn(Cluster cluster, Set<NodeId> nodeIds) {
        try {
            return StopTurn.acquire(cluster, nodeIds);
        } catch (ConfigurationException | UncheckedIOException e) {
            directoryOption.getOutput().println("Warning: cannot check the majorities: " + e.getMessage());
            return null;
        }
    }
}
