package dev.wildhearth.cli.plugin;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.plugin.PluginDeployer;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Changes the plug-ins of a running cluster. */
@Command(name = "plugins", description = "Deploys or rolls back plug-ins, on all workers together.")
public final class PluginsCommand {
    @Command(name = "deploy", description = "Replaces the running plug-ins with the jars of a directory.")
    void deployPlugins(
            @Mixin DirectoryOption directoryOption,
            @Option(
                            names = "--from",
                            paramLabel = "DIR",
                            description = "Has all jars of the new version. Default: the cluster's plugins directory.")
                    @Nullable
                    Path source,
            @Option(
                            names = "--allow-empty",
                            description = "Accepts a directory without jars, which removes all plug-ins.")
                    boolean allowsEmpty)
            throws IOException {
        Path jarDirectory = source == null ? directoryOption.getDirectory().getPluginDirectory() : source;
        if (!Files.isDirectory(jarDirectory)) {
            throw new ClusterException("not a directory: path=" + jarDirectory);
        }
        PluginSnapshot plugins = PluginSnapshot.openDirectory(jarDirectory);
        try (Cluster cluster = directoryOption.openCluster();
                var deployer = new PluginDeployer(cluster)) {
            Set<String> runningNames = deployer.fetchRunningJarNames();
            if (plugins.getJars().isEmpty() && !runningNames.isEmpty() && !allowsEmpty) {
                throw new ClusterException(
                        "the directory has no jar, so the active plug-ins are unchanged; name the directory with the jars,"
                                + " or add --allow-empty to remove all plug-ins: path=%s running_jars=%s"
                                        .formatted(jarDirectory, runningNames));
            }
            printRollout(directoryOption, deployer.deployPlugins(plugins));
            List<String> names =
                    plugins.getJars().stream().map(PluginProtocol.Jar::name).toList();
            printJarNames(
                    directoryOption,
                    "Added",
                    names.stream().filter(name -> !runningNames.contains(name)).toList());
            printJarNames(
                    directoryOption,
                    "Removed",
                    runningNames.stream().filter(name -> !names.contains(name)).toList());
        }
    }

    @Command(name = "rollback", description = "Returns to the version that the last deployment or rollback replaced.")
    void rollBack(@Mixin DirectoryOption directoryOption) {
        try (Cluster cluster = directoryOption.openCluster();
                var deployer = new PluginDeployer(cluster)) {
            printRollout(directoryOption, deployer.rollBack());
        }
    }

    private static void printJarNames(DirectoryOption directoryOption, String change, List<String> names) {
        if (!names.isEmpty()) {
            directoryOption.getOutput().printf("%s: jars=%s%n", change, names);
        }
    }

    private static void printRollout(DirectoryOption directoryOption, PluginRollout rollout) {
        directoryOption
                .getOutput()
                .printf(
                        "Activated the plug-ins: version=%s previous_version=%s%n",
                        rollout.version(), rollout.previousVersion());
    }
}
