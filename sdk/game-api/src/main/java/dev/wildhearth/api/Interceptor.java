package dev.wildhearth.api;

import java.util.List;

/**
 * Vetoes or extends the changes of every other rule, in that rule's transaction. Like a {@link Rule}, it must keep no
 * state and never block.
 */
@FunctionalInterface
public interface Interceptor {
    /**
     * Runs after a rule has made {@code changes}, and again with those of each other interceptor. An exception rejects the
     * whole edit.
     *
     * @param changes never empty, and never this interceptor's own; {@code transaction} already shows them
     */
    void interceptChanges(List<WorldChange> changes, InterceptorTransaction transaction);
}
