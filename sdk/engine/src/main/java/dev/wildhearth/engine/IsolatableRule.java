package dev.wildhearth.engine;

import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;

/** A rule that might block the thread that calls it. */
public interface IsolatableRule<P, T extends Transaction> extends Rule<P, T> {
    /** Returns the same rule for {@code caller}. An isolated one is slower, but its calls always return within a timeout. */
    Rule<P, T> bindCaller(RuleCaller caller, boolean isIsolated);
}
