package dev.wildhearth.cli.node;

import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.gateway.GatewaySettings;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.JvmSettings;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.fault.TestingSettings;
import dev.wildhearth.worker.WorkerSettings;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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
    /**
     * The {@code tokens} section.
     *
     * @param issuers the JWK set file, relative to the cluster directory, of each further issuer of player tokens
     */
    public record TokenSettings(Map<String, String> issuers) {
        public TokenSettings {
            if (issuers.containsKey(TokenIssuer.ISSUER)) {
                throw new IllegalArgumentException(
                        "issuers must not contain the built-in issuer: issuer=" + TokenIssuer.ISSUER);
            }
        }
    }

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
        var _ = bindSections(cluster.getConfig());
        var _ = cluster.getWorldSettings();
    }
}
