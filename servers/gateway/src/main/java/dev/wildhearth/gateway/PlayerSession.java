package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.config.Durations;
import dev.wildhearth.world.Ban;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of one player connection, from the first frame to the logout, and its limits on input. */
final class PlayerSession implements ConnectionHandler<byte[]>, LoginAdmission.Session {
    /** Timeouts are counted in checks, so that a pause of this process does not count against clients. */
    static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    /** After this much silence, the transport is asked for a keepalive. SDKs send one sooner by themselves. */
    private static final int KEEPALIVE_REQUEST_MILLIS = 5000;

    /** After this much silence, others no longer see the player. The connection stays, as it may only be stalled. */
    private static final int PRESENCE_TIMEOUT_MILLIS = 7000;

    private static final int MAX_EARLY_FRAME_COUNT = 1024;

    /** Replies are never dropped, so a client that keeps sending while this much of them is unread is disconnected. */
    private static final int MAX_UNREAD_REPLY_BYTES = 1 << 20;

    private final GatewayServices services;
    private final PlayerConnection connection;
    private final Consumer<PlayerSession> onFinished;
    private final FrameSender sender;
    private final AddressAnnouncer announcer;
    private final RequestQueue requests;

    /** The frames between the first one and the completion of the login. They are parsed after it. */
    private final List<byte[]> earlyFrames = new ArrayList<>();

    private int earlyFrameBytes;
    private Authenticator.@Nullable Request authenticationRequest;
    private FrameParser.@Nullable ParsedFrame firstFrame;
    private @Nullable LoginAdmission admission;
    private @Nullable LoginAttempt login;
    private @Nullable Standby standby;
    private @Nullable ActivePlayer player;
    private @Nullable TokenRenewal tokenRenewal;
    private @Nullable ConnectedPlayer movablePlayer;

    /** Present from the close until the session is finished, unless a worker has made it unnecessary. */
    private @Nullable PlayerUpdate logout;

    private boolean isMoving;
    private boolean expectsHello = true;
    private boolean isClosed;

    /** Time since the connection opened or left the login queue; after the login, since the last frame; after closing, since then. */
    private long elapsedMillis;

    /** Time for which output has waited and the network has taken none of it. */
    private long stalledOutputMillis;

    /** Keeps the compiler from removing the reads that only load the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    PlayerSession(GatewayServices services, PlayerConnection connection, Consumer<PlayerSession> onFinished) {
        this.services = services;
        this.connection = connection;
        this.onFinished = onFinished;
        sender = new FrameSender(services, connection);
        announcer = new AddressAnnouncer(services.directory(), sender);
        requests = services.router().createQueue();
    }

    @Override
    public void onMessage(byte[] message) {
        if (isClosed) {
            return;
        }
        try {
            if (player == null) {
                handleEarlyFrame(message);
            } else {
                elapsedMillis = 0;
                prefetchSum += player.prefetchState();
                checkUnreadReplies();
                FrameParser.ParsedFrame frame = FrameParser.parseFrame(message, false);
                player.handleFrame(frame);
                requireNonNull(tokenRenewal).handleToken(frame.frame().getToken());
            }
        } catch (RefusalException refusal) {
            disconnect(refusal);
        }
    }

    @Override
    public void onClose() {
        closeSession(movablePlayer != null && movablePlayer.isRedirected());
    }

    /** With {@code isMove}, this gateway has sent the client to another one. */
    private void closeSession(boolean isMove) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        elapsedMillis = 0;
        sender.close();
        if (authenticationRequest != null) {
            authenticationRequest.cancel();
        }
        if (admission != null) {
            admission.close();
        }
        if (login != null && player == null) {
            login.prepareAbort().ifPresent(services.logouts()::addAbortedLogin);
        }
        cancelLogin();
        if (movablePlayer != null) {
            services.mover().removePlayer(movablePlayer);
        }
        if (player == null) {
            finishSession();
        } else {
            logOut(player, isMove);
        }
    }

    /** Saves the position after the admitted edits. After a move, the logout waits, so that the next login supersedes it. */
    private void logOut(ActivePlayer activePlayer, boolean isMove) {
        activePlayer.close();
        logout = activePlayer.prepareLogout();
        Optional<PlayerUpdate> move = isMove ? activePlayer.prepareMove() : Optional.empty();
        isMoving = move.isPresent();
        requests.addRequest(move.orElse(logout).createPendingRequest(reply -> {
            if (!isMoving
                    || (reply instanceof PlayerReply.Superseded superseded
                            && superseded.currentClientId() != Ban.NO_CLIENT_ID)) {
                logout = null;
            }
            finishSession();
        }));
    }

    /** Returns whether the login has completed and the connection is open. */
    boolean isActive() {
        return player != null && !isClosed;
    }

    /** Returns whether the client was asked to move to another gateway. */
    boolean tryRedirectForDrain() {
        return !isClosed && movablePlayer != null && services.mover().tryRedirectForDrain(movablePlayer);
    }

    @Override
    public void disconnect(RefusalException refusal) {
        disconnect(refusal.toDisconnect());
    }

    void disconnect(Disconnect message) {
        if (!isClosed) {
            announcer.sendIfChanged();
            sender.sendDisconnect(message);
            connection.close();
            closeSession(message.getIsPaced());
        }
    }

    @Override
    public void startLogin(Authenticator.Result authentication) {
        firstFrame = authentication.firstFrame();
        login = new LoginAttempt(services, authentication, admission, requests, this::activatePlayer, this::disconnect);
        try {
            login.start(standby != null);
        } catch (RefusalException refusal) {
            disconnect(refusal);
        }
    }

    @Override
    public void resetLogin() {
        elapsedMillis = 0;
        expectsHello = true;
        earlyFrames.clear();
        earlyFrameBytes = 0;
        announcer.sendIfChanged();
    }

    @Override
    public void cancelLogin() {
        if (login != null) {
            login.close();
        }
        login = null;
        firstFrame = null;
        closeStandby();
    }

    @Override
    public void loadWholeView(Runnable onLoaded) {
        requireNonNull(player).loadWholeView(onLoaded);
    }

    void checkTimeouts() {
        GatewaySettings settings = services.settings();
        if (isActive() && connection.takeKeepalive()) {
            elapsedMillis = 0;
        }
        if (login != null && !isClosed) {
            login.checkHistory(player == null ? 0 : player.getLastCompletedNumber());
        }
        if (player != null && !isClosed) {
            checkActivity(player);
            announcer.sendIfChanged();
            player.savePositionIfOld();
            requireNonNull(tokenRenewal).checkRevocation();
            tokenRenewal.checkExpiration();
        }
        stalledOutputMillis =
                isClosed || sender.checkOutputProgress() ? 0 : stalledOutputMillis + CHECK_PERIOD.toMillis();
        if (isClosed && elapsedMillis >= PendingLogouts.CLOSE_TIMEOUT.toMillis()) {
            finishSession();
        } else if (admission != null && admission.isPositionReported() && stalledOutputMillis == 0) {
            elapsedMillis = 0;
        } else if (player == null && elapsedMillis >= settings.loginTimeout().toMillis()) {
            disconnect(RefusalException.createUnavailable(
                    "the login did not complete: login_timeout=" + Durations.formatDuration(settings.loginTimeout())));
        } else if (player != null && elapsedMillis >= settings.idleTimeout().toMillis()) {
            disconnect(RefusalException.createUnavailable(
                    "the client sent nothing: idle_timeout=" + Durations.formatDuration(settings.idleTimeout())));
        } else if (stalledOutputMillis >= settings.idleTimeout().toMillis()) {
            // The client's own frames would otherwise keep a connection open on which no outcome can arrive.
            disconnect(RefusalException.createUnavailable(
                    "the client received nothing: idle_timeout=" + Durations.formatDuration(settings.idleTimeout())));
        }
        elapsedMillis += CHECK_PERIOD.toMillis();
    }

    private void checkActivity(ActivePlayer activePlayer) {
        if (elapsedMillis == KEEPALIVE_REQUEST_MILLIS) {
            connection.requestKeepalive();
        }
        activePlayer.setVisible(elapsedMillis < PRESENCE_TIMEOUT_MILLIS);
    }

    private void checkUnreadReplies() throws RefusalException {
        long unreadBytes = sender.estimateUnreadReplyBytes();
        if (unreadBytes > MAX_UNREAD_REPLY_BYTES) {
            throw RefusalException.createUnavailable("the client does not read: unread_reply_bytes=%d limit=%d"
                    .formatted(unreadBytes, MAX_UNREAD_REPLY_BYTES));
        }
    }

    private void handleEarlyFrame(byte[] message) throws RefusalException {
        earlyFrameBytes += message.length;
        if (earlyFrameBytes > PlayerConnection.MAX_CLIENT_FRAME_BYTES) {
            throw RefusalException.createLimitExceeded("too much data before the welcome: size_bytes=%d limit=%d"
                    .formatted(earlyFrameBytes, PlayerConnection.MAX_CLIENT_FRAME_BYTES));
        }
        if (earlyFrames.size() == MAX_EARLY_FRAME_COUNT) {
            throw RefusalException.createLimitExceeded(
                    "too many frames before the welcome: limit=" + MAX_EARLY_FRAME_COUNT);
        }
        if (admission != null && admission.isPositionReported()) {
            throw RefusalException.createMalformed("after a queue_position, send nothing until is_ready");
        }
        if (expectsHello) {
            expectsHello = false;
            authenticationRequest = services.authenticator()
                    .startVerification(connection.getSourceAddress(), message, this::handleHello, this::disconnect);
        } else {
            earlyFrames.add(message);
        }
    }

    private void handleHello(Authenticator.Result authentication) {
        if (isClosed) {
            return;
        }
        authenticationRequest = null;
        Hello hello = authentication.firstFrame().frame().getHello();
        sender.applyHello(hello);
        announcer.applyHello(hello);
        if (admission == null && standby == null && (hello.getResume() || hello.getIsStandby())) {
            services.admissionLimit().getHandshakeLimit().recordResumption();
        }
        try {
            if (admission != null) {
                admission.handleRepeatedHello(authentication);
            } else if (hello.getIsStandby()) {
                var registration =
                        new LoginAttempt(services, authentication, null, requests, _ -> {}, this::disconnect);
                startStandby(new Standby(services, authentication, registration));
            } else {
                admission = new LoginAdmission(services, sender, authentication, this);
                admission.start();
            }
            if (!isClosed) {
                connection.markAuthenticated();
            }
        } catch (RefusalException refusal) {
            disconnect(refusal);
        }
    }

    /** The next frame is then handled as a first frame. */
    private void startStandby(Standby newStandby) throws RefusalException {
        if (standby != null || !earlyFrames.isEmpty()) {
            throw RefusalException.createMalformed("after a hello with is_standby, wait for is_ready and then log in");
        }
        services.players().checkCapacity();
        standby = newStandby;
        expectsHello = true;
        earlyFrameBytes = 0;
        newStandby.start(() -> sender.startReply().setIsReady(true));
    }

    private void closeStandby() {
        if (standby != null) {
            standby.close();
            standby = null;
        }
    }

    private void activatePlayer(LoginAttempt.Result result) {
        var activePlayer = new ActivePlayer(services, result, requests, sender, this::disconnect);
        announcer.addToWelcome();
        requireNonNull(login).setTeleportListener(activePlayer::applyTeleport);
        player = activePlayer;
        tokenRenewal = new TokenRenewal(services, requireNonNull(login).getIdentity(), sender, this::disconnect);
        movablePlayer = new ConnectedPlayer(
                services.loop(),
                result.movement(),
                services.directory().isRedirectable(result.hello()),
                sender,
                this::disconnect);
        services.mover().addPlayer(movablePlayer);
        if (standby != null) {
            services.loop().schedule(Standby.RETENTION, this::closeStandby);
        }
        elapsedMillis = 0;
        services.metrics().logins.increment();
        requireNonNull(admission).completeLogin();
        try {
            activePlayer.handleFrame(requireNonNull(firstFrame));
        } catch (RefusalException refusal) {
            disconnect(refusal);
        }
        firstFrame = null;
        earlyFrames.forEach(this::onMessage);
        earlyFrames.clear();
    }

    private void finishSession() {
        requests.close();
        if (logout != null && isMoving) {
            services.logouts().addMove(logout);
        } else if (logout != null) {
            services.logouts().addOverdueLogout(logout);
        }
        logout = null;
        onFinished.accept(this);
    }
}
