package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.commitlog.RollbackAcceptance;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.FileDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-rollback",
        description =
                "Lets stopped commit log replicas whose disks were rolled back continue from the chunk stores' copies.")
final class AcceptRollbackCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--id",
            required = true,
            split = ",",
            paramLabel = "ID",
            description = "This host's commit log replicas.")
    private List<NodeId> nodeIds = new ArrayList<>();

    @Option(
            names = "--accept-partial-edits",
            description = "Continues even if partitions end at different positions, which can lose or duplicate items.")
    private boolean acceptsPartialEdits;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.getDirectory();
        for (NodeId nodeId : nodeIds) {
            if (directory.loadConfig().getNode(nodeId).id().role() != Role.COMMITLOG) {
                throw new ConfigurationException("id must be a commitlog replica: id=" + nodeId);
            }
        }
        try (Cluster cluster = directoryOption.openCluster()) {
            NodeSelection.requireOwnNodes(cluster, nodeIds);
        }
        for (NodeId nodeId : nodeIds) {
            try (var _ = directory.lockDataDirectory(nodeId)) {
                RollbackAcceptance.writeRequest(new FileDisk(directory.getDataDirectory(nodeId)), acceptsPartialEdits);
            }
            directoryOption.getOutput().printf("%s will continue from the chunk stores at its next start.%n", nodeId);
        }
        return 0;
    }
}
