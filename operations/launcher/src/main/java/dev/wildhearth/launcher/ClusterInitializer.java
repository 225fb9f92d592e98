package dev.wildhearth.launcher;

import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;

/** Creates a cluster directory. This is the only code that bootstraps a consensus group. */
public final class ClusterInitializer {

    private ClusterInitializer() {}

    public static ClusterDirectory initializeCluster(Path root, ClusterSpec spec) {
        return initializeCluster(root, spec.createConfig(new ClusterDirectory(root).getConfigFile()));
    }

    /** Writes the keys, the replicas' initial state and the cluster file. It starts over after an interrupted call. */
    public static ClusterDirectory initializeCluster(Path root, ClusterConfig config) {
        return initializeCluster(root, config, Release.CURRENT.maxClusterVersion());
    }

    /** The replicas store {@code clusterVersion}, and the other nodes take it from them. */
    public static ClusterDirectory initializeCluster(Path root, ClusterConfig config, int clusterVersion) {
        var directory = new ClusterDirectory(root);
        NodeCounts.requireInitialCounts(config);
        try (var _ = CommandLock.acquireForNewCluster(directory)) {
            writeCluster(directory, config, clusterVersion);
        }
        return directory;
    }

    /** Returns false, and changes nothing, if another command has initialized {@code directory} first. */
    public static boolean tryInitializeCluster(ClusterDirectory directory, ClusterConfig config) {
        NodeCounts.requireInitialCounts(config);
        try (var _ = CommandLock.acquireForNewCluster(directory)) {
            if (directory.hasCompleteConfig()) {
                return false;
            }
            writeCluster(directory, config, Release.CURRENT.maxClusterVersion());
            return true;
        }
    }

    /** No node starts while the marker exists, so everything that was written under it can be replaced. */
    private static void writeCluster(ClusterDirectory directory, ClusterConfig config, int clusterVersion) {
        WorldSettings world = config.getSettings(WorldSection.NAME, WorldSettings.DEFAULTS);
        Path markerFile = directory.getInitializationMarkerFile();
        if (Files.exists(markerFile)) {
            DurableFiles.deleteRecursively(directory.getBootstrapRoot());
        } else {
            requireNewDirectory(directory, config);
            DurableFiles.replaceFile(markerFile, "");
        }
        new ClusterKeys(directory).createKeys(config);
        long instanceId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        // A restored cluster file may list a retiring replica whose host is gone, and a first start needs every voter.
        Quorums.REPLICA_ROLES.forEach(
                role -> bootstrapGroup(directory, instanceId, config.getTargetNodes(role), clusterVersion));
        var newWorld = new WorldSettings(
                world.seed(),
                world.generatorVersion(),
                world.sideChunks(),
                world.partitionCount(),
                world.generation(),
                instanceId);
        WorldSection.recordIdentity(directory, newWorld);
        ErasureList.initializeList(directory.root(), instanceId);
        directory.saveConfig(config.withSection(WorldSection.NAME, newWorld));
        DurableFiles.deleteRecursively(markerFile);
    }

    private static void requireNewDirectory(ClusterDirectory directory, ClusterConfig config) {
        Stream.concat(
                        Stream.of(directory.getTrustedCertificatesFile()),
                        config.getAllNodes().stream().map(directory::getDataDirectory))
                .filter(path -> Files.isRegularFile(path) || !DurableFiles.isAbsentOrEmpty(path))
                .findFirst()
                .ifPresent(path -> {
                    throw new ConfigurationException("directory already holds a cluster: existing_path=" + path);
                });
        if (ErasureList.findList(directory.root())
                .filter(list -> !list.listAllIds().isEmpty())
                .isPresent()) {
            throw new ConfigurationException(
                    "directory lists the erased players of another world, whose restores need them; move the file away: existing_path="
                            + directory.root().resolve(ErasureList.FILE_NAME));
        }
    }

    private static void bootstrapGroup(
            ClusterDirectory directory, long instanceId, List<NodeId> members, int clusterVersion) {
        for (NodeId member : members) {
            Path bootstrapDirectory = directory.getBootstrapDirectory(member);
            DurableFiles.createDirectories(bootstrapDirectory);
            try {
                RaftReplicaFactory.bootstrapGroup(new FileDisk(bootstrapDirectory), instanceId, members);
                new VersionFiles(new FileDisk(bootstrapDirectory)).writeActiveVersion(clusterVersion);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write %s: %s".formatted(bootstrapDirectory, e), e);
            }
        }
    }
}
