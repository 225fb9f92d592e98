package dev.wildhearth.api;

import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.Machine;
import java.util.Optional;
import java.util.Set;

/**
 * The rules, content and recipes of all plug-ins. All rules share one range of positive ids, which are stored in the
 * world and must never change meaning. Ids below 1000 are reserved for the built-in rules.
 */
public interface GameRegistry {
    int FIRST_PLUGIN_RULE_ID = Machine.FIRST_PLUGIN_RULE_ID;

    /** Adds a rule that runs when a player sends an edit with {@code ruleId} as its action id. */
    void addAction(int ruleId, Rule<?, ActionTransaction> rule);

    /** Adds a rule that runs for each step of a machine with {@code ruleId}. */
    void addMachine(int ruleId, Rule<?, MachineTransaction> rule);

    /** Runs {@code rule} in place of another plug-in's or a built-in action. Only one plug-in may replace an action. */
    void replaceAction(int ruleId, Rule<?, ActionTransaction> rule);

    /** Replaces an action with one that rejects every edit. */
    void disableAction(int ruleId);

    /** Adds an interceptor. Interceptors run in ascending order of {@code ruleId}. */
    void addInterceptor(int ruleId, Interceptor interceptor);

    /** Adds the rule of all blocks of {@code blockTypes}. A type has at most one rule, and air has none. */
    void addBlockRule(int ruleId, Set<Integer> blockTypes, BlockRule rule);

    /**
     * Adds the rule of all entities of {@code entityType}, and enables players' positions. A type has at most one rule.
     *
     * @param activationRadiusBlocks from 1 to 128; an entity makes no step unless a player is within this distance
     */
    void addEntityRule(int ruleId, int entityType, int periodTicks, int activationRadiusBlocks, EntityRule rule);

    /** Makes gateways send players' positions to the workers, for {@link Transaction#listPlayersNear}. */
    void enablePlayerPositions();

    /** Sets the rule for new players. Only one plug-in may set it. */
    void setSpawnRule(int ruleId, SpawnRule rule);

    /** Adds a rule that commits with each login, after the spawn rule. Such rules run in ascending order of id. */
    void addLoginRule(int ruleId, SessionRule rule);

    /** Adds a rule that commits when a connection has closed or, if its gateway has failed, with the next login. */
    void addLogoutRule(int ruleId, SessionRule rule);

    /** Adds a rule that commits with the erasure of a player. Such rules run in ascending order of id. */
    void addEraseRule(int ruleId, EraseRule rule);

    /** Makes gateways stop players at {@linkplain BlockDefinition#isSolid solid} blocks. */
    void enableMovementCheck();

    void addBlock(BlockDefinition block);

    /** Replaces another plug-in's or a built-in definition. Only one plug-in may replace a block. */
    void replaceBlock(BlockDefinition block);

    void addItem(ItemDefinition item);

    void addRecipe(Recipe recipe);

    /** Returns a recipe of any plug-in. The result is complete once rules are running. */
    Optional<Recipe> findRecipe(String name);

    /** Adds a read-only rule that answers a player's query. Queries have positive ids of their own, which are not stored. */
    void addQuery(int queryId, Rule<?, QueryTransaction> rule);
}
