package dev.wildhearth.cli.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.ClusterVersions;
import dev.wildhearth.launcher.ConsoleProcess;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.node.PluginCheck;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.operations.VersionStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;

/** Keeps no state: each node's status tells whether it has been moved, so an interrupted command can be repeated. */
@Command(
        name = "upgrade",
        description =
                "Moves this machine's nodes, one at a time, to the release that runs this command. Until `cluster finalize`, that may be the previous one.")
final class UpgradeCommand extends RollingCommand {
    /** A node that does not serve would block its peers' turns. A leader hands over only once if it is last. */
    private static final Comparator<NodeStatus> RESTART_ORDER = Comparator.<NodeStatus, Boolean>comparing(
                    status -> status.state().isSettled())
            .thenComparing(status -> status.id().role())
            .thenComparing(NodeStatus::leader);

    @Override
    void restartNodes(RollingRestart restart, List<NodeId> nodeIds) {
        Cluster cluster = restart.cluster();
        PluginCheck.requireLoadableDeployments(
                cluster.getDirectory(),
                nodeIds.stream().filter(id -> id.role() == Role.WORKER).toList());
        // Refused nodes serve nobody, and two of one role would wait for each other's turn.
        cluster.stopNodes(fetchVersions(cluster).listRefusedNodes().stream()
                .filter(nodeIds::contains)
                .toList());
        // An interrupted command may have left a node stopped. Starting it needs no turn.
        cluster.startNodes(nodeIds);
        cluster.waitUntilStarted(nodeIds, restart.timeout());
        for (NodeStatus status :
                cluster.fetchStatuses(nodeIds).stream().sorted(RESTART_ORDER).toList()) {
            moveNode(restart, status.id());
        }
        restartConsole(new ConsoleProcess(cluster.getDirectory()));
        getOutput().printf("%d nodes run release %s.%n", nodeIds.size(), Release.CURRENT.name());
        fetchVersions(cluster)
                .describePendingStep()
                .ifPresent(step -> getOutput().println("Next: " + step));
    }

    private static ClusterVersions fetchVersions(Cluster cluster) {
        return new ClusterVersions(cluster.fetchStatuses(cluster.getConfig().getAllNodes()));
    }

    private void moveNode(RollingRestart restart, NodeId nodeId) {
        Cluster cluster = restart.cluster();
        if (runsOwnBuild(waitForAnswer(cluster, nodeId))) {
            cluster.waitUntilServing(List.of(nodeId), restart.timeout());
            return;
        }
        restart.restartNode(nodeId);
        NodeStatus status = waitForAnswer(cluster, nodeId);
        if (!runsOwnBuild(status)) {
            throw new ClusterException(
                    "the node's supervisor has started another build; point its unit at this one, and repeat the command: id=%s library_directory=%s expected_library_directory=%s"
                            .formatted(
                                    nodeId,
                                    status.versionStatus()
                                            .map(VersionStatus::libraryDirectory)
                                            .orElse("unknown"),
                                    VersionStatus.LIBRARY_DIRECTORY));
        }
        getOutput().printf("Moved %s.%n", nodeId);
    }

    /** Gives a starting node some time. One that stays silent is restarted, since its build is unknown. */
    private static NodeStatus waitForAnswer(Cluster cluster, NodeId nodeId) {
        var _ = Polling.pollUntil(
                () -> cluster.fetchStatus(nodeId).state() != NodeStatus.State.UNREACHABLE, Duration.ofSeconds(30));
        return cluster.fetchStatus(nodeId);
    }

    private static boolean runsOwnBuild(NodeStatus status) {
        return status.state() != NodeStatus.State.STOPPING
                && status.versionStatus().filter(VersionStatus::isOwnBuild).isPresent();
    }

    /** A console of the previous release could not connect after the finalization. */
    private void restartConsole(ConsoleProcess console) {
        console.findAddress().filter(_ -> console.isRunning()).ifPresent(address -> {
            console.stopProcess();
            getOutput().println("Console: " + console.startInBackground(address.getPort()));
        });
    }
}
