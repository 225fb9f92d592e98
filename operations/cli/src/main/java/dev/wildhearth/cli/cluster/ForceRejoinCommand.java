package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.FileDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "force-rejoin",
        description = "Lets a stopped lock or commit log replica vote at its next start without catching up first.")
final class ForceRejoinCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The replica.")
    private @Nullable NodeId nodeIdOption;

    @Option(
            names = "--accept-data-loss",
            description = "Confirms that saved edits may be lost if this replica's disk is old or empty.")
    private boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.getDirectory();
        NodeId nodeId =
                directory.loadConfig().getNode(requireNonNull(nodeIdOption)).id();
        if (nodeId.role() != Role.LOCK && nodeId.role() != Role.COMMITLOG) {
            throw new ConfigurationException("id must be a lock or commitlog replica: id=" + nodeId);
        }
        if (!acceptsDataLoss) {
            throw new ConfigurationException(
                    "if the disk of %s was restored, rolled back or emptied, this can lose saved edits and granted leases; confirm with --accept-data-loss"
                            .formatted(nodeId));
        }
        try (Cluster cluster = directoryOption.openCluster()) {
            NodeSelection.requireOwnNodes(cluster, List.of(nodeId));
        }
        try (var _ = directory.lockDataDirectory(nodeId)) {
            RaftReplicaFactory.overrideRejoin(
                    new FileDisk(directory.getDataDirectory(nodeId)),
                    directory.loadConfig().getWorldInstanceId(),
                    nodeId.role());
        }
        directoryOption.getOutput().printf("%s will vote at its next start.%n", nodeId);
        return 0;
    }
}
