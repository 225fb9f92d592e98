package dev.wildhearth.engine;

import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;

/** A rule that might block the thread that calls it. */
public interface IsolatableRule<P, T extends Transaction> extends Rule<P, T> {
    /** Returns the same rule in a slower form, whose calls return within a timeout whatever its code does. */
    Rule<P, T> getIsolatedRule();
}
