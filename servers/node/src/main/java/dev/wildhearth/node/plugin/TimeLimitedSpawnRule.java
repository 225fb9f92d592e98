package dev.wildhearth.node.plugin;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.SpawnRule;
import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.world.BlockPosition;

/** Isolates every call of a plug-in's spawn rule, because a login does not tell whether it has blocked another worker. */
record TimeLimitedSpawnRule(SpawnRule rule, RuleGuard guard) implements SpawnRule {
    @Override
    public BlockPosition spawnPlayer(ActionTransaction transaction) {
        return requireNonNull(guard.runCall(
                RuleCaller.ofRequest(transaction.getActor()),
                true,
                ActionTransaction.class,
                transaction,
                rule::spawnPlayer));
    }
}
