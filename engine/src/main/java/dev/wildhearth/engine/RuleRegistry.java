package dev.wildhearth.engine;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.Recipe;
import dev.wildhearth.api.Rule;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The rules and recipes that plug-ins registered at start-up. */
public final class RuleRegistry implements GameRegistry {
    private final Int2ObjectMap<Rule<?, ActionTransaction>> actions = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Rule<?, MachineTransaction>> machines = new Int2ObjectOpenHashMap<>();
    private final Map<String, Recipe> recipes = new HashMap<>();

    public RuleRegistry(Iterable<? extends GamePlugin> plugins) {
        plugins.forEach(plugin -> plugin.registerRules(this));
    }

    @Override
    public void addAction(int ruleId, Rule<?, ActionTransaction> rule) {
        requireUnusedId(ruleId, rule);
        actions.put(ruleId, rule);
    }

    @Override
    public void addMachine(int ruleId, Rule<?, MachineTransaction> rule) {
        requireUnusedId(ruleId, rule);
        machines.put(ruleId, rule);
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

    private void requireUnusedId(int ruleId, Rule<?, ?> rule) {
        if (ruleId < 1 || actions.containsKey(ruleId) || machines.containsKey(ruleId)) {
            throw new IllegalArgumentException("ruleId must be positive and unused: ruleId=%d rule=%s"
                    .formatted(ruleId, rule.getClass().getName()));
        }
    }
}
