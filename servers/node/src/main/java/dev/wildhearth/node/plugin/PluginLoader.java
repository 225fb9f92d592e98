package dev.wildhearth.node.plugin;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.BlockRule;
import dev.wildhearth.api.EntityRule;
import dev.wildhearth.api.EraseRule;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.QueryTransaction;
import dev.wildhearth.api.Recipe;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.SessionRule;
import dev.wildhearth.api.SpawnRule;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ItemDefinition;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Finds the game's plug-ins, and limits the run time of the rules that come from plug-in jars. */
public final class PluginLoader {
    private PluginLoader() {}

    /** Registers the rules of all plug-ins. A plug-in that cannot be loaded or registered is an error that names the jars. */
    public static RuleRegistry loadRules(List<Path> jars, Set<Integer> blockingRuleIds, RuleFaultListener listener)
            throws IOException {
        return loadRules(jars, blockingRuleIds, new RuleWatchdog(listener));
    }

    static RuleRegistry loadRules(List<Path> jars, Set<Integer> blockingRuleIds, RuleWatchdog watchdog)
            throws IOException {
        var urls = new ArrayList<URL>();
        for (Path jar : jars) {
            urls.add(jar.toUri().toURL());
        }
        try {
            return new RuleRegistry(loadPlugins(urls, blockingRuleIds, watchdog));
        } catch (Throwable e) {
            throw new ConfigurationException(
                    "cannot load the plug-ins: files=%s cause=%s%s"
                            .formatted(
                                    jars.stream().map(Path::getFileName).toList(),
                                    e,
                                    e.getCause() == null ? "" : ": " + e.getCause()),
                    e);
        }
    }

    /**
     * Registers the rules on a new thread, so that a plug-in that blocks delays no other version. After {@code timeout},
     * the thread is interrupted and abandoned. Every failure is a {@link ConfigurationException}.
     */
    static CompletableFuture<RuleRegistry> loadRulesAsync(
            List<Path> jars,
            Set<Integer> blockingRuleIds,
            RuleWatchdog watchdog,
            ThreadFactory threadFactory,
            Duration timeout) {
        var result = new CompletableFuture<RuleRegistry>();
        Thread thread = threadFactory.newThread(() -> {
            try {
                result.complete(loadRules(jars, blockingRuleIds, watchdog));
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
        });
        thread.start();
        return result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).exceptionally(failure -> {
            if (failure instanceof ConfigurationException refusal) {
                throw refusal;
            }
            thread.interrupt();
            throw new ConfigurationException(
                    "the plug-ins did not finish registering: files=%s timeout_seconds=%d cause=%s"
                            .formatted(
                                    jars.stream().map(Path::getFileName).toList(),
                                    timeout.toSeconds(),
                                    failure.getClass().getName()),
                    failure);
        });
    }

    /**
     * Returns the plug-ins of the class path and of {@code jars}. Their rules must all be called by one thread.
     *
     * @param blockingRuleIds the rules that never run on that thread, because they have blocked it before
     */
    public static List<GamePlugin> loadPlugins(
            List<URL> jars, Set<Integer> blockingRuleIds, RuleFaultListener listener) {
        return loadPlugins(jars, blockingRuleIds, new RuleWatchdog(listener));
    }

    private static List<GamePlugin> loadPlugins(List<URL> jars, Set<Integer> blockingRuleIds, RuleWatchdog watchdog) {
        var classLoader = new InstrumentingClassLoader(jars);
        if (!jars.isEmpty()) {
            watchdog.start();
        }
        var plugins = new ArrayList<GamePlugin>();
        for (GamePlugin plugin : ServiceLoader.load(GamePlugin.class, classLoader)) {
            boolean isFromJar = classLoader.equals(plugin.getClass().getClassLoader());
            plugins.add(
                    isFromJar
                            ? registry -> plugin.registerRules(new TimingRegistry(registry, watchdog, blockingRuleIds))
                            : plugin);
        }
        return plugins;
    }

    private record TimingRegistry(GameRegistry registry, RuleWatchdog watchdog, Set<Integer> blockingRuleIds)
            implements GameRegistry {
        @Override
        public void addAction(int ruleId, Rule<?, ActionTransaction> rule) {
            registry.addAction(
                    ruleId, new TimeLimitedRule<>(rule, ActionTransaction.class, createGuard(ruleId), false));
        }

        @Override
        public void addMachine(int ruleId, Rule<?, MachineTransaction> rule) {
            registry.addMachine(
                    ruleId, new TimeLimitedRule<>(rule, MachineTransaction.class, createGuard(ruleId), false));
        }

        @Override
        public void replaceAction(int ruleId, Rule<?, ActionTransaction> rule) {
            registry.replaceAction(
                    ruleId, new TimeLimitedRule<>(rule, ActionTransaction.class, createGuard(ruleId), false));
        }

        @Override
        public void disableAction(int ruleId) {
            registry.disableAction(ruleId);
        }

        @Override
        public void addInterceptor(int ruleId, Interceptor interceptor) {
            registry.addInterceptor(ruleId, new TimeLimitedInterceptor(interceptor, createGuard(ruleId), false));
        }

        @Override
        public void addBlockRule(int ruleId, Set<Integer> blockTypes, BlockRule rule) {
            registry.addBlockRule(ruleId, blockTypes, new TimeLimitedBlockRule(rule, createGuard(ruleId), false));
        }

        @Override
        public void addEntityRule(
                int ruleId, int entityType, int periodTicks, int activationRadiusBlocks, EntityRule rule) {
            registry.addEntityRule(
                    ruleId,
                    entityType,
                    periodTicks,
                    activationRadiusBlocks,
                    new TimeLimitedEntityRule(rule, createGuard(ruleId), false));
        }

        @Override
        public void enablePlayerPositions() {
            registry.enablePlayerPositions();
        }

        @Override
        public void setSpawnRule(int ruleId, SpawnRule rule) {
            registry.setSpawnRule(ruleId, new TimeLimitedSpawnRule(rule, createGuard(ruleId)));
        }

        @Override
        public void addLoginRule(int ruleId, SessionRule rule) {
            registry.addLoginRule(ruleId, new TimeLimitedSessionRule(rule, createGuard(ruleId)));
        }

        @Override
        public void addLogoutRule(int ruleId, SessionRule rule) {
            registry.addLogoutRule(ruleId, new TimeLimitedSessionRule(rule, createGuard(ruleId)));
        }

        @Override
        public void addEraseRule(int ruleId, EraseRule rule) {
            registry.addEraseRule(ruleId, new TimeLimitedSessionRule(rule::onErase, createGuard(ruleId))::apply);
        }

        @Override
        public void enableMovementCheck() {
            registry.enableMovementCheck();
        }

        @Override
        public void addBlock(BlockDefinition block) {
            registry.addBlock(block);
        }

        @Override
        public void replaceBlock(BlockDefinition block) {
            registry.replaceBlock(block);
        }

        @Override
        public void addItem(ItemDefinition item) {
            registry.addItem(item);
        }

        @Override
        public void addQuery(int queryId, Rule<?, QueryTransaction> rule) {
            registry.addQuery(
                    queryId, new TimeLimitedRule<>(rule, QueryTransaction.class, createGuard(queryId), false));
        }

        @Override
        public void addRecipe(Recipe recipe) {
            registry.addRecipe(recipe);
        }

        @Override
        public Optional<Recipe> findRecipe(String name) {
            return registry.findRecipe(name);
        }

        private RuleGuard createGuard(int ruleId) {
            return new RuleGuard(ruleId, watchdog, blockingRuleIds.contains(ruleId));
        }
    }
}
