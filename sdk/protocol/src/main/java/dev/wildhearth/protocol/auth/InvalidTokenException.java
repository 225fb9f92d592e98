package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jwt.proc.ExpiredJWTException;

/** A token was refused. The message is sent to its holder. */
public final class InvalidTokenException extends Exception {
    private static final long serialVersionUID = 1;

    public InvalidTokenException(String message) {
        super(message);
    }

    public InvalidTokenException(String message, Throwable cause) {
        super(message, cause);
    }

    static InvalidTokenException createUnverifiable() {
        return new InvalidTokenException(
                "the gateway cannot read the issuer's keys", new KeySourceException("the key set is unreadable"));
    }

    /** Returns whether the issuer's keys were unknown, so that the same token may be accepted later. */
    public boolean isUnverifiable() {
        return getCause() instanceof KeySourceException;
    }

    /** Returns whether the token is authentic and its time has passed, so that a newer one may be accepted. */
    public boolean isExpired() {
        return getCause() instanceof ExpiredJWTException;
    }
}
