package dev.wildhearth.engine;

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
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules, content and recipes that plug-ins registered at start-up. */
public final class RuleRegistry implements GameRegistry {
    private final Int2ObjectMap<Rule<?, ActionTransaction>> actions = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Rule<?, MachineTransaction>> machines = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Rule<?, QueryTransaction>> queries = new Int2ObjectOpenHashMap<>();
    private final Map<String, Recipe> recipes = new HashMap<>();
    private final IntSet ruleIds = new IntOpenHashSet();
    private final List<Registration<Interceptor>> interceptors = new ArrayList<>();
    private final Int2ObjectMap<Registration<BlockRule>> blockRulesByType = new Int2ObjectOpenHashMap<>();
    private final List<Registration<SessionRule>> loginRules = new ArrayList<>();
    private final List<Registration<SessionRule>> logoutRules = new ArrayList<>();
    private final List<Registration<EraseRule>> eraseRules = new ArrayList<>();
    private final Int2ObjectMap<EntityType> entityTypes = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<BlockDefinition> blocks = new Int2ObjectAVLTreeMap<>();
    private final Int2ObjectMap<ItemDefinition> items = new Int2ObjectAVLTreeMap<>();

    // Replacements are applied last, so that the order of the plug-ins does not matter.
    private final Int2ObjectMap<Rule<?, ActionTransaction>> actionReplacements = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<BlockDefinition> blockReplacements = new Int2ObjectOpenHashMap<>();

    private final GameContent content;
    private @Nullable Registration<SpawnRule> spawnRule;
    private boolean hasMovementCheck;
    private boolean needsPlayerPositions;
    private int maxActivationRadiusBlocks;

    public RuleRegistry(Iterable<? extends GamePlugin> plugins) {
        plugins.forEach(plugin -> plugin.registerRules(this));
        applyReplacements(actions, actionReplacements, "no action to replace: ruleId=");
        applyReplacements(blocks, blockReplacements, "no block to replace: type=");
        interceptors.sort(Comparator.comparingInt(Registration::ruleId));
        loginRules.sort(Comparator.comparingInt(Registration::ruleId));
        logoutRules.sort(Comparator.comparingInt(Registration::ruleId));
        eraseRules.sort(Comparator.comparingInt(Registration::ruleId));
        content = new GameContent(List.copyOf(blocks.values()), List.copyOf(items.values()), hasMovementCheck);
    }

    @Override
    public void addAction(int ruleId, Rule<?, ActionTransaction> rule) {
        reserveId(ruleId, rule);
        actions.put(ruleId, rule);
    }

    @Override
    public void addMachine(int ruleId, Rule<?, MachineTransaction> rule) {
        reserveId(ruleId, rule);
        machines.put(ruleId, rule);
    }

    @Override
    public void replaceAction(int ruleId, Rule<?, ActionTransaction> rule) {
        putOnce(actionReplacements, ruleId, rule, "action is replaced twice: ruleId=");
    }

    @Override
    public void disableAction(int ruleId) {
        replaceAction(ruleId, new DisabledAction(ruleId));
    }

    @Override
    public void addInterceptor(int ruleId, Interceptor interceptor) {
        reserveId(ruleId, interceptor);
        interceptors.add(new Registration<>(ruleId, interceptor));
    }

    @Override
    public void addBlockRule(int ruleId, Set<Integer> blockTypes, BlockRule rule) {
        reserveId(ruleId, rule);
        for (int blockType : blockTypes) {
            if (blockType < 1 || blockType > BlockDefinition.MAX_TYPE) {
                throw new IllegalArgumentException("blockType must be from 1 to %d: ruleId=%d blockType=%d"
                        .formatted(BlockDefinition.MAX_TYPE, ruleId, blockType));
            }
            putOnce(blockRulesByType, blockType, new Registration<>(ruleId, rule), "block has two rules: blockType=");
        }
    }

    @Override
    public void addEntityRule(
            int ruleId, int entityType, int periodTicks, int activationRadiusBlocks, EntityRule rule) {
        reserveId(ruleId, rule);
        EntityOperations.requireValidType(entityType);
        putOnce(
                entityTypes,
                entityType,
                new EntityType(new Registration<>(ruleId, rule), periodTicks, activationRadiusBlocks),
                "entity has two rules: entityType=");
        maxActivationRadiusBlocks = Math.max(maxActivationRadiusBlocks, activationRadiusBlocks);
        enablePlayerPositions();
    }

    @Override
    public void enablePlayerPositions() {
        needsPlayerPositions = true;
    }

    @Override
    public void setSpawnRule(int ruleId, SpawnRule rule) {
        if (spawnRule != null) {
            throw new IllegalArgumentException(
                    "spawn rule is set twice: ruleId=%d previousRuleId=%d".formatted(ruleId, spawnRule.ruleId()));
        }
        reserveId(ruleId, rule);
        spawnRule = new Registration<>(ruleId, rule);
    }

    @Override
    public void addLoginRule(int ruleId, SessionRule rule) {
        reserveId(ruleId, rule);
        loginRules.add(new Registration<>(ruleId, rule));
    }

    @Override
    public void addLogoutRule(int ruleId, SessionRule rule) {
        reserveId(ruleId, rule);
        logoutRules.add(new Registration<>(ruleId, rule));
    }

    @Override
    public void addEraseRule(int ruleId, EraseRule rule) {
        reserveId(ruleId, rule);
        eraseRules.add(new Registration<>(ruleId, rule));
    }

    @Override
    public void enableMovementCheck() {
        hasMovementCheck = true;
    }

    @Override
    public void addBlock(BlockDefinition block) {
        putOnce(blocks, block.type(), block, "block is defined twice: type=");
    }

    @Override
    public void replaceBlock(BlockDefinition block) {
        putOnce(blockReplacements, block.type(), block, "block is replaced twice: type=");
    }

    @Override
    public void addItem(ItemDefinition item) {
        putOnce(items, item.type(), item, "item is defined twice: type=");
    }

    @Override
    public void addRecipe(Recipe recipe) {
        if (recipes.putIfAbsent(recipe.name(), recipe) != null) {
            throw new IllegalArgumentException("recipe is registered twice: name=" + recipe.name());
        }
    }

    @Override
    public Optional<Recipe> findRecipe(String name) {
        return Optional.ofNullable(recipes.get(name));
    }

    public GameContent getContent() {
        return content;
    }

    /** Returns the interceptors by ascending id. */
    List<Registration<Interceptor>> getInterceptors() {
        return interceptors;
    }

    public boolean hasSessionRules() {
        return !loginRules.isEmpty() || !logoutRules.isEmpty();
    }

    List<Registration<SessionRule>> getLoginRules() {
        return loginRules;
    }

    List<Registration<SessionRule>> getLogoutRules() {
        return logoutRules;
    }

    List<Registration<EraseRule>> getEraseRules() {
        return eraseRules;
    }

    Optional<Registration<SpawnRule>> findSpawnRule() {
        return Optional.ofNullable(spawnRule);
    }

    public boolean needsPlayerPositions() {
        return needsPlayerPositions;
    }

    /** Returns 0 if there is no entity rule. */
    public int getMaxActivationRadiusBlocks() {
        return maxActivationRadiusBlocks;
    }

    @Nullable
    EntityType findEntityType(int entityType) {
        return entityTypes.get(entityType);
    }

    boolean hasBlockRules() {
        return !blockRulesByType.isEmpty();
    }

    @Nullable
    Registration<BlockRule> findBlockRule(int blockType) {
        return blockRulesByType.get(blockType);
    }

    @Override
    public void addQuery(int queryId, Rule<?, QueryTransaction> rule) {
        if (queryId < 1 || queries.putIfAbsent(queryId, rule) != null) {
            throw new IllegalArgumentException("queryId must be positive and unused: queryId=" + queryId);
        }
    }

    Rule<?, QueryTransaction> getQuery(int queryId) {
        return getRule(queries, queryId, "unknown query: queryId=");
    }

    Rule<?, ActionTransaction> getAction(int ruleId) {
        return getRule(actions, ruleId, "unknown action: actionId=");
    }

    Rule<?, MachineTransaction> getMachine(int ruleId) {
        return getRule(machines, ruleId, "unknown machine: ruleId=");
    }

    private static <R> R getRule(Int2ObjectMap<R> rules, int ruleId, String reasonPrefix) {
        R rule = rules.get(ruleId);
        if (rule == null) {
            throw new RuleFaultException(reasonPrefix + ruleId);
        }
        return rule;
    }

    private static <V> void putOnce(Int2ObjectMap<V> values, int key, V value, String messagePrefix) {
        if (values.putIfAbsent(key, value) != null) {
            throw new IllegalArgumentException(messagePrefix + key);
        }
    }

    private static <V> void applyReplacements(
            Int2ObjectMap<V> values, Int2ObjectMap<V> replacements, String messagePrefix) {
        for (Int2ObjectMap.Entry<V> replacement : replacements.int2ObjectEntrySet()) {
            if (values.put(replacement.getIntKey(), replacement.getValue()) == null) {
                throw new IllegalArgumentException(messagePrefix + replacement.getIntKey());
            }
        }
    }

    private void reserveId(int ruleId, Object rule) {
        if (ruleId < 1 || !ruleIds.add(ruleId)) {
            throw new IllegalArgumentException("ruleId must be positive and unused: ruleId=%d rule=%s"
                    .formatted(ruleId, rule.getClass().getName()));
        }
    }
}
