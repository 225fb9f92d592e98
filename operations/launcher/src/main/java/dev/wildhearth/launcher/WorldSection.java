package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * The {@code world} section of the cluster file, which must not change once a cluster exists. With another partition
 * count a worker would write deltas to the wrong partitions, and a backup would omit some.
 */
public final class WorldSection {
    public static final String NAME = "world";

    private static final Pattern IDENTITY_FORMAT = Pattern.compile(
            "\\{seed: -?\\d+, generator_version: \\d+, side_chunks: \\d+, partition_count: \\d+, generation: \\d+, instance_id: -?\\d+}");

    private WorldSection() {}

    /** Returns the section of {@code config}, unless it differs from the one that {@code directory} has recorded.
     * It also loads the terrain plug-in that the section names. */
    public static WorldSettings readSettings(ClusterDirectory directory, ClusterConfig config) {
        if (Files.exists(directory.getInitializationMarkerFile())) {
            throw new ConfigurationException(
                    "`cluster init` has not finished; if it was interrupted, run it again: dir=" + directory.root());
        }
        WorldSettings world = config.getSettings(NAME, WorldSettings.DEFAULTS);
        Path identityFile = directory.getWorldIdentityFile();
        if (Files.exists(identityFile)) {
            String expectedIdentity = new String(DurableFiles.readBytes(identityFile), StandardCharsets.UTF_8).strip();
            if (!IDENTITY_FORMAT.matcher(expectedIdentity).matches()) {
                throw new ConfigurationException(
                        "%s: the file is damaged; copy it from the administrator's directory or another host"
                                .formatted(identityFile));
            }
            if (!expectedIdentity.equals(formatIdentity(world))) {
                throw new ConfigurationException(
                        "%s: field world: cannot change after `cluster init`, and differs from %s; restore the file that was changed: value=%s expected=%s"
                                .formatted(
                                        directory.getConfigFile(),
                                        identityFile,
                                        formatIdentity(world),
                                        expectedIdentity));
            }
        } else if (world.instanceId() != WorldSettings.DEFAULTS.instanceId()) {
            throw new ConfigurationException(
                    "%s: the file is missing; copy it from the administrator's directory or another host, or see \"world-identity\" in docs/configuration.md"
                            .formatted(identityFile));
        }
        TerrainJar.requirePlugin(directory, world);
        return world;
    }

    /** Returns the instance id that {@code directory} has recorded. It loads neither the cluster file nor any code. */
    static OptionalLong findInstanceId(ClusterDirectory directory) {
        Path identityFile = directory.getWorldIdentityFile();
        String identity = Files.isRegularFile(identityFile)
                ? new String(DurableFiles.readBytes(identityFile), StandardCharsets.UTF_8).strip()
                : "";
        return IDENTITY_FORMAT.matcher(identity).matches()
                ? OptionalLong.of(
                        Long.parseLong(identity.substring(identity.lastIndexOf(' ') + 1, identity.length() - 1)))
                : OptionalLong.empty();
    }

    static void recordIdentity(ClusterDirectory directory, WorldSettings world) {
        DurableFiles.replaceFile(directory.getWorldIdentityFile(), formatIdentity(world) + "\n");
    }

    private static String formatIdentity(WorldSettings world) {
        return "{seed: %s, generator_version: %s, side_chunks: %s, partition_count: %s, generation: %s, instance_id: %s}"
                .formatted(
                        world.seed(),
                        world.generatorVersion(),
                        world.sideChunks(),
                        world.partitionCount(),
                        world.generation(),
                        world.instanceId());
    }
}
