package dev.wildhearth.engine;

/** An interceptor, block rule, entity rule or spawn rule with its id. */
record Registration<T>(int ruleId, T rule) {
    @SuppressWarnings("unchecked") // A rule is Isolatable only as its own type.
    T selectForm(boolean isIsolated) {
        return isIsolated && rule instanceof Isolatable<?> isolatable ? (T) isolatable.getIsolatedForm() : rule;
    }
}
