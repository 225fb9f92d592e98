package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.bench.cluster.DataFiles;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.compare.trial.TrialSettings;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Starts Wildhearth's cluster for a trial. */
final class TrialClusters {
    private TrialClusters() {}

    /** Starts the nodes that have one of {@code roles}. Closing {@code resources} kills them and keeps their logs. */
    static Cluster startCluster(TrialContext context, Set<Role> roles, ResourceStack resources) throws IOException {
        var directory = new ClusterDirectory(context.dataDirectory().resolve("cluster"));
        int replicaCount = TrialContext.REPLICA_COUNT;
        TrialSettings settings = context.settings();
        ClusterConfig config = new ClusterSpec(
                        replicaCount,
                        replicaCount,
                        context.trial().workerCount(),
                        settings.gatewayCount(),
                        settings.storeCount(),
                        settings.basePort(),
                        false,
                        Map.of())
                .createConfig(directory.getConfigFile());
        for (Map.Entry<String, String> field : settings.clusterFields().entrySet()) {
            config = config.withField(field.getKey(), field.getValue());
        }
        ClusterInitializer.initializeCluster(directory.root(), config);
        ComparePlugin.installPlugin(directory);
        List<NodeId> nodeIds = config.getAllNodes().stream()
                .filter(nodeId -> roles.contains(nodeId.role()))
                .toList();
        Path nodeLogDirectory = DurableFiles.getParent(directory.getLogFile(nodeIds.getFirst()));
        resources.<AutoCloseable>addResource(() -> DataFiles.copyDirectory(nodeLogDirectory, context.logDirectory()));
        Cluster cluster = resources.addResource(Cluster.openTemporary(directory));
        cluster.startNodes(nodeIds);
        cluster.waitUntilServing(nodeIds, TrialContext.START_TIMEOUT);
        return cluster;
    }
}
