package dev.wildhearth.node.plugin;

import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.engine.Isolatable;
import dev.wildhearth.engine.RuleCaller;
import java.util.List;

/** Passes every call of a plug-in's interceptor through its {@link RuleGuard}, like {@link TimeLimitedRule}. */
record TimeLimitedInterceptor(Interceptor interceptor, RuleGuard guard, boolean isIsolated)
        implements Interceptor, Isolatable<Interceptor> {
    @Override
    public Interceptor getIsolatedForm() {
        return new TimeLimitedInterceptor(interceptor, guard, true);
    }

    @Override
    public void interceptChanges(List<WorldChange> changes, InterceptorTransaction transaction) {
        RuleCaller caller = transaction
                .findActor()
                .map(RuleCaller::ofRequest)
                .orElseGet(() -> RuleCaller.ofStep(
                        transaction.findAuthorId().orElse(0),
                        transaction.findSourcePosition().orElseThrow()));
        guard.runCall(caller, isIsolated, InterceptorTransaction.class, transaction, argument -> {
            interceptor.interceptChanges(changes, argument);
            return null;
        });
    }
}
