package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.launcher.plugin.PluginFetcher;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.RunningPlugins;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Takes backups of a running cluster. */
public final class ClusterSource implements ChangeSource {
    private static final long DEFAULT_BYTES_PER_STORE_SECOND = 64L << 20;

    /** A store reads one page while the previous ones are sent and compressed. */
    private static final int THREADS_PER_STORE = 4;

    /** One event loop decrypts and decodes about 600 MiB/s. */
    private static final int READER_COUNT = Math.clamp(ParallelTasks.CORE_COUNT / 2, 1, 4);

    /** Each page is read from a majority of its copies. */
    private static final int READ_COPY_COUNT = PartitionMap.COPY_COUNT / 2 + 1;

    private static final Duration PLUGIN_TIMEOUT = Duration.ofSeconds(5);

    /** A silent worker delays every change file by this time until the first deployment. */
    private static final Duration INSTALLED_PLUGIN_TIMEOUT = Duration.ofSeconds(1);

    private final Cluster cluster;
    private final AdminSession session;
    private final long bytesPerSecond;
    private final ProgressListener progress;

    /** {@code bytesPerSecond} limits the rate of a full backup. */
    public ClusterSource(Cluster cluster, OptionalLong bytesPerSecond, ProgressListener progress) {
        this.cluster = cluster;
        this.progress = progress;
        this.bytesPerSecond = bytesPerSecond.orElse(DEFAULT_BYTES_PER_STORE_SECOND * countStores(cluster));
        session = AdminSession.open(cluster);
    }

    @Override
    public int getClusterVersion() {
        return session.getClusterVersion();
    }

    @Override
    public WorldSettings getWorld() {
        return session.getWorld();
    }

    @Override
    public ClusterDirectory getDirectory() {
        return cluster.getDirectory();
    }

    @Override
    public LogHead fetchHead() {
        return session.fetchLogHead();
    }

    @Override
    public List<ArrivalTime> fetchArrivalTimes(long afterPosition, long endPosition) {
        return session.fetchArrivalTimes(afterPosition, endPosition);
    }

    @Override
    public HostTime readHostTime() {
        return HostTime.readClocks();
    }

    @Override
    public Set<Long> readErasedPlayerIds() {
        return session.readErasedPlayers().playerIds();
    }

    @Override
    public Optional<PluginActivation> findUnrecordedPlugins(LogHead head, PluginActivation known) {
        if (head.rolloutStarts().isEmpty()) {
            PluginRollout rollout = fetchRollout();
            if (rollout.number() > 0) {
                return Optional.of(new PluginActivation(rollout.number(), rollout.version()))
                        .filter(activation -> !activation.equals(known));
            }
        } else if (head.rolloutStarts().getLast().number() > 0) {
            return Optional.empty();
        }
        // Workers that differ are being restarted with other jars, which count once all run them.
        var jarLists =
                RunningPlugins.groupWorkers(cluster, INSTALLED_PLUGIN_TIMEOUT).keySet();
        return jarLists.stream()
                .map(PluginProtocol::computeVersion)
                .filter(version -> jarLists.size() == 1 && !version.equals(known.version()))
                .findFirst()
                // The workers may already run a deployment that follows the head.
                .filter(_ -> fetchRollout().number() == 0)
                .map(version -> new PluginActivation(0, version));
    }

    @Override
    public void copyPlugins(String version, Path outputDirectory) {
        new PluginFetcher(cluster).copyVersion(version, outputDirectory);
    }

    @Override
    public StoreAdminProtocol.AuditPage readChanges(StoreAdminProtocol.ReadChanges request) {
        return session.readChanges(request);
    }

    public Manifest writeFullBackup(Path directory) throws IOException {
        return writeFullBackup(directory, QualifiedPosition.NONE);
    }

    /** Uses connections of its own, whose end releases the marker and whose pages do not delay those of changes. */
    @Override
    public Manifest writeFullBackup(Path directory, QualifiedPosition predecessor) throws IOException {
        try (var connections = new Cluster(cluster.getDirectory());
                var resources = new ResourceStack()) {
            MarkerSnapshot snapshot = BackupWriter.findResumableBackup(directory, getDirectory(), readHostTime())
                    .filter(interrupted -> interrupted.world().equals(getWorld()))
                    .flatMap(interrupted -> MarkerSnapshot.reopen(connections, interrupted))
                    .orElseGet(() -> MarkerSnapshot.capture(connections));
            ChangeWriter.requireWitness(snapshot.head(), predecessor);
            var readers = new ArrayList<>(List.of(snapshot.session()));
            while (readers.size() < READER_COUNT) {
                var readerConnections = new Cluster(cluster.getDirectory());
                resources.addResource(readerConnections);
                readers.add(AdminSession.open(readerConnections));
            }
            Manifest manifest = new BackupWriter(
                            snapshot.withReaders(readers),
                            cluster.getDirectory(),
                            bytesPerSecond / READ_COPY_COUNT,
                            getThreadCount(),
                            progress)
                    .writeBackup(directory);
            copyErasures();
            return manifest;
        }
    }

    /** A restore trusts the list of the directory that the backup names. Without one, it asks the operator. */
    private void copyErasures() {
        try {
            Set<Long> erasedIds = readErasedPlayerIds();
            ErasureList.updateList(
                    getDirectory().root(), getWorld().instanceId(), list -> list.withConfirmedIds(erasedIds));
        } catch (UncheckedIOException | ConfigurationException | ClusterException e) {
            LoggerFactory.getLogger(ClusterSource.class).warn("cannot update the list of erasures: {}", e.getMessage());
        }
    }

    @Override
    public int getThreadCount() {
        return THREADS_PER_STORE * countStores(cluster);
    }

    private static int countStores(Cluster cluster) {
        return cluster.getConfig().getNodes(Role.CHUNKSTORE).size();
    }

    private PluginRollout fetchRollout() {
        return new PluginFetcher(cluster)
                .findReplicatedRollout(PLUGIN_TIMEOUT)
                .orElseThrow(() -> new ClusterException(
                        "neither the lock service nor the commit log reports the deployed plug-ins"));
    }
}
