package dev.wildhearth.launcher;

import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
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
    private static final List<Role> CONSENSUS_ROLES = List.of(Role.LOCK, Role.COMMITLOG);

    private ClusterInitializer() {}

    public static ClusterDirectory initializeCluster(Path root, ClusterSpec spec) {
        return initializeCluster(root, spec.createConfig(new ClusterDirectory(root).getConfigFile()));
    }

    /** Writes the keys, the replicas' initial state and, last, the cluster file with a new {@code instance_id}. */
    public static ClusterDirectory initializeCluster(Path root, ClusterConfig config) {
        var directory = new ClusterDirectory(root);
        NodeCounts.requireInitialCounts(config);
        WorldSettings world = config.getSettings(WorldSection.NAME, WorldSettings.DEFAULTS);
        requireNewDirectory(directory, config);
        new ClusterKeys(directory).createKeys(config);
        long instanceId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        CONSENSUS_ROLES.forEach(role -> bootstrapGroup(directory, instanceId, config.getNodes(role)));
        var newWorld = new WorldSettings(
                world.seed(),
                world.generatorVersion(),
                world.sideChunks(),
                world.partitionCount(),
                world.generation(),
                instanceId);
        WorldSection.recordIdentity(directory, newWorld);
        directory.saveConfig(config.withSection(WorldSection.NAME, newWorld));
        return directory;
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
    }

    private static void bootstrapGroup(ClusterDirectory directory, long instanceId, List<NodeId> members) {
        for (NodeId member : members) {
            Path bootstrapDirectory = directory.getBootstrapDirectory(member);
            DurableFiles.createDirectories(bootstrapDirectory);
            try {
                RaftReplicaFactory.bootstrapGroup(new FileDisk(bootstrapDirectory), instanceId, members);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write %s: %s".formatted(bootstrapDirectory, e), e);
            }
        }
    }
}
