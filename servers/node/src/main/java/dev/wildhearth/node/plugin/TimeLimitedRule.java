package dev.wildhearth.node.plugin;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.engine.IsolatableRule;
import dev.wildhearth.engine.RuleCaller;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Passes every call of a plug-in's rule through its {@link RuleGuard}.
 *
 * @param isIsolated whether each call runs on another thread; otherwise {@code guard} decides
 */
record TimeLimitedRule<P, T extends Transaction>(
        Rule<P, T> rule, Class<T> transactionType, RuleGuard guard, RuleCaller caller, boolean isIsolated)
        implements IsolatableRule<P, T> {
    /** The engine calls {@link #bindCaller} before any other method. */
    TimeLimitedRule(Rule<P, T> rule, Class<T> transactionType, RuleGuard guard, boolean isIsolated) {
        this(rule, transactionType, guard, new RuleCaller(true, 0, null), isIsolated);
    }

    @Override
    public Rule<P, T> bindCaller(RuleCaller newCaller, boolean isNowIsolated) {
        return new TimeLimitedRule<>(rule, transactionType, guard, newCaller, isNowIsolated);
    }

    @Override
    @SuppressWarnings("NullAway") // A rule's payload may be null.
    public P decodePayload(byte[] payload) throws IOException {
        return guard.runCall(caller, isIsolated, byte[].class, payload, rule::decodePayload);
    }

    @Override
    public void authorize(P payload, Authorization authorization) {
        guard.runCall(caller, isIsolated, Authorization.class, authorization, argument -> {
            rule.authorize(payload, argument);
            return null;
        });
    }

    @Override
    public void declareResources(P payload, ResourceDeclaration resources) {
        guard.runCall(caller, isIsolated, ResourceDeclaration.class, resources, argument -> {
            rule.declareResources(payload, argument);
            return null;
        });
    }

    @Override
    public OptionalLong findOwner(P payload) {
        return requireNonNull(guard.runCall(caller, isIsolated, Object.class, this, _ -> rule.findOwner(payload)));
    }

    @Override
    public void apply(P payload, T transaction) {
        guard.runCall(caller, isIsolated, transactionType, transaction, argument -> {
            rule.apply(payload, argument);
            return null;
        });
    }
}
