package dev.wildhearth.launcher.plugin;

import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps a world that was restored without a deployment from running the jars that a host has from an earlier world. An
 * export names the expected version, which applies until one of the host's workers has started with it. Blocking.
 */
public record RestoredPlugins(ClusterDirectory directory) {
    private static final String EXPECTED_SUFFIX = ".expected";
    private static final String VERIFIED_SUFFIX = ".verified";

    /** Records that the plug-in directory is no longer that of an earlier world. */
    public void markVerified() {
        DurableFiles.replaceFile(resolveFile(directory, VERIFIED_SUFFIX), "");
    }

    /** Makes {@code target} expect {@code jars}, if a restore has called {@link #markVerified} for this directory. */
    public void exportExpectedVersion(List<Path> jars, ClusterDirectory target) {
        if (Files.exists(resolveFile(directory, VERIFIED_SUFFIX))) {
            String version = PluginProtocol.computeVersion(
                    jars.stream().map(PluginSnapshot::describeJar).toList());
            DurableFiles.replaceFile(resolveFile(target, EXPECTED_SUFFIX), version + "\n");
        }
    }

    /** Fails if the host's jars have not been verified yet, and {@code installed} is not the export's version. */
    public void verifyVersion(PluginSnapshot installed) {
        Path expectedFile = resolveFile(directory, EXPECTED_SUFFIX);
        if (!Files.exists(expectedFile) || Files.exists(resolveFile(directory, VERIFIED_SUFFIX))) {
            return;
        }
        String expectedVersion = DurableFiles.readText(expectedFile).strip();
        if (!installed.getVersion().equals(expectedVersion)) {
            throw new ConfigurationException(
                    "the plug-ins are not those of the restored world; replace them with the jars of the restore's plugins/: directory=%s jars=%s expected_version=%s"
                            .formatted(
                                    directory.getPluginDirectory(),
                                    installed.getJars().stream()
                                            .map(PluginProtocol.Jar::name)
                                            .toList(),
                                    expectedVersion));
        }
        markVerified();
    }

    /** Names include the world's id, so that the files of an earlier restore have no effect. */
    private Path resolveFile(ClusterDirectory parent, String suffix) {
        long instanceId = directory
                .loadConfig()
                .getSettings(WorldSection.NAME, WorldSettings.DEFAULTS)
                .instanceId();
        return parent.root().resolve("restored-plugins").resolve("world-" + instanceId + suffix);
    }
}
