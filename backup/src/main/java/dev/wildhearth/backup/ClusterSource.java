package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Takes backups of a running cluster. */
public final class ClusterSource implements ChangeSource {
    private static final long DEFAULT_BYTES_PER_STORE_SECOND = 64L << 20;

    /** A store reads one page while the previous ones are sent and compressed. */
    private static final int THREADS_PER_STORE = 3;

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
    public WorldSettings getWorld() {
        return session.getWorld();
    }

    @Override
    public long fetchPosition() {
        return session.fetchLogStatus().position();
    }

    @Override
    public StoreAdminProtocol.AuditPage readChanges(StoreAdminProtocol.ReadChanges request) {
        return session.readChanges(request);
    }

    /** Uses connections of its own, whose end releases the marker and whose pages do not delay those of changes. */
    @Override
    public Manifest writeFullBackup(Path directory) throws IOException {
        try (var connections = new Cluster(cluster.getDirectory())) {
            MarkerSnapshot snapshot = BackupWriter.findInterruptedBackup(directory)
                    .filter(manifest -> manifest.world().equals(getWorld()))
                    .flatMap(manifest -> MarkerSnapshot.reopen(connections, manifest.getPosition()))
                    .orElseGet(() -> MarkerSnapshot.capture(connections));
            return new BackupWriter(snapshot, cluster.getDirectory(), bytesPerSecond, getThreadCount(), progress)
                    .writeBackup(directory);
        }
    }

    @Override
    public int getThreadCount() {
        return THREADS_PER_STORE * countStores(cluster);
    }

    private static int countStores(Cluster cluster) {
        return cluster.getConfig().getNodes(Role.CHUNKSTORE).size();
    }
}
