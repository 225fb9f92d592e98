package dev.wildhearth.node.plugin;

import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.launcher.plugin.RestoredPlugins;
import dev.wildhearth.node.plugin.JarRuleSource.LoadedVersion;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects the plug-ins with which a worker starts. Unusable jars stop it only before the first deployment. Blocking. */
record InitialPlugins(ClusterDirectory directory, NodeId workerId, Function<PluginSnapshot, LoadedVersion> loader) {
    private static final Logger LOGGER = LoggerFactory.getLogger(InitialPlugins.class);
    private static final Duration ROLLOUT_TIMEOUT = Duration.ofSeconds(30);

    private Optional<LoadedVersion> loadActivatedVersion() {
        try {
            return PluginStore.findActivatedVersion(directory, workerId)
                    .map(PluginSnapshot::openDirectory)
                    .map(loader);
        } catch (ConfigurationException | UncheckedIOException e) {
            LOGGER.warn("cannot load the last activated plug-ins: cause={}", e.getMessage());
            return Optional.empty();
        }
    }

    /** Prefers the installed jars, which apply at rollout 0 even if a discarded history has left activations. */
    LoadedVersion loadVersion() {
        Path copyDirectory = directory.getTemporaryDirectory(workerId).resolve("plugins");
        try {
            PluginSnapshot installed = PluginSnapshot.copyInstalledJars(directory, copyDirectory);
            new RestoredPlugins(directory).verifyVersion(installed);
            return loader.apply(installed);
        } catch (ConfigurationException | UncheckedIOException e) {
            Optional<LoadedVersion> activated = loadActivatedVersion();
            if (activated.isPresent()) {
                LOGGER.warn(
                        "ignoring the plug-in directory, because a version was activated: cause={}", e.getMessage());
                return activated.get();
            }
            if (!isDeploymentConfirmed()) {
                throw e;
            }
            // The worker runs no edit until it has fetched the deployed version.
            LOGGER.warn("ignoring the plug-in directory, because a version is deployed: cause={}", e.getMessage());
            DurableFiles.deleteRecursively(copyDirectory);
            return loader.apply(PluginSnapshot.openDirectory(copyDirectory));
        }
    }

    /** Uses a separate runtime, because the caller occupies the worker's event loop. */
    private boolean isDeploymentConfirmed() {
        try (var runtime =
                new NodeRuntime(directory, workerId, failure -> LOGGER.error("rollout query failed", failure))) {
            PlacementClient placement = runtime.submitTask(() -> new PlacementClient(runtime.getContext()))
                    .join();
            PluginRollout rollout = Polling.waitForValue(
                    () -> runtime.submitTask(placement::findRollout).join(),
                    ROLLOUT_TIMEOUT,
                    () -> "the lock service has no leader");
            return rollout.number() > 0;
        } catch (ClusterException e) {
            LOGGER.warn("cannot determine whether plug-ins are deployed: cause={}", e.getMessage());
            return false;
        }
    }
}
