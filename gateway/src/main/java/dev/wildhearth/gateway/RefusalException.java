package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Disconnect;

/** Ends a player's connection with a code and a message. */
final class RefusalException extends Exception {
    private static final long serialVersionUID = 1;

    private final Disconnect.Code code;
    private final int retryAfterMillis;

    RefusalException(Disconnect.Code code, String message) {
        this(code, message, 0);
    }

    private RefusalException(Disconnect.Code code, String message, int retryAfterMillis) {
        super(message, null, false, false);
        this.code = code;
        this.retryAfterMillis = retryAfterMillis;
    }

    /** Refuses a login that would be admitted after {@code waitNanos}. */
    static RefusalException createRateLimited(String message, long waitNanos) {
        int waitMillis = Math.toIntExact(Math.ceilDiv(waitNanos, 1_000_000));
        return new RefusalException(
                Disconnect.Code.UNAVAILABLE, message + " retry_after_millis=" + waitMillis, waitMillis);
    }

    static RefusalException createUnavailable(String message) {
        return new RefusalException(Disconnect.Code.UNAVAILABLE, message);
    }

    static RefusalException createMalformed(String message) {
        return new RefusalException(Disconnect.Code.MALFORMED_REQUEST, message);
    }

    static RefusalException createLimitExceeded(String message) {
        return new RefusalException(Disconnect.Code.LIMIT_EXCEEDED, message);
    }

    /** Reports a later login. A delayed login of the same client can cause one, so that client may reconnect. */
    static RefusalException createSuperseded(long clientId, long currentClientId) {
        return clientId == currentClientId
                ? createUnavailable("this client has logged in on another connection")
                : new RefusalException(Disconnect.Code.SUPERSEDED, "another client has logged in as this player");
    }

    Disconnect toDisconnect() {
        return Disconnect.newBuilder()
                .setCode(code)
                .setRetryAfterMillis(retryAfterMillis)
                .setMessage(String.valueOf(getMessage()))
                .build();
    }
}
