package dev.wildhearth.engine;

/** The rule is initializing its classes, was replaced, or is suspended for a step. The run ends with {@link ExecutionResult.Deferred}. */
public final class RuleNotReadyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RuleNotReadyException() {
        super(null, null, false, false);
    }
}
