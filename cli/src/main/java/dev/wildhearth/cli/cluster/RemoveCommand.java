package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeListEditor;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "remove",
        description =
                "Unlists a node, waits until the cluster no longer needs it, and stops it if it runs on this machine.")
final class RemoveCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node.")
    private @Nullable NodeId nodeIdOption;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "1h",
            description = "How long to wait. Repeat the command to continue waiting.")
    private Duration timeout = Duration.ZERO;

    @Override
    public void run() {
        NodeId nodeId = requireNonNull(nodeIdOption);
        PrintWriter output = directoryOption.getOutput();
        try (Cluster cluster = directoryOption.openCluster()) {
            boolean wasUnlisted = cluster.getConfig().findNode(nodeId).isEmpty()
                    && Files.exists(cluster.getDirectory().getCredentialFile(nodeId));
            if (!wasUnlisted) {
                new NodeListEditor(cluster.getDirectory()).removeNode(nodeId);
            }
            output.printf("Unlisted %s. Draining starts once every host has the new cluster.yaml.%n", nodeId);
            Polling.waitUntil(
                    createDrainCheck(cluster, nodeId),
                    timeout,
                    () -> "the cluster still needs the node, so keep it running: id=" + nodeId);
            boolean runsHere = cluster.findPid(nodeId).isPresent();
            cluster.stopNodes(List.of(nodeId));
            output.println(
                    runsHere
                            ? "Stopped %s.".formatted(nodeId)
                            : "%s can be stopped with `cluster down --id` on its host.".formatted(nodeId));
        }
    }

    private static BooleanSupplier createDrainCheck(Cluster cluster, NodeId nodeId) {
        return switch (nodeId.role()) {
            case LOCK, COMMITLOG -> () -> hasListedMembers(cluster, nodeId.role());
            case CHUNKSTORE ->
                () -> cluster.fetchLogStatus()
                        .filter(status -> status.isDrained(nodeId))
                        .isPresent();
            case WORKER, GATEWAY, ADMIN -> () -> true;
        };
    }

    /** Returns whether every listed replica has read the new list, and has committed it as the group's members. */
    private static boolean hasListedMembers(Cluster cluster, Role role) {
        List<NodeId> replicas = cluster.getConfig().getNodes(role);
        return replicas.stream()
                .allMatch(replica -> cluster.scrapeMetrics(replica)
                        .filter(metrics -> metrics.getSum("wildhearth_raft_members") == replicas.size()
                                && metrics.getSum("wildhearth_raft_membership_mismatch") == 0
                                && metrics.getSum("wildhearth_raft_recovering") == 0)
                        .isPresent());
    }
}
