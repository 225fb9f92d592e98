package dev.wildhearth.cli.node;

import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.launcher.JvmSettings;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.fault.TestingSettings;
import dev.wildhearth.worker.WorkerSettings;
import dev.wildhearth.world.WorldSettings;
import java.util.Map;

/** Every section of the cluster file. All are bound together, so that any command reports an error in any of them. */
public record ClusterSettings(
        WorldSettings world,
        ConsensusSettings consensus,
        LockSettings lock,
        CommitLogSettings commitlog,
        WorkerSettings worker,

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

    private static final ClusterSettings DEFAULTS = new ClusterSettings(
            WorldSettings.DEFAULTS,
            ConsensusSettings.DEFAULTS,
            LockSettings.DEFAULTS,
            CommitLogSettings.DEFAULTS,
            WorkerSettings.DEFAULTS,
            new TokenSettings(Map.of()),
            JvmSettings.DEFAULTS,
            TestingSettings.DEFAULTS);

    public static ClusterSettings bindSections(ClusterConfig config) {
        return config.getAllSettings(DEFAULTS);
    }
}
