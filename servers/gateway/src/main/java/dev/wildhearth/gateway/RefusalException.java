package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.auth.InvalidTokenException;
import dev.wildhearth.world.Ban;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;

/** Ends a player's connection with a code and a message. */
final class RefusalException extends Exception {
    private static final long serialVersionUID = 1;

    /** A refusal can precede the adoption of {@code Hello.max_frame_bytes}, so it fits the lowest limit. */
    private static final int MAX_MESSAGE_BYTES = 900;

    private final Disconnect disconnect;

    RefusalException(Disconnect.Code code, String message) {
        this(Disconnect.newBuilder().setCode(code).setMessage(message));
    }

    private RefusalException(Disconnect.Builder disconnect) {
        super(disconnect.getMessage(), null, false, false);
        this.disconnect =
                disconnect.setMessage(truncateMessage(disconnect.getMessage())).build();
    }

    private static String truncateMessage(String message) {
        CharBuffer characters = CharBuffer.wrap(message);
        StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_MESSAGE_BYTES), true);
        return message.substring(0, characters.position());
    }

    static RefusalException createUnauthenticated(InvalidTokenException cause) {
        return new RefusalException(Disconnect.newBuilder()
                .setCode(Disconnect.Code.UNAUTHENTICATED)
                .setMessage(String.valueOf(cause.getMessage()))
                .setIsTokenExpired(cause.isExpired()));
    }

    /** Refuses a login that would be admitted after {@code waitNanos}. */
    static RefusalException createRateLimited(String message, long waitNanos) {
        int waitMillis = Math.toIntExact(Math.ceilDiv(waitNanos, 1_000_000));
        return new RefusalException(Disconnect.newBuilder()
                .setCode(Disconnect.Code.UNAVAILABLE)
                .setMessage(message + " retry_after_millis=" + waitMillis)
                .setRetryAfterMillis(waitMillis));
    }

    static RefusalException createUnavailable(String message) {
        return new RefusalException(Disconnect.Code.UNAVAILABLE, message);
    }

    static RefusalException createRedirect(String address) {
        return new RefusalException(Disconnect.newBuilder()
                .setCode(Disconnect.Code.UNAVAILABLE)
                .setMessage("another gateway serves the player's region: redirect_address=" + address)
                .setRedirectAddress(address));
    }

    static RefusalException createBanned(Ban ban) {
        return new RefusalException(Disconnect.newBuilder()
                .setCode(ban.isKick() ? Disconnect.Code.KICKED : Disconnect.Code.BANNED)
                .setMessage(ban.reason().isEmpty() ? "an operator has disconnected this player" : ban.reason())
                .setBanEndUnixMillis(ban.endUnixMillis() == Ban.PERMANENT ? 0 : ban.endUnixMillis()));
    }

    static RefusalException createMalformed(String message) {
        return new RefusalException(Disconnect.Code.MALFORMED_REQUEST, message);
    }

    static RefusalException createLimitExceeded(String message) {
        return new RefusalException(Disconnect.Code.LIMIT_EXCEEDED, message);
    }

    /** Reports a later login. A delayed login of the same client can cause one, so that client may reconnect. */
    static RefusalException createSuperseded(long clientId, long currentClientId) {
        if (currentClientId == Ban.NO_CLIENT_ID) {
            // The refusal of the client's next login has the reason.
            return createUnavailable("an operator has ended this connection");
        }
        return clientId == currentClientId
                ? createUnavailable("this client has logged in on another connection")
                : new RefusalException(Disconnect.Code.SUPERSEDED, "another client has logged in as this player");
    }

    static RefusalException createSupersededInQueue() {
        return new RefusalException(Disconnect.Code.SUPERSEDED, "another client waits to log in as this player");
    }

    /** Ends a client whose sequence numbers do not continue the player record. A new client takes them from the record. */
    static RefusalException createDiscardedSession() {
        return new RefusalException(
                Disconnect.Code.SUPERSEDED, "an operator has discarded edits of this client; log in with a new client");
    }

    Disconnect toDisconnect() {
        return disconnect;
    }
}
