package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.plugin.PluginActivation;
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
import java.util.function.Supplier;

/**
 * The snapshots that the stores of a running cluster keep at a marker.
 *
 * @param session holds the marker
 * @param readers share the partitions, since a store answers one request of a connection at a time
 */
public record MarkerSnapshot(
        Cluster cluster,
        AdminSession session,
        List<AdminSession> readers,
        long position,
        LogHead head,
        HostTime hostTime,
        PluginActivation plugins)
        implements WorldSnapshot {
    private static final Duration ROLLOUT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(5);
    static final PluginActivation INSTALLED_PLUGINS = new PluginActivation(0, "");

    /** The result includes every edit that was saved before this call. */
    public static MarkerSnapshot capture(Cluster cluster) {
        AdminSession session = AdminSession.open(cluster);
        while (true) {
            PluginActivation plugins = fetchPlugins(cluster, session.fetchLogHead());
            var snapshot = new MarkerSnapshot(
                    cluster,
                    session,
                    List.of(session),
                    session.holdMarker(),
                    session.fetchLogHead(),
                    HostTime.readClocks(),
                    plugins);
            if (fetchPlugins(cluster, snapshot.head).equals(plugins)) {
                return snapshot;
            }
        }
    }

    /** Returns the snapshots of an interrupted backup, if the stores still keep them and its plug-ins are still deployed. */
    static Optional<MarkerSnapshot> reopen(Cluster cluster, Manifest manifest) {
        AdminSession session = AdminSession.open(cluster);
        LogHead head = session.fetchLogHead();
        var snapshot = new MarkerSnapshot(
                cluster,
                session,
                List.of(session),
                manifest.getPosition(),
                head,
                HostTime.readClocks(),
                fetchPlugins(cluster, head));
        return BackupWriter.isSameSnapshot(manifest, snapshot) && session.tryHoldMarker(manifest.getPosition())
                ? Optional.of(snapshot)
                : Optional.empty();
    }

    MarkerSnapshot withReaders(List<AdminSession> newReaders) {
        return new MarkerSnapshot(cluster, session, List.copyOf(newReaders), position, head, hostTime, plugins);
    }

    @Override
    public int getClusterVersion() {
        return readers.stream()
                .mapToInt(AdminSession::getClusterVersion)
                .reduce(session.getClusterVersion(), Math::max);
    }

    @Override
    public long getRolloutNumber() {
        return plugins.rolloutNumber();
    }

    @Override
    public WorldSettings world() {
        return session.getWorld();
    }

    @Override
    public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
        return getReader(partition).exportPage(partition, position, startKey, new PageVoter(world())::mergePages);
    }

    @Override
    public ItemCounter.Subtotal countItems(int partition) {
        return getReader(partition).countItems(partition, position);
    }

    @Override
    public void copyPlugins(Path outputDirectory) {
        if (plugins.rolloutNumber() > 0) {
            new PluginFetcher(cluster).copyVersion(plugins.version(), outputDirectory);
            return;
        }
        RunningPlugins.findPlugins(cluster)
                .ifPresentOrElse(
                        plugins -> plugins.downloadJars(outputDirectory), () -> copyInstalledPlugins(outputDirectory));
    }

    private AdminSession getReader(int partition) {
        return readers.get(partition % readers.size());
    }

    /** With all workers stopped, the jars that they will run are known only if they all start from this directory. */
    private void copyInstalledPlugins(Path outputDirectory) {
        List<NodeId> workers = cluster.getConfig().getNodes(Role.WORKER);
        if (cluster.fetchStatuses(workers).stream().anyMatch(status -> status.state() != NodeStatus.State.DOWN)) {
            throw new ClusterException("no worker answered, so the plug-ins are unknown; start one: ids=" + workers);
        }
        var _ = PluginSnapshot.copyInstalledJars(cluster.getDirectory(), outputDirectory);
    }

    /** Prefers the log's record, because a rollout that the lock service has may not have taken effect yet. */
    private static PluginActivation fetchPlugins(Cluster cluster, LogHead head) {
        if (!head.rolloutStarts().isEmpty()) {
            RolloutStart start = head.rolloutStarts().getLast();
            return new PluginActivation(start.number(), start.version());
        }
        var fetcher = new PluginFetcher(cluster);
        return selectPlugins(
                fetcher.findReplicatedRollout(ROLLOUT_TIMEOUT),
                () -> RunningPlugins.groupWorkers(cluster, WORKER_TIMEOUT).isEmpty()
                        ? Optional.empty()
                        : Optional.of(
                                fetcher.findLatestActivation(WORKER_TIMEOUT).orElse(INSTALLED_PLUGINS)));
    }

    /**
     * Falls back to the workers' latest activation, so that a world whose lock service is lost can be backed up.
     *
     * @param rollout empty if neither the lock service nor the commit log reports it
     * @param latestActivation empty if no worker answers
     */
    static PluginActivation selectPlugins(
            Optional<PluginRollout> rollout, Supplier<Optional<PluginActivation>> latestActivation) {
        if (rollout.isPresent()) {
            return new PluginActivation(rollout.get().number(), rollout.get().version());
        }
        return latestActivation
                .get()
                .orElseThrow(
                        () -> new ClusterException(
                                "the lock service has no leader and no worker answers, so the deployed plug-ins are unknown; start the workers"));
    }
}
