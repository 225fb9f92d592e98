package dev.wildhearth.cli.plugin;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.worker.RuleSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads versions of a worker's plug-ins in the background, each with a class loader of its own. */
public final class JarRuleSource implements RuleSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(JarRuleSource.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private record LoadedVersion(PluginSnapshot plugins, RuleRegistry rules) {}

    private final NodeContext context;
    private final PluginStore store;
    private final Set<Integer> blockingRuleIds;
    private final RuleWatchdog watchdog;
    private final BlockingExecutor executor;
    private @Nullable LoadedVersion staged;
    private boolean isRequested;

    public JarRuleSource(
            NodeContext context, PluginStore store, Set<Integer> blockingRuleIds, RuleFaultListener listener) {
        this.context = context;
        this.store = store;
        this.blockingRuleIds = blockingRuleIds;
        watchdog = new RuleWatchdog(listener);
        executor = context.loop().createBackgroundExecutor("plugin-loader");
        store.startServing(this::stageVersion);
    }

    /** Returns the rules of this host's jars, which apply until a version is deployed. Blocking. */
    public RuleRegistry loadInstalledRules() throws IOException {
        return loadVersion(store.getRunningPlugins()).rules();
    }

    @Override
    public Optional<RuleRegistry> requestRules(String version) {
        if (staged != null && staged.plugins().getVersion().equals(version)) {
            return Optional.of(staged.rules());
        }
        if (!isRequested) {
            isRequested = true;
            stageVersion(version, _ -> context.loop().schedule(RETRY_DELAY, () -> isRequested = false));
        }
        return Optional.empty();
    }

    @Override
    public void onActivated(long rolloutNumber, String version) {
        var activation =
                new PluginActivation(rolloutNumber, version, context.loop().getWallClockMillis());
        List<String> usedVersions = List.of(store.getRunningPlugins().getVersion(), version);
        store.setRunningPlugins(requireNonNull(staged).plugins());
        executor.submit(
                () -> {
                    store.recordActivation(activation);
                    store.retainVersions(usedVersions);
                    return usedVersions;
                },
                _ -> {},
                failure -> LOGGER.warn(
                        "cannot record the activation or delete old plug-ins: cause={}", failure.toString()));
    }

    private void stageVersion(String version, Consumer<PluginProtocol.Response> callback) {
        List<NodeId> peers = context.topology().getNodes(Role.WORKER).stream()
                .filter(workerId -> !workerId.equals(context.nodeId()))
                .toList();
        executor.submit(
                () -> loadVersion(store.obtainVersion(version, peers)),
                loaded -> {
                    staged = loaded;
                    callback.accept(new PluginProtocol.Completed());
                },
                failure -> {
                    LOGGER.warn("cannot stage plug-ins: version={} cause={}", version, failure.toString());
                    callback.accept(new PluginProtocol.Failed(String.valueOf(failure.getMessage())));
                });
    }

    private LoadedVersion loadVersion(PluginSnapshot plugins) throws IOException {
        return new LoadedVersion(plugins, PluginLoader.loadRules(plugins.getFiles(), blockingRuleIds, watchdog));
    }
}
