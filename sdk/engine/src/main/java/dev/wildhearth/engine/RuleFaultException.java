package dev.wildhearth.engine;

import dev.wildhearth.api.RejectionException;

/** A rejection that the rule did not choose: it exceeded a limit, timed out, or is not installed. */
public sealed class RuleFaultException extends RejectionException permits RuleSuspendedException {
    private static final long serialVersionUID = 1;

    public RuleFaultException(String reason) {
        super(reason);
    }
}
