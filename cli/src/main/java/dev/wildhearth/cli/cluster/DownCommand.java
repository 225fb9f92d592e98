package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ConsoleProcess;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.nio.file.Files;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops this machine's nodes gracefully. Their data remains.")
final class DownCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            List<NodeId> runningNodes = cluster.findRunningNodes();
            if (runningNodes.isEmpty() && !Files.exists(cluster.getDirectory().getConfigFile())) {
                throw new ConfigurationException(
                        "not a cluster directory: dir=" + cluster.getDirectory().root());
            }
            List<NodeId> nodeIds = selection.selectNodes(cluster, () -> runningNodes).stream()
                    .filter(runningNodes::contains)
                    .toList();
            cluster.stopNodes(nodeIds);
            if (nodeIds.containsAll(runningNodes)) {
                new ConsoleProcess(cluster.getDirectory()).stopProcess();
            }
            directoryOption.getOutput().printf("Stopped %d nodes.%n", nodeIds.size());
        }
    }
}
