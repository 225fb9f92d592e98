package dev.wildhearth.node.plugin;

import dev.wildhearth.api.BlockRule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.engine.Isolatable;
import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.world.BlockPosition;

/** Passes every call of a plug-in's block rule through its {@link RuleGuard}, like {@link TimeLimitedRule}. */
record TimeLimitedBlockRule(BlockRule rule, RuleGuard guard, boolean isIsolated)
        implements BlockRule, Isolatable<BlockRule> {
    @Override
    public BlockRule getIsolatedForm() {
        return new TimeLimitedBlockRule(rule, guard, true);
    }

    @Override
    public void updateBlock(BlockPosition position, Transaction transaction) {
        guard.runCall(RuleCaller.ofStep(0, position), isIsolated, Transaction.class, transaction, argument -> {
            rule.updateBlock(position, argument);
            return null;
        });
    }
}
