package dev.wildhearth.node;

import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.gateway.GatewaySettings;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.JvmSettings;
import dev.wildhearth.launcher.NodeCounts;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.fault.TestingSettings;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Every section of the cluster file. All are bound together, so that any command reports an error in any of them. */
public record ClusterSettings(
        WorldSettings world,
        ConsensusSettings consensus,
        LockSettings lock,
        CommitLogSettings commitlog,
        ChunkStoreSettings chunkstore,
        WorkerSettings worker,
        GatewaySettings gateway,
        TokenSettings tokens,
        JvmSettings jvm,
        TestingSettings testing) {

    /** Some defaults depend on this JVM, and on the size of the file system of the existing {@code dataDirectory}. */
    public static ClusterSettings bindSections(ClusterConfig config, Path dataDirectory) throws IOException {
        return config.getAllSettings(new ClusterSettings(
                WorldSettings.DEFAULTS,
                ConsensusSettings.DEFAULTS,
                LockSettings.DEFAULTS,
                CommitLogSettings.DEFAULTS,
                ChunkStoreSettings.detectDefaults(dataDirectory),
                WorkerSettings.DEFAULTS,
                GatewaySettings.DEFAULTS,
                new TokenSettings(Map.of()),
                JvmSettings.DEFAULTS,
                TestingSettings.DEFAULTS));
    }

    /** Binds the sections for a command that runs no node. */
    public static ClusterSettings bindSections(ClusterConfig config) {
        try {
            return bindSections(config, Path.of("."));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Fails if a node of {@code cluster} would refuse the cluster file, so that a command can stop before it acts. */
    public static void validateSections(Cluster cluster) {
        validateConfig(cluster.getDirectory(), cluster.getDirectory().loadConfig());
    }

    /** Fails if a gateway of this machine could not start with the key sets of the cluster file's issuers. */
    public static void requireReadableKeySets(ClusterDirectory directory) {
        for (String file : bindSections(directory.loadConfig()).tokens().getKeySetFiles()) {
            var _ = TokenVerifierFactory.loadKeySet(directory.root().resolve(file));
        }
    }

    /** Runs the checks of {@link #validateConfig} that need no cluster directory, and those for new addresses. */
    public static void validateNewConfig(ClusterConfig config) {
        var _ = bindSections(config);
        config.requireReachableAddresses(List.of());
    }

    /** Runs the checks that every version of the cluster file must pass, at start-up and at each reload. */
    public static void validateConfig(ClusterDirectory directory, ClusterConfig config) {
        var _ = bindSections(config);
        var _ = WorldSection.readSettings(directory, config);
        try {
            NodeCounts.requireMinimumCounts(config);
        } catch (ConfigurationException e) {
            throw new ConfigurationException(
                    "%s: field hosts: %s".formatted(directory.getConfigFile(), e.getMessage()), e);
        }
    }
}
