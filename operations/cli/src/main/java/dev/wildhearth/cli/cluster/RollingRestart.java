package dev.wildhearth.cli.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterVersions;
import dev.wildhearth.launcher.JvmOptionCheck;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.RestartTurn;
import dev.wildhearth.node.ClusterSettings;
import dev.wildhearth.node.HeapCheck;
import dev.wildhearth.node.PluginCheck;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.function.DoubleSupplier;

/** Restarts this machine's nodes with this process's release. {@code timeout} applies to each wait. */
record RollingRestart(Cluster cluster, Duration timeout) {
    /** A new process carries this many players without a warm-up. */
    private static final int MIN_REFILLED_PLAYER_COUNT = 200;

    /** Clients that follow no redirect never return. */
    private static final Duration REFILL_TIMEOUT = Duration.ofSeconds(40);

    /** Returns the selected nodes, and fails before any has stopped if one could not start again. */
    List<NodeId> selectNodes(NodeSelection selection) {
        ClusterSettings.validateSections(cluster);
        List<NodeId> nodeIds = selection.selectOwnNodes(cluster, () -> {
            var ownNodes = new TreeSet<>(cluster.getLocalNodes());
            ownNodes.addAll(cluster.findRunningOrSupervisedNodes());
            ownNodes.retainAll(cluster.getConfig().getAllNodes());
            return List.copyOf(ownNodes);
        });
        nodeIds.forEach(
                nodeId -> new HeapCheck(cluster.getConfig(), nodeId).requireFitAfterRestart(cluster.getDirectory()));
        new ClusterVersions(cluster.fetchStatuses(cluster.getConfig().getAllNodes()))
                .requireCompatibleRelease(Release.CURRENT);
        nodeIds.forEach(this::requireSupportedData);
        return nodeIds;
    }

    /** Returns once the node serves again. */
    void restartNode(NodeId nodeId) {
        JvmOptionCheck.requireStartableJvm(cluster.getDirectory(), nodeId);
        if (nodeId.role() == Role.WORKER) {
            PluginCheck.requireLoadablePlugins(cluster.getDirectory(), nodeId);
        }
        if (nodeId.role() == Role.GATEWAY) {
            ClusterSettings.requireReadableKeySets(cluster.getDirectory());
        }
        try (var _ = RestartTurn.acquire(cluster, nodeId, timeout)) {
            // A finalization may have begun since the command's start.
            requireSupportedData(nodeId);
            double previousPlayerCount = fetchPlayerCount(nodeId);
            cluster.stopNodes(List.of(nodeId));
            cluster.startNodes(List.of(nodeId));
            cluster.waitUntilServing(List.of(nodeId), timeout);
            waitForRefill(previousPlayerCount, () -> fetchPlayerCount(nodeId));
        }
    }

    /** The next gateway's players would otherwise all move to this one, before it has compiled its code. */
    static void waitForRefill(double previousPlayerCount, DoubleSupplier playerCount) {
        if (previousPlayerCount >= MIN_REFILLED_PLAYER_COUNT) {
            var _ = Polling.pollUntil(() -> playerCount.getAsDouble() >= 0.75 * previousPlayerCount, REFILL_TIMEOUT);
        }
    }

    private double fetchPlayerCount(NodeId nodeId) {
        return nodeId.role() == Role.GATEWAY
                ? cluster.scrapeMetrics(nodeId)
                        .map(samples -> samples.getSum("wildhearth_gateway_connections"))
                        .orElse(0.0)
                : 0;
    }

    private void requireSupportedData(NodeId nodeId) {
        Path dataDirectory = cluster.getDirectory().getDataDirectory(nodeId);
        if (Files.isDirectory(dataDirectory)) {
            var _ = ClusterVersion.loadFromDisk(Release.CURRENT, new FileDisk(dataDirectory));
        }
    }
}
