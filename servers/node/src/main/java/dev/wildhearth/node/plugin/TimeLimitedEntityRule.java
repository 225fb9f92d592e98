package dev.wildhearth.node.plugin;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.EntityRule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.engine.Isolatable;
import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.world.BlockPosition;

/** Passes every call of a plug-in's entity rule through its {@link RuleGuard}, like {@link TimeLimitedRule}. */
record TimeLimitedEntityRule(EntityRule rule, RuleGuard guard, boolean isIsolated)
        implements EntityRule, Isolatable<EntityRule> {
    @Override
    public EntityRule getIsolatedForm() {
        return new TimeLimitedEntityRule(rule, guard, true);
    }

    @Override
    public void stepEntity(Entity entity, Transaction transaction) {
        long entityId = entity.getId();
        BlockPosition position = entity.getBlockPosition();
        // An entity moves, so without an owner its chunk is the caller.
        RuleCaller caller = RuleCaller.ofStep(entity.getOwnerId(), position).getGroup();
        guard.runCall(caller, isIsolated, Transaction.class, transaction, argument -> {
            // The rule may reach the entity only through the transaction that the guard can revoke.
            rule.stepEntity(argument.getEntity(entityId, position), argument);
            return null;
        });
    }
}
