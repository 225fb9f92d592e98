package dev.wildhearth.cli.plugin;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.engine.IsolatableRule;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Passes every call of a plug-in's rule through its {@link RuleGuard}.
 *
 * @param isIsolated whether each call runs on another thread; otherwise {@code guard} decides
 */
record TimeLimitedRule<P, T extends Transaction>(
        Rule<P, T> rule, Class<T> transactionType, RuleGuard guard, boolean isIsolated)
        implements IsolatableRule<P, T> {
    @Override
    public Rule<P, T> getIsolatedRule() {
        return new TimeLimitedRule<>(rule, transactionType, guard, true);
    }

    @Override
    @SuppressWarnings("NullAway") // A rule's payload may be null.
    public P decodePayload(byte[] payload) throws IOException {
        return guard.runCall(isIsolated, byte[].class, payload, rule::decodePayload);
    }

    @Override
    public void authorize(P payload, Authorization authorization) {
        guard.runCall(isIsolated, Authorization.class, authorization, argument -> {
            rule.authorize(payload, argument);
            return null;
        });
    }

    @Override
    public void declareResources(P payload, ResourceDeclaration resources) {
        guard.runCall(isIsolated, ResourceDeclaration.class, resources, argument -> {
            rule.declareResources(payload, argument);
            return null;
        });
    }

    @Override
    public OptionalLong findOwner(P payload) {
        return requireNonNull(guard.runCall(isIsolated, Object.class, this, _ -> rule.findOwner(payload)));
    }

    @Override
    public void apply(P payload, T transaction) {
        guard.runCall(isIsolated, transactionType, transaction, argument -> {
            rule.apply(payload, argument);
            return null;
        });
    }
}
