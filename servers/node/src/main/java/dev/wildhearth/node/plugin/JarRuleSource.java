package dev.wildhearth.node.plugin;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.worker.RuleSource;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads versions of a worker's plug-ins in the background, each with a class loader of its own. */
public final class JarRuleSource implements RuleSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(JarRuleSource.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** Below the timeout of {@code plugins deploy}, so that the command receives the reason. */
    private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(100);

    record LoadedVersion(PluginSnapshot plugins, RuleRegistry rules) {}

    private final NodeContext context;
    private final PluginStore store;
    private final Set<Integer> blockingRuleIds;
    private final RuleWatchdog watchdog;
    private final BlockingExecutor executor;
    private final RuleRegistry initialRules;
    private @Nullable LoadedVersion staged;
    private boolean isRequested;

    /** Blocks until the initial plug-ins are loaded. */
    public JarRuleSource(
            NodeContext context, ClusterDirectory directory, Set<Integer> blockingRuleIds, RuleFaultListener listener) {
        this.context = context;
        this.blockingRuleIds = blockingRuleIds;
        watchdog = new RuleWatchdog(listener);
        executor = context.loop().createBackgroundExecutor("plugin-loader");
        LoadedVersion initial = new InitialPlugins(directory, context.nodeId(), this::loadInitialVersion).loadVersion();
        initialRules = initial.rules();
        store = new PluginStore(context, directory, initial.plugins());
        store.startServing(this::stageVersion);
    }

    /** Returns the rules that apply until the worker activates a deployed version. */
    public RuleRegistry getInitialRules() {
        return initialRules;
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
        var activation = new PluginActivation(rolloutNumber, version);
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

    @Override
    public void onNoRollout() {
        executor.submit(
                () -> {
                    store.deleteActivations();
                    return true;
                },
                _ -> {},
                failure -> LOGGER.warn("cannot delete stale activations: cause={}", failure.toString()));
    }

    private void stageVersion(String version, Consumer<PluginProtocol.Response> callback) {
        List<NodeId> peers = PluginStore.listPeers(context);
        Consumer<Exception> onFailure = failure -> {
            LOGGER.warn("cannot stage plug-ins: version={} cause={}", version, failure.toString());
            callback.accept(new PluginProtocol.Failed(String.valueOf(failure.getMessage())));
        };
        executor.submit(
                () -> loadVersion(
                        store.obtainVersion(version, peers), BackgroundThreads.createFactory("plugin-registration")),
                loading -> {
                    var _ = loading.whenComplete((_, _) -> context.loop().execute(() -> {
                        try {
                            staged = awaitVersion(loading);
                        } catch (ConfigurationException e) {
                            onFailure.accept(e);
                            return;
                        }
                        callback.accept(new PluginProtocol.Completed());
                    }));
                },
                onFailure);
    }

    private LoadedVersion loadInitialVersion(PluginSnapshot plugins) {
        LOGGER.info("loading plug-ins: jars={}", plugins.getJars());
        return awaitVersion(loadVersion(
                plugins,
                Thread.ofPlatform().daemon().name("plugin-registration").factory()));
    }

    private CompletableFuture<LoadedVersion> loadVersion(PluginSnapshot plugins, ThreadFactory threadFactory) {
        return PluginLoader.loadRulesAsync(
                        plugins.getFiles(), blockingRuleIds, watchdog, threadFactory, REGISTRATION_TIMEOUT)
                .thenApply(rules -> new LoadedVersion(plugins, rules));
    }

    private static LoadedVersion awaitVersion(CompletableFuture<LoadedVersion> loading) {
        try {
            return loading.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof ConfigurationException refusal ? refusal : e;
        }
    }
}
