package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A running world, as a continuous backup reads it. All methods may block, and any thread may call them. */
public interface ChangeSource {
    WorldSettings getWorld();

    /** Returns the directory with the administrator's credential. */
    ClusterDirectory getDirectory();

    /** The result includes every edit that was saved before this call. */
    LogHead fetchHead();

    /** Returns the times that the log still has of the positions above {@code afterPosition}, up to {@code endPosition}. */
    List<ArrivalTime> fetchArrivalTimes(long afterPosition, long endPosition);

    /** Returns a cluster version that is at least that of every change read so far. */
    int getClusterVersion();

    HostTime readHostTime();

    Set<Long> readErasedPlayerIds();

    /**
     * Returns the current plug-ins if {@code head} does not name them and they differ from {@code known}: jars that were
     * installed without a deployment, or a deployment from before the log's first record of one.
     */
    Optional<PluginActivation> findUnrecordedPlugins(LogHead head, PluginActivation known);

    /** Writes the jars of {@code version} into the empty {@code outputDirectory}. */
    void copyPlugins(String version, Path outputDirectory);

    /** The page's {@code trimmedPosition} exceeds the request's {@code afterPosition} only if no copy has the changes. */
    StoreAdminProtocol.AuditPage readChanges(StoreAdminProtocol.ReadChanges request);

    /** Writes a full backup, or continues an interrupted one, unless the log no longer has {@code predecessor}. */
    Manifest writeFullBackup(Path directory, QualifiedPosition predecessor) throws IOException;

    /** Returns the number of concurrent requests that keeps all stores busy. */
    int getThreadCount();
}
