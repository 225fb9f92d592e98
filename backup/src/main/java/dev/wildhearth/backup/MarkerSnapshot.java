package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.RunningPlugins;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The snapshots that the stores of a running cluster keep at a marker. */
public record MarkerSnapshot(Cluster cluster, AdminSession session, long position) implements WorldSnapshot {
    /** The result includes every edit that was saved before this call. */
    public static MarkerSnapshot capture(Cluster cluster) {
        AdminSession session = AdminSession.open(cluster);
        return new MarkerSnapshot(cluster, session, session.holdMarker());
    }

    /** Returns the snapshots at an earlier marker, if the stores still keep them. */
    static Optional<MarkerSnapshot> reopen(Cluster cluster, long position) {
        AdminSession session = AdminSession.open(cluster);
        return session.tryHoldMarker(position)
                ? Optional.of(new MarkerSnapshot(cluster, session, position))
                : Optional.empty();
    }

    @Override
    public WorldSettings world() {
        return session.getWorld();
    }

    @Override
    public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
        return session.exportPage(partition, position, startKey);
    }

    @Override
    public ItemCounter.Subtotal countItems(int partition) {
        return session.countItems(partition, position);
    }

    @Override
    public void copyPlugins(Path outputDirectory) {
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
}
