package dev.wildhearth.runtime;

import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the cluster version. A node that has <em>prepared</em> version N never starts again with a release
 * that lacks N. One that has <em>activated</em> N may encode its additions.
 *
 * <p>{@code cluster finalize} activates N only after every listed node has prepared it. From there N spreads like a
 * Lamport clock: each connection announces it ahead of the next message, and the receiver activates it durably before it
 * decodes that message. So a wiped, rolled-back or added node has N before it holds any data of N, and a node may always
 * pass on or store what it has received.
 *
 * <p>A tool can outlive the disks from which it has learned a version, so it spreads none. It announces only the version that
 * a message needs, and a node refuses that message instead of activating the version.
 *
 * <p>Changes run on the event loop. They block it for one sync of the directory, twice for each version.
 */
public final class ClusterVersion implements VersionGate.Policy {
    /** What a connection tells its peer. Releases that cannot work together exchange it, so it can never be extended. */
    public record Announcement(Release release, int activeVersion) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterVersion.class);

    private final Release release;

    /** Null in a tool, which stores nothing. */
    private final @Nullable VersionFiles files;

    private volatile Announcement announcement;
    private volatile int activeVersion;
    private volatile int preparedVersion;
    private volatile boolean areWritesDeferred;

    /** In a tool, the highest version that was required since {@link #startMessage}. Only the event loop uses it. */
    private int messageVersion = VersionGate.BASE_VERSION;

    /** In a tool, the latest announcement of each replica of the commit log. Only the event loop uses it. */
    private final Map<NodeId, Integer> versionsByLogReplica = new HashMap<>();

    /** Why this node cannot follow the cluster version that a peer has announced. */
    private volatile @Nullable String problem;

    private ClusterVersion(Release release, @Nullable VersionFiles files, int preparedVersion, int activeVersion) {
        this.release = release;
        this.files = files;
        this.preparedVersion = preparedVersion;
        this.activeVersion = activeVersion;
        announcement = new Announcement(release, activeVersion);
    }

    public static ClusterVersion createForTool(Release release) {
        return new ClusterVersion(release, null, VersionGate.BASE_VERSION, VersionGate.BASE_VERSION);
    }

    /** Throws {@link ConfigurationException}, and changes nothing, if {@code release} cannot run on {@code disk}. */
    public static ClusterVersion loadFromDisk(Release release, Disk disk) {
        var files = new VersionFiles(disk);
        try {
            List<String> fileNames = disk.listFiles();
            int preparedVersion = VersionFiles.findPreparedVersion(fileNames);
            int activeVersion = VersionFiles.findActiveVersion(fileNames);
            // An empty directory has the base version, and takes the cluster's from its peers.
            if (preparedVersion > release.maxClusterVersion()
                    || (activeVersion > VersionGate.BASE_VERSION && !release.supportsVersion(activeVersion))) {
                throw new ConfigurationException(("this release does not support the data directory's cluster version: "
                                + "release=%s supported_versions=%s prepared_version=%d cluster_version=%d")
                        .formatted(release.name(), release.formatRange(), preparedVersion, activeVersion));
            }
            if (preparedVersion > VersionGate.BASE_VERSION) {
                // The previous process may have ended between a file's creation and the sync.
                disk.syncDirectory();
            }
            return new ClusterVersion(release, files, preparedVersion, activeVersion);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the cluster version: " + e, e);
        }
    }

    public int getActiveVersion() {
        return activeVersion;
    }

    public int getPreparedVersion() {
        return preparedVersion;
    }

    /** Returns the announcement that opens a connection. */
    public Announcement getAnnouncement() {
        return announcement;
    }

    /** Call it on the event loop, before a message is encoded. */
    public void startMessage() {
        if (isTool()) {
            messageVersion = VersionGate.BASE_VERSION;
        }
    }

    /** Returns the announcement that must precede the message that was encoded since {@link #startMessage}. */
    public Announcement getMessageAnnouncement() {
        return isTool() ? new Announcement(release, messageVersion) : announcement;
    }

    public List<String> listProblems() {
        String currentProblem = problem;
        return currentProblem == null ? List.of() : List.of(currentProblem);
    }

    @Override
    public void requireVersion(int requiredVersion, String feature) {
        if (requiredVersion > getActiveVersion()) {
            throw new ClusterVersionException(feature, requiredVersion, getActiveVersion());
        }
        if (isTool()) {
            messageVersion = Math.max(messageVersion, requiredVersion);
        }
    }

    /** Durably prepares {@code version}, which the release must support. */
    public void prepareVersion(int version) throws IOException {
        if (version > preparedVersion) {
            requireSupport(version);
            if (areWritesDeferred) {
                throw new IOException("the data directory is not yet known to belong to this world");
            }
            if (files != null) {
                files.writePreparedVersion(version);
            }
            preparedVersion = version;
        }
    }

    /** Durably activates {@code version}. The caller must know that every listed node has prepared it. */
    public void activateVersion(int version) throws IOException {
        if (version > getActiveVersion()) {
            requireSupport(version);
            if (files != null && !areWritesDeferred) {
                files.writeActiveVersion(version);
                LOGGER.info("activated: cluster_version={}", version);
            }
            preparedVersion = Math.max(preparedVersion, version);
            if (!isTool()) {
                announcement = new Announcement(release, version);
            }
            activeVersion = version;
            problem = null;
        }
    }

    /**
     * Keeps an activated version in memory until {@link #resumeWrites}, for a directory that may belong to another world.
     * Returned to that world, a marked directory would activate the version there. The node must store no data meanwhile.
     */
    public void deferWrites() {
        areWritesDeferred = true;
    }

    /** Durably stores the version that was activated since {@link #deferWrites}. */
    public void resumeWrites() throws IOException {
        if (areWritesDeferred && files != null) {
            files.writeActiveVersion(getActiveVersion());
        }
        areWritesDeferred = false;
    }

    /** Adopts a higher version of a node. Returns the reason for which this side and {@code peer} cannot exchange messages, if any. */
    public Optional<String> receiveAnnouncement(NodeId peer, Announcement received) {
        if (!isTool() && peer.role() == Role.ADMIN && received.activeVersion() > getActiveVersion()) {
            return Optional.of("a tool needs a higher cluster version: peer=%s required_version=%d cluster_version=%d"
                    .formatted(peer, received.activeVersion(), getActiveVersion()));
        }
        if (isTool() && peer.role() == Role.COMMITLOG) {
            followRollback(peer, received.activeVersion());
        }
        int version = Math.max(announcement.activeVersion(), received.activeVersion());
        Release peerRelease = received.release();
        if (!release.supportsVersion(version)) {
            String reason = ("this release does not support the cluster version: "
                            + "release=%s supported_versions=%s cluster_version=%d peer=%s peer_release=%s")
                    .formatted(release.name(), release.formatRange(), version, peer, peerRelease.name());
            problem = reason;
            return Optional.of(reason);
        }
        if (!peerRelease.supportsVersion(version)) {
            return Optional.of(("the peer's release does not support the cluster version: "
                            + "peer=%s peer_release=%s peer_supported_versions=%s cluster_version=%d release=%s")
                    .formatted(peer, peerRelease.name(), peerRelease.formatRange(), version, release.name()));
        }
        try {
            activateVersion(version);
            return Optional.empty();
        } catch (IOException e) {
            String reason = "cannot store the cluster version: cluster_version=%d cause=%s".formatted(version, e);
            problem = reason;
            return Optional.of(reason);
        }
    }

    /** Lowers a tool's version once most of the log's replicas have returned to {@code version}. One alone may be wiped. */
    private void followRollback(NodeId replica, int version) {
        Integer previousVersion = versionsByLogReplica.put(replica, version);
        long replicaCount = versionsByLogReplica.values().stream()
                .filter(announced -> announced == version)
                .count();
        if (previousVersion != null
                && previousVersion > version
                && replicaCount > Math.max(1, versionsByLogReplica.size() / 2)) {
            activeVersion = version;
        }
    }

    private boolean isTool() {
        return files == null;
    }

    private void requireSupport(int version) {
        if (!release.supportsVersion(version)) {
            throw new IllegalArgumentException(
                    "this release does not support the version: release=%s supported_versions=%s version=%d"
                            .formatted(release.name(), release.formatRange(), version));
        }
    }
}
