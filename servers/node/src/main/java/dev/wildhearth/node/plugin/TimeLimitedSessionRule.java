package dev.wildhearth.node.plugin;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.SessionRule;
import dev.wildhearth.engine.RuleCaller;

/** Isolates every call of a plug-in's login, logout or erase rule, like {@link TimeLimitedSpawnRule}. */
record TimeLimitedSessionRule(SessionRule rule, RuleGuard guard) implements SessionRule {
    @Override
    public void apply(ActionTransaction transaction) {
        guard.runCall(
                RuleCaller.ofRequest(transaction.getActor()), true, ActionTransaction.class, transaction, argument -> {
                    rule.apply(argument);
                    return null;
                });
    }
}
