package dev.wildhearth.node;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.launcher.JvmFlags;
import dev.wildhearth.launcher.JvmSettings;
import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.launcher.plugin.PluginValidator;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a worker would start with the installed plug-ins, while it still runs. Only their own code knows
 * their rule ids, so a child process registers them, with the worker's system properties.
 */
public final class PluginCheck {
    private static final int TIMEOUT_SECONDS = 120;

    private PluginCheck() {}

    /** Fails, and names the jars, if {@code workerId} would refuse them. */
    public static void requireLoadablePlugins(ClusterDirectory directory, NodeId workerId) {
        if (PluginStore.findActivatedVersion(directory, workerId).isPresent()) {
            return;
        }
        requireLoadableJars(directory, workerId, directory.getPluginDirectory());
    }

    /** Fails if this release refuses a version that another release has deployed to one of {@code workerIds}. */
    public static void requireLoadableDeployments(ClusterDirectory directory, List<NodeId> workerIds) {
        var checkedVersions = new HashSet<String>();
        for (NodeId workerId : workerIds) {
            PluginStore.findActivatedVersion(directory, workerId)
                    .filter(jarDirectory -> checkedVersions.add(String.valueOf(jarDirectory.getFileName())))
                    .ifPresent(jarDirectory -> requireLoadableJars(directory, workerId, jarDirectory));
        }
    }

    private static void requireLoadableJars(ClusterDirectory directory, NodeId workerId, Path jarDirectory) {
        List<Path> jars = ClusterDirectory.listJars(jarDirectory);
        if (jars.isEmpty()) {
            return;
        }
        PluginValidator.validateJars(jarDirectory, jars);
        List<String> command = JvmFlags.removeUnknownFlags(JavaCommand.createPrefix(""));
        directory.loadConfig().getSettings(JvmSettings.SECTION, JvmSettings.DEFAULTS).listOptions(workerId).stream()
                .filter(option -> option.matches("(?s)-D(?!com\\.sun\\.management\\.).*|--[a-z-]+(=.*)?"))
                .forEach(command::add);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), PluginCheck.class.getName()));
        jars.forEach(jar -> command.add(jar.toString()));
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .execute(process.toHandle()::destroyForcibly);
            String output = process.inputReader().readAllAsString().strip();
            int exitCode = process.onExit().join().exitValue();
            if (exitCode != 0) {
                throw new ConfigurationException("%s: cannot load the plug-ins: files=%s exit_code=%d output=%s"
                        .formatted(
                                jarDirectory,
                                jars.stream().map(Path::getFileName).toList(),
                                exitCode,
                                output));
            }
        } catch (IOException e) {
            throw new ClusterException("cannot start the check of the plug-ins: cause=" + e.getMessage(), e);
        }
    }

    /** Takes the jars. It halts, because a plug-in may have started threads. */
    public static void main(String[] jars) {
        try {
            var urls = new URL[jars.length];
            for (int index = 0; index < jars.length; index++) {
                urls[index] = Path.of(jars[index]).toUri().toURL();
            }
            var _ = new RuleRegistry(ServiceLoader.load(GamePlugin.class, new URLClassLoader(urls)));
            Runtime.getRuntime().halt(0);
        } catch (Throwable e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                System.err.println(cause);
            }
            Runtime.getRuntime().halt(1);
        }
    }
}
