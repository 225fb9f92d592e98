package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.gateway.limit.TokenBucket;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.config.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of one player connection, from the first frame to the logout, and its limits on input. */
final class PlayerSession implements ConnectionHandler<byte[]> {
    /** Timeouts are counted in checks, so that a pause of this process does not count against clients. */
    static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private static final int LOGOUT_TIMEOUT_MILLIS = 3000;

    /** A frame counts as one request, plus one per this many bytes, per opened container and per this many edits. */
    private static final int BYTES_PER_REQUEST = 1024;

    private static final int EDITS_PER_REQUEST = 16;
    private static final int REQUEST_BURST_SECONDS = 4;
    private static final int MIN_REQUEST_BURST = 1024;

    /** Replies are never dropped, so a client that keeps sending while this much is unread is disconnected. */
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    private final GatewayServices services;
    private final PlayerConnection connection;
    private final Consumer<PlayerSession> onFinished;
    private final FrameSender sender;
    private final RequestQueue requests;
    private final TokenBucket requestLimit;
    private final long openNanos;

    /** The frames that arrived before the login completed. */
    private final List<ClientFrame> earlyFrames = new ArrayList<>();

    private int earlyFrameBytes;
    private @Nullable LoginAttempt login;
    private @Nullable ActivePlayer player;
    private boolean isClosed;

    /** Time since the connection opened; after the login, since the last frame; after closing, since then. */
    private long elapsedMillis;

    PlayerSession(GatewayServices services, PlayerConnection connection, Consumer<PlayerSession> onFinished) {
        this.services = services;
        this.connection = connection;
        this.onFinished = onFinished;
        openNanos = services.loop().getMonotonicNanos();
        sender = new FrameSender(services, connection);
        requests = services.router().createQueue();
        double rate = (double) services.settings().maxRequestsPerSecond()
                + services.settings().maxEditsPerSecond();
        requestLimit = new TokenBucket(rate, Math.max(MIN_REQUEST_BURST, rate * REQUEST_BURST_SECONDS));
    }

    @Override
    public void onMessage(byte[] message) {
        if (isClosed) {
            return;
        }
        try {
            long nowNanos = services.loop().getMonotonicNanos();
            ClientFrame frame = parseFrame(message);
            checkLimits(frame, message.length, nowNanos);
            if (player == null) {
                handleEarlyFrame(frame, message.length);
            } else {
                elapsedMillis = 0;
                player.handleFrame(frame, nowNanos);
            }
        } catch (RefusalException refusal) {
            disconnect(refusal);
        }
    }

    @Override
    public void onClose() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        elapsedMillis = 0;
        sender.close();
        if (login != null) {
            login.close();
        }
        if (player == null) {
            finishSession();
        } else {
            player.logOut(this::finishSession);
        }
    }

    long getOpenNanos() {
        return openNanos;
    }

    /** Returns whether the login has completed and the connection is open. */
    boolean isActive() {
        return player != null && !isClosed;
    }

    /** Requires a completed login. */
    long getPlayerId() {
        return requireNonNull(player).getPlayerId();
    }

    void disconnect(RefusalException refusal) {
        disconnect(refusal.toDisconnect());
    }

    void disconnect(Disconnect message) {
        if (!isClosed) {
            sender.sendDisconnect(message);
            connection.close();
            onClose();
        }
    }

    void checkTimeouts() {
        GatewaySettings settings = services.settings();
        if (isClosed && elapsedMillis >= LOGOUT_TIMEOUT_MILLIS) {
            finishSession();
        } else if (player == null && elapsedMillis >= settings.loginTimeout().toMillis()) {
            disconnect(RefusalException.createUnavailable(
                    "the login did not complete: login_timeout=" + Durations.formatDuration(settings.loginTimeout())));
        } else if (player != null && elapsedMillis >= settings.idleTimeout().toMillis()) {
            disconnect(RefusalException.createUnavailable(
                    "the client sent nothing: idle_timeout=" + Durations.formatDuration(settings.idleTimeout())));
        }
        elapsedMillis += CHECK_PERIOD.toMillis();
    }

    private ClientFrame parseFrame(byte[] message) throws RefusalException {
        if (message.length > PlayerConnection.MAX_CLIENT_FRAME_BYTES) {
            throw RefusalException.createLimitExceeded("frame is too large: size_bytes=%d limit=%d"
                    .formatted(message.length, PlayerConnection.MAX_CLIENT_FRAME_BYTES));
        }
        ClientFrame frame;
        try {
            frame = ClientFrame.parseFrom(message);
        } catch (InvalidProtocolBufferException e) {
            throw RefusalException.createMalformed("invalid ClientFrame: " + e.getMessage());
        }
        if (frame.hasHello() != (login == null)) {
            throw RefusalException.createMalformed("hello must be set in the first frame, and in no other");
        }
        return frame;
    }

    private void checkLimits(ClientFrame frame, int sizeBytes, long nowNanos) throws RefusalException {
        int requestCount = 1
                + sizeBytes / BYTES_PER_REQUEST
                + frame.getOpenContainersCount()
                + frame.getEditsCount() / EDITS_PER_REQUEST;
        if (!requestLimit.tryConsume(requestCount, nowNanos) && (player == null || !player.isAdministrator())) {
            throw RefusalException.createLimitExceeded("too many requests: max_requests_per_second="
                    + services.settings().maxRequestsPerSecond());
        }
        if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
            throw RefusalException.createUnavailable(
                    "the client does not read: queued_bytes=" + connection.getQueuedBytes());
        }
    }

    private void handleEarlyFrame(ClientFrame frame, int sizeBytes) throws RefusalException {
        earlyFrameBytes += sizeBytes;
        if (earlyFrameBytes > PlayerConnection.MAX_CLIENT_FRAME_BYTES) {
            throw RefusalException.createLimitExceeded("too much data before the welcome: size_bytes=%d limit=%d"
                    .formatted(earlyFrameBytes, PlayerConnection.MAX_CLIENT_FRAME_BYTES));
        }
        earlyFrames.add(frame);
        if (login == null) {
            login = new LoginAttempt(services, frame.getHello(), requests, this::activatePlayer, this::disconnect);
            login.start();
        }
    }

    private void activatePlayer(LoginAttempt.Result result) {
        var activePlayer = new ActivePlayer(services, result, requests, sender, this::disconnect);
        player = activePlayer;
        elapsedMillis = 0;
        services.metrics().logins.increment();
        if (result.hello().getOmitViews()) {
            // The subscription would cost a delta per edit. A worker reports a later login instead.
            requireNonNull(login).close();
        }
        try {
            for (ClientFrame frame : earlyFrames) {
                activePlayer.handleFrame(frame, services.loop().getMonotonicNanos());
            }
        } catch (RefusalException refusal) {
            disconnect(refusal);
        }
        earlyFrames.clear();
    }

    private void finishSession() {
        requests.close();
        onFinished.accept(this);
    }
}
