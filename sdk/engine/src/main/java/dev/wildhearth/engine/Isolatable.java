package dev.wildhearth.engine;

/** Plug-in code of type {@code T} that might block the thread that calls it. See also {@link IsolatableRule}. */
public interface Isolatable<T> {
    /** Returns the same code in a slower form, whose calls return within a timeout whatever it does. */
    T getIsolatedForm();
}
