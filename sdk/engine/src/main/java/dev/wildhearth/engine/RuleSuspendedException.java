package dev.wildhearth.engine;

/** The rule was not called, because an earlier call has timed out or exhausted the heap. */
public final class RuleSuspendedException extends RuleFaultException {
    private static final long serialVersionUID = 1;

    public RuleSuspendedException(String reason) {
        super(reason);
    }
}
