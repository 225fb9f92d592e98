package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.auth.InvalidTokenException;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import java.util.function.Consumer;

/** Verifies tokens outside the event loop, with a bounded queue. */
final class Authenticator {
    private static final int THREAD_COUNT = 2;
    private static final int MAX_PENDING_TOKENS = 8192;
    private static final int MAX_TOKEN_CHARS = 8192;

    private final TokenVerifier verifier;
    private final BlockingExecutor executor;
    private int pendingCount;

    Authenticator(EventLoop loop, TokenVerifier verifier) {
        this.verifier = verifier;
        executor = loop.createBlockingExecutor("token-verifier", THREAD_COUNT);
    }

    /** Calls one of the callbacks later, on the event loop, unless it throws. */
    void verifyToken(String token, Consumer<PlayerIdentity> onVerified, Consumer<RefusalException> onRefused)
            throws RefusalException {
        if (token.length() > MAX_TOKEN_CHARS) {
            throw RefusalException.createLimitExceeded(
                    "token is too long: length=%d limit=%d".formatted(token.length(), MAX_TOKEN_CHARS));
        }
        if (pendingCount >= MAX_PENDING_TOKENS) {
            throw RefusalException.createUnavailable("too many logins are in progress: limit=" + MAX_PENDING_TOKENS);
        }
        pendingCount++;
        executor.submit(
                () -> verifier.verifyToken(token),
                identity -> {
                    pendingCount--;
                    onVerified.accept(identity);
                },
                failure -> {
                    pendingCount--;
                    String message = failure instanceof InvalidTokenException
                            ? String.valueOf(failure.getMessage())
                            : "invalid token";
                    onRefused.accept(new RefusalException(Disconnect.Code.UNAUTHENTICATED, message));
                });
    }
}
