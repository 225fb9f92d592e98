package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.plugin.PluginFetcher;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.RunningPlugins;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The snapshots that the stores of a running cluster keep at a marker. */
public record MarkerSnapshot(Cluster cluster, AdminSession session, long position, LogHead head, PluginRollout rollout)
        implements WorldSnapshot {
    private static final Duration ROLLOUT_TIMEOUT = Duration.ofSeconds(30);

    /** The result includes every edit that was saved before this call. */
    public static MarkerSnapshot capture(Cluster cluster) {
        AdminSession session = AdminSession.open(cluster);
        while (true) {
            PluginRollout rollout = fetchRollout(cluster);
            var snapshot = new MarkerSnapshot(cluster, session, session.holdMarker(), session.fetchLogHead(), rollout);
            if (fetchRollout(cluster).number() == rollout.number()) {
                return snapshot;
            }
        }
    }

    /** Returns the snapshots of an interrupted backup, if the stores still keep them and its plug-ins are still deployed. */
    static Optional<MarkerSnapshot> reopen(Cluster cluster, Manifest manifest) {
        AdminSession session = AdminSession.open(cluster);
        var snapshot = new MarkerSnapshot(
                cluster, session, manifest.getPosition(), session.fetchLogHead(), fetchRollout(cluster));
        return BackupWriter.isSameSnapshot(manifest, snapshot) && session.tryHoldMarker(manifest.getPosition())
                ? Optional.of(snapshot)
                : Optional.empty();
    }

    @Override
    public long getRolloutNumber() {
        return rollout.number();
    }

    @Override
    public WorldSettings world() {
        return session.getWorld();
    }

    @Override
    public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
        return session.exportPage(partition, position, startKey, new PageVoter(world())::mergePages);
    }

    @Override
    public ItemCounter.Subtotal countItems(int partition) {
        return session.countItems(partition, position);
    }

    @Override
    public void copyPlugins(Path outputDirectory) {
        if (rollout.number() > 0) {
            new PluginFetcher(cluster).copyVersion(rollout.version(), outputDirectory);
            return;
        }
        RunningPlugins.findPlugins(cluster)
                .ifPresentOrElse(
                        plugins -> plugins.downloadJars(outputDirectory), () -> copyInstalledPlugins(outputDirectory));
    }

    /** With all workers stopped, the jars that they will run are known only if they all start from this directory. */
    private void copyInstalledPlugins(Path outputDirectory) {
        List<NodeId> workers = cluster.getConfig().getNodes(Role.WORKER);
        if (cluster.fetchStatuses(workers).stream().anyMatch(status -> status.state() != NodeStatus.State.DOWN)) {
            throw new ClusterException("no worker answered, so the plug-ins are unknown; start one: ids=" + workers);
        }
        var _ = PluginSnapshot.copyInstalledJars(cluster.getDirectory(), outputDirectory);
    }

    private static PluginRollout fetchRollout(Cluster cluster) {
        return new PluginFetcher(cluster).fetchRollout(ROLLOUT_TIMEOUT);
    }
}
