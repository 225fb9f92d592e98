package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.auth.InvalidTokenException;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.WorldSettings;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Parses the first frame of each connection and verifies its token, outside the event loop. Source addresses take
 * turns, so that one with many connections does not delay the others. Each open connection has at most one request.
 */
final class Authenticator {
    /** {@code cursor} is the log position in the hello's cursor, if it has one. */
    record Result(FrameParser.ParsedFrame firstFrame, PlayerIdentity identity, Optional<ViewCursor> cursor) {}

    private static final int PROTOCOL_VERSION = 1;
    private static final int THREAD_COUNT = 2;

    /** Keeps the threads busy while results wait for the event loop. */
    static final int MAX_SUBMITTED_REQUESTS = 32;

    private static final int MAX_TOKEN_CHARS = 8192;

    /** A first frame that waits for verification. */
    final class Request {
        private final String sourceAddress;
        private final byte[] message;
        private final Consumer<Result> onVerified;
        private final Consumer<RefusalException> onRefused;

        private Request(
                String sourceAddress,
                byte[] message,
                Consumer<Result> onVerified,
                Consumer<RefusalException> onRefused) {
            this.sourceAddress = sourceAddress;
            this.message = message;
            this.onVerified = onVerified;
            this.onRefused = onRefused;
        }

        /** Drops this request, unless its verification has started. */
        void cancel() {
            queuedRequests.removeElement(sourceAddress, this);
        }
    }

    private final TokenVerifier verifier;
    private final WorldSettings world;
    private final BlockingExecutor executor;

    /** Separate, so that tokens which expire together delay no login. */
    private final BlockingExecutor renewalExecutor;

    private final RoundRobinQueue<Request> queuedRequests = new RoundRobinQueue<>();
    private int submittedCount;

    Authenticator(EventLoop loop, WorldSettings world, TokenVerifier verifier) {
        this.verifier = verifier;
        this.world = world;
        renewalExecutor = loop.createBlockingExecutor("token-renewal", 1);
        executor = loop.createBlockingExecutor("token-verifier", THREAD_COUNT);
    }

    /** Calls one of the callbacks later, on the event loop. */
    Request startVerification(
            String sourceAddress, byte[] message, Consumer<Result> onVerified, Consumer<RefusalException> onRefused) {
        var request = new Request(sourceAddress, message, onVerified, onRefused);
        queuedRequests.addElement(sourceAddress, request);
        submitRequests();
        return request;
    }

    /** Verifies the token of a player who has logged in. {@code onResult} gets an empty result if it is invalid. */
    void verifyRenewal(String token, Consumer<Optional<PlayerIdentity>> onResult) {
        if (token.length() > MAX_TOKEN_CHARS) {
            onResult.accept(Optional.empty());
        } else {
            renewalExecutor.submit(
                    () -> Optional.of(verifier.verifyToken(token)), onResult, _ -> onResult.accept(Optional.empty()));
        }
    }

    private void submitRequests() {
        while (submittedCount < MAX_SUBMITTED_REQUESTS && queuedRequests.getElementCount() > 0) {
            Request request = queuedRequests.pollNextElement().orElseThrow();
            submittedCount++;
            executor.submit(
                    () -> verifyFirstFrame(request.message),
                    result -> {
                        finishRequest();
                        request.onVerified.accept(result);
                    },
                    failure -> {
                        finishRequest();
                        request.onRefused.accept(toRefusal(failure));
                    });
        }
    }

    private void finishRequest() {
        submittedCount--;
        submitRequests();
    }

    private Result verifyFirstFrame(byte[] message) throws RefusalException, InvalidTokenException {
        FrameParser.ParsedFrame firstFrame = FrameParser.parseFrame(message, true);
        Hello hello = firstFrame.frame().getHello();
        validateHello(hello);
        // A restore also invalidates tokens, and the client must learn of the restore.
        Optional<ViewCursor> cursor = ViewCursor.decodeCursor(hello.getCursor(), world);
        return new Result(firstFrame, verifier.verifyToken(hello.getToken()), cursor);
    }

    private static void validateHello(Hello hello) throws RefusalException {
        if (hello.getProtocolVersion() != PROTOCOL_VERSION) {
            throw new RefusalException(
                    Disconnect.Code.UNSUPPORTED_VERSION,
                    "protocol_version must be %d: protocol_version=%d"
                            .formatted(PROTOCOL_VERSION, hello.getProtocolVersion()));
        }
        if (hello.getClientId() == 0) {
            throw RefusalException.createMalformed("client_id must not be 0");
        }
        if (hello.getMaxFrameBytes() > 0 && hello.getMaxFrameBytes() < RequestLimits.MIN_SERVER_FRAME_LIMIT_BYTES) {
            throw RefusalException.createMalformed("max_frame_bytes must be 0 or at least %d: max_frame_bytes=%d"
                    .formatted(RequestLimits.MIN_SERVER_FRAME_LIMIT_BYTES, hello.getMaxFrameBytes()));
        }
        if (hello.getToken().length() > MAX_TOKEN_CHARS) {
            throw RefusalException.createLimitExceeded("token is too long: length=%d limit=%d"
                    .formatted(hello.getToken().length(), MAX_TOKEN_CHARS));
        }
    }

    private static RefusalException toRefusal(Exception failure) {
        return switch (failure) {
            case RefusalException refusal -> refusal;
            case InvalidTokenException invalid
            when invalid.isUnverifiable() -> RefusalException.createUnavailable(String.valueOf(invalid.getMessage()));
            case InvalidTokenException invalid -> RefusalException.createUnauthenticated(invalid);
            default -> new RefusalException(Disconnect.Code.UNAUTHENTICATED, "invalid token");
        };
    }
}
