package dev.wildhearth.gateway;

import dev.wildhearth.gateway.admission.LoginClient;
import dev.wildhearth.gateway.admission.LoginQueue;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.PlayerRecord;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Takes one connection with a verified token through the {@link LoginQueue}. */
final class LoginAdmission implements LoginQueue.Listener {
    /** The connection's side. */
    interface Session {
        void startLogin(Authenticator.Result authentication);

        /** The client has been told to wait, or to repeat its hello. Its earlier frames and time no longer count. */
        void resetLogin();

        /** Ends the login attempt and any standby, which have changed nothing yet. */
        void cancelLogin();

        void loadWholeView(Runnable onLoaded);

        void disconnect(RefusalException refusal);
    }

    /** A player counts as online for this long after a gateway has saved the position, which it does twice as often. */
    static final Duration RESUME_WINDOW = Duration.ofMinutes(10);

    /** A client without {@code LOGIN_QUEUE} gives up after a few seconds, so it stays only this near to the front. */
    private static final int MAX_UNREPORTED_POSITION = 32;

    private final GatewayServices services;
    private final FrameSender sender;
    private final Session session;
    private final long playerId;
    private final LoginClient client;
    private final LoginQueue.Ticket ticket;

    /** Null once a position has been reported. The client then repeats its hello, with a token that is still valid. */
    private Authenticator.@Nullable Result authentication;

    private boolean isWaiting;

    LoginAdmission(GatewayServices services, FrameSender sender, Authenticator.Result authentication, Session session) {
        this.services = services;
        this.sender = sender;
        this.session = session;
        this.authentication = authentication;
        playerId = authentication.identity().playerId();
        Hello hello = authentication.firstFrame().frame().getHello();
        client = new LoginClient(hello.getClientId(), hello.getResume());
        ticket = services.logins()
                .createTicket(
                        playerId,
                        client,
                        hello.getResume() || services.players().isConnected(playerId),
                        this);
    }

    /** {@link #close} must follow, also if this throws. */
    void start() throws RefusalException {
        boolean replacesConnection = ticket.isResuming()
                ? services.players().isConnected(playerId)
                : services.logins().findWaitingClient(playerId) != null;
        if (!replacesConnection) {
            checkCapacity(countConnections());
        }
        isWaiting = true;
        ticket.enqueue();
    }

    /** Returns whether the client has been told to wait. */
    boolean isPositionReported() {
        return isWaiting && authentication == null;
    }

    void handleRepeatedHello(Authenticator.Result repeated) throws RefusalException {
        if (repeated.identity().playerId() != playerId
                || repeated.firstFrame().frame().getHello().getIsStandby()) {
            throw RefusalException.createMalformed(
                    "after the login queue, hello must log in the player who waited: player_id=" + playerId);
        }
        authentication = repeated;
        session.startLogin(repeated);
    }

    /**
     * Returns whether the login may proceed, given the player's record. Otherwise it waits again, as a new player's. Only
     * servers write the record's time, and the worker refuses a resumption by any other client than the last.
     */
    boolean verifyPriority(PlayerRecord playerRecord) throws RefusalException {
        if (!ticket.isResuming()) {
            return true;
        }
        long earliestMillis = services.loop().getWallClockMillis() - RESUME_WINDOW.toMillis();
        if (playerRecord
                .getTravelOrigin()
                .filter(origin -> origin.unixMillis() >= earliestMillis)
                .isPresent()) {
            if (countConnections() > services.settings().maxConnections()) {
                services.logins().evictLastPlayer(describeLimit());
            }
            return true;
        }
        if (ticket.tryContinueAsNew()) {
            // This login is already counted.
            checkCapacity(countConnections() - 1);
            return true;
        }
        if (isSupersededByWaitingClient(playerRecord)) {
            throw RefusalException.createSupersededInQueue();
        }
        session.cancelLogin();
        start();
        return false;
    }

    void transferTo(NodeId target) {
        ticket.transferTo(target);
    }

    void completeLogin() {
        authentication = null;
        ticket.completeLogin();
    }

    void close() {
        ticket.close();
    }

    @Override
    public void onAdmitted() {
        isWaiting = false;
        if (authentication == null) {
            session.resetLogin();
            sender.startReply().setIsReady(true);
        } else {
            session.startLogin(authentication);
        }
    }

    @Override
    public void onPosition(int position) {
        if (sender.getFeatures().contains(Feature.LOGIN_QUEUE)) {
            authentication = null;
            session.resetLogin();
            // A delayed flush waits for as long as the I/O thread is behind, and the client would give up.
            sender.startReply().setQueuePosition(position);
        } else if (position > MAX_UNREPORTED_POSITION && !ticket.isResuming()) {
            session.disconnect(createRefusal("the login is queued: position=" + position));
        }
    }

    @Override
    public void onEvicted(String reason) {
        session.disconnect(createRefusal(reason));
    }

    @Override
    public void onSuperseded() {
        session.disconnect(RefusalException.createSupersededInQueue());
    }

    @Override
    public void onViewAdmitted() {
        session.loadWholeView(ticket::close);
    }

    /** As among online clients, a resumption replaces neither a new client nor the one that logged in last. */
    private boolean isSupersededByWaitingClient(PlayerRecord playerRecord) {
        LoginClient waitingClient = services.logins().findWaitingClient(playerId);
        return client.hasSession()
                && waitingClient != null
                && !waitingClient.isSameInstance(client)
                && (!waitingClient.hasSession() || playerRecord.getClientId() != client.clientId());
    }

    private int countConnections() {
        return services.players().getConnectionCount() + services.logins().getWaitingCount();
    }

    private void checkCapacity(int connectionCount) throws RefusalException {
        int maxConnections = services.settings().maxConnections();
        if (!ticket.isResuming() && connectionCount >= maxConnections) {
            throw createRefusal(describeLimit());
        }
        if (connectionCount >= maxConnections + GatewaySettings.computeResumeReserve(maxConnections)) {
            throw RefusalException.createUnavailable(describeLimit());
        }
        if (ticket.isResuming() && services.heap().getState() == HeapGovernor.State.EXHAUSTED) {
            throw RefusalException.createUnavailable("the gateway's heap is full");
        }
    }

    private String describeLimit() {
        return "the gateway is full: max_connections=" + services.settings().maxConnections();
    }

    private RefusalException createRefusal(String reason) {
        return RefusalException.createRateLimited(
                reason, services.retries().reserveDelayNanos(services.loop().getMonotonicNanos()));
    }
}
