package dev.wildhearth.api;

import java.util.Optional;

/**
 * The rules and recipes of all plug-ins. Actions and machines share one range of positive ids, which are stored in the
 * world and must never change meaning. Ids below 1000 are reserved for the built-in rules.
 */
public interface GameRegistry {
    int FIRST_PLUGIN_RULE_ID = 1000;

    /** Adds a rule that runs when a player sends an edit with {@code ruleId} as its action id. */
    void addAction(int ruleId, Rule<?, ActionTransaction> rule);

    /** Adds a rule that runs for each step of a machine with {@code ruleId}. */
    void addMachine(int ruleId, Rule<?, MachineTransaction> rule);

    void addRecipe(Recipe recipe);

    /** Returns a recipe of any plug-in. The result is complete once rules are running. */
    Optional<Recipe> findRecipe(String name);
}
