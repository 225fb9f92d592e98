package dev.wildhearth.api;

/** Rejects an edit. The player receives the message as the reason. */
public class RejectionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RejectionException(String reason) {
        super(reason, null, false, false);
    }
}
