package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.launcher.NodeListEditor;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.plugin.PluginFetcher;
import dev.wildhearth.launcher.plugin.PluginQuorum;
import dev.wildhearth.launcher.plugin.RunningPlugins;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "remove",
        description =
                "Marks a node as retiring, waits until the cluster no longer needs it, unlists it, and stops it if it runs on this machine.")
final class RemoveCommand implements Runnable {
    private static final Duration ROLLOUT_TIMEOUT = Duration.ofSeconds(3);

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--id",
            required = true,
            paramLabel = "ID",
            split = ",",
            description = "The node, or several. Two replicas shrink a group of 5 to 3.")
    private final List<NodeId> nodeIds = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "1h",
            description = "How long to wait. Repeat the command to continue waiting.")
    private Duration timeout = Duration.ZERO;

    @Override
    public void run() {
        PrintWriter output = directoryOption.getOutput();
        try (Cluster cluster = directoryOption.openCluster()) {
            var editor = new NodeListEditor(cluster.getDirectory());
            List<NodeId> listedIds = nodeIds.stream()
                    .filter(nodeId -> !wasUnlisted(cluster, nodeId))
                    .toList();
            editor.retireNodes(listedIds);
            directoryOption.printZoneWarnings(cluster.getConfig());
            for (NodeId nodeId : nodeIds) {
                output.println(
                        listedIds.contains(nodeId)
                                ? "Retiring %s. Draining starts once every host has the new cluster.yaml."
                                        .formatted(nodeId)
                                : "%s is already unlisted. Waiting for the running cluster to confirm that it is not needed."
                                        .formatted(nodeId));
            }
            Polling.waitUntil(
                    () -> nodeIds.stream().allMatch(nodeId -> isDrained(cluster, nodeId)),
                    timeout,
                    () -> listedIds.isEmpty()
                            ? "the node is unlisted, but the cluster has not confirmed that it is not needed; check `cluster status`: id="
                                    + nodeIds
                            : "the cluster still needs the node, which stays listed as retiring: id=" + listedIds);
            editor.unlistNodes(listedIds);
            for (NodeId nodeId : nodeIds) {
                boolean runsHere = cluster.findPid(nodeId).isPresent();
                cluster.stopNodes(List.of(nodeId));
                output.printf("Unlisted %s.%n", nodeId);
                output.println(
                        runsHere
                                ? "Stopped %s.".formatted(nodeId)
                                : "%s can be stopped with `cluster down --id` on its host.".formatted(nodeId));
            }
        }
    }

    /** Returns whether an earlier run of the command has unlisted the node, and may have ended before stopping it. */
    private static boolean wasUnlisted(Cluster cluster, NodeId nodeId) {
        return cluster.getConfig().findNode(nodeId).isEmpty()
                && Files.exists(cluster.getDirectory().getCredentialFile(nodeId));
    }

    private static boolean isDrained(Cluster cluster, NodeId nodeId) {
        return switch (nodeId.role()) {
            case LOCK -> hasReplicaRetired(cluster, nodeId) && !holdsRequiredPlugins(cluster, nodeId);
            case COMMITLOG -> hasReplicaRetired(cluster, nodeId);
            case CHUNKSTORE ->
                cluster.fetchLogStatus()
                        .filter(status -> status.isDrained(nodeId))
                        .isPresent();
            case WORKER -> !holdsRequiredPlugins(cluster, nodeId);
            case GATEWAY, ADMIN -> true;
        };
    }

    /** Returns whether {@code nodeId} has deployed plug-ins that no majority of the remaining lock replicas can store. */
    private static boolean holdsRequiredPlugins(Cluster cluster, NodeId nodeId) {
        var quorum = new PluginQuorum(cluster, cluster.getConfig().getTargetNodes(Role.LOCK));
        return new PluginFetcher(cluster)
                .findRollout(ROLLOUT_TIMEOUT)
                .map(rollout -> rollout.listVersions().stream()
                        .filter(version -> RunningPlugins.findVersion(
                                        cluster.getAdminContext(), List.of(nodeId), version)
                                .isPresent())
                        .anyMatch(version -> !quorum.tryStoreVersion(version)))
                // A worker can also be removed from a stopped cluster.
                .orElse(nodeId.role() == Role.LOCK);
    }

    /** Returns whether a majority of the remaining replicas answers, and all that do have the new file and members. */
    private static boolean hasReplicaRetired(Cluster cluster, NodeId nodeId) {
        List<NodeId> replicas = cluster.getConfig().getTargetNodes(nodeId.role());
        List<MetricSamples> answers = replicas.stream()
                .flatMap(replica -> cluster.scrapeMetrics(replica).stream())
                .filter(metrics -> metrics.getSum("wildhearth_raft_members") > 0
                        && metrics.getSum("wildhearth_raft_recovering") == 0)
                .toList();
        boolean wasUnlisted = wasUnlisted(cluster, nodeId);
        return answers.size() > replicas.size() / 2
                && answers.stream()
                        .allMatch(metrics -> metrics.getSum("wildhearth_raft_membership_mismatch") == 0
                                && (wasUnlisted
                                        || metrics.getSum("wildhearth_raft_retired", "replica", nodeId.toString())
                                                == 1));
    }
}
