package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.cache.CachedView;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Features;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Pose;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One player's session. It reconnects and resends by itself, so that each submitted edit is applied at most once and in
 * submission order. Except for {@link #start}, {@link #submitAsync} and {@link #queryAsync},
 * call its methods on its {@link Scheduler}.
 */
public final class WildhearthClient {
    /** Servers count a complete outage as only this long, so a higher age could be exceeded. */
    private static final long MAX_EDIT_AGE_MILLIS = Duration.ofHours(4).toMillis();

    public static final int PROTOCOL_VERSION = 1;

    /** The resolution of all timeouts. One timer per client replaces one per edit. */
    private static final long MIN_CHECK_DELAY_NANOS = Duration.ofMillis(250).toNanos();
    /** Outstanding edits are resent after this long without a final reply. */
    private static final long RESEND_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** Bounds the effect of a wrong {@code retry_after_millis}. */
    private static final int MAX_RETRY_AFTER_MILLIS = 60_000;

    private static final String CLOSED_REASON = "client is closed";
    private static final QueryReply CLOSED_REPLY =
            QueryQueue.createFailure(QueryReply.Status.UNAVAILABLE, CLOSED_REASON);

    private final Scheduler scheduler;
    private final CallSequencer calls;
    private final TokenSource tokens;
    private final ClientSettings settings;
    private final ListenerList listener;
    private final GatewayConnector connector;
    private final EditWindow window;
    private final PlayerPath path;
    private final ContainerSubscriptions containers = new ContainerSubscriptions();
    private final RequestSender sender;
    private final ResumeState resumeState = new ResumeState();
    private final ViewRadius viewRadius;
    private final QueryQueue queries;
    private final PoseSender poseSender;
    private final @Nullable CachedView cachedView;
    private final Runnable shutdownTaskRemover;

    /** Identifies the attempt that made the first login. It increases with each attempt until then. */
    private long clientId;

    private long playerId;
    /** Whether listeners were told of the current connection. */
    private boolean isConnected;

    /** The position in the latest hello. */
    private PlayerPath.@Nullable Waypoint loginPosition;

    private long resendDeadlineNanos;

    /**
     * Creates a client that is not yet started.
     *
     * @param random source of the client id and of jitter; two instances for one player must not share a seed
     * @param tokenSupplier returns a current player token for each connection, without blocking
     */
    public WildhearthClient(
            Scheduler scheduler,
            Transport transport,
            RandomGenerator random,
            Supplier<String> tokenSupplier,
            ClientSettings settings,
            ClientListener... listeners) {
        this.scheduler = scheduler;
        calls = new CallSequencer(scheduler);
        tokens = new TokenSource(scheduler, tokenSupplier);
        this.settings = settings;
        listener = new ListenerList(List.of(listeners), scheduler);
        connector = new GatewayConnector(scheduler, transport, random, settings, new ConnectionHandler());
        window = new EditWindow(listener);
        path = new PlayerPath(scheduler);
        sender = new RequestSender(scheduler, random, connector, window, path, containers);
        viewRadius = new ViewRadius(scheduler, connector, settings.viewRadiusChunks());
        queries = new QueryQueue(scheduler, connector, path, sender);
        poseSender = new PoseSender(scheduler, connector);
        cachedView = settings.chunkCache()
                .map(cache -> new CachedView(cache, scheduler, connector::sendFrame))
                .orElse(null);
        clientId = random.nextLong() >>> 1;
        shutdownTaskRemover = scheduler.registerShutdownTask(this::close);
    }

    /** Starts logging in. Call it once, from any thread. Edits that are submitted before the login wait for it. */
    public void start() {
        scheduler.execute(() -> {
            connector.connect();
            checkTimeouts();
        });
    }

    /**
     * Submits an edit, which is judged at the player's current position. {@code callback} runs exactly once, and never
     * inside this call.
     */
    public void submit(Action action, Consumer<EditResult> callback) {
        runDeferredCalls();
        enqueueEdit(action, callback)
                .ifPresent(refusal -> scheduler.execute(() -> listener.invokeCallback(callback, refusal)));
    }

    /**
     * Submits an edit from any thread, in order with that thread's other calls. The future completes on the scheduler, or
     * at once if that has stopped.
     */
    public CompletableFuture<EditResult> submitAsync(Action action) {
        var result = new CompletableFuture<EditResult>();
        calls.runCall(
                () -> enqueueEdit(action, result::complete)
                        .ifPresent(refusal -> calls.runLater(() -> result.complete(refusal))),
                () -> result.complete(EditResult.createNotSent(CLOSED_REASON)));
        return result;
    }

    /**
     * Moves the player, and so the view. A position outside the world is replaced by the nearest one inside it. The
     * move is sent after the edits and queries that were submitted before it.
     */
    public void moveTo(Position position) {
        runDeferredCalls();
        if (isConnected) {
            queries.flushBeforeMove();
        }
        path.moveTo(position);
        sender.scheduleFlush();
    }

    /**
     * Runs a read-only query, from any thread, after earlier moves. Its state includes every edit whose result has been reported. The future
     * completes within 10 s: on the scheduler, or at once if that has stopped.
     */
    public CompletableFuture<QueryReply> queryAsync(int queryId, ByteString payload) {
        var result = new CompletableFuture<QueryReply>();
        calls.runCall(
                () -> (connector.isClosed()
                                ? Optional.of(CLOSED_REPLY)
                                : queries.enqueueQuery(queryId, payload, result::complete))
                        .ifPresent(refusal -> calls.runLater(() -> result.complete(refusal))),
                () -> result.complete(CLOSED_REPLY));
        return result;
    }

    /** Sets the rotation and state that nearby players see. It may be called for every rendered frame. */
    public void setPose(Pose pose) {
        poseSender.setPose(pose);
    }

    /** Requests another view radius, from now on. {@code ServerFrame.view_area} reports the one in use. */
    public void setViewRadiusChunks(int radiusChunks) {
        viewRadius.setRadius(radiusChunks);
    }

    /** Subscribes to a container's contents, across reconnections, until either side closes it. */
    public void openContainer(Position position) {
        listener.onContainerOpened(position);
        containers.openContainer(position);
        sender.scheduleFlush();
    }

    public void closeContainer(Position position) {
        containers.closeContainer(position);
        sender.scheduleFlush();
        listener.onContainerClosed(position);
    }

    /**
     * Subscribes to an entity's container, across crossings and reconnections, until {@link #closeEntityContainer}. An
     * {@link EntityView} has the contents whenever the player can open it.
     *
     * @throws IllegalStateException if 8 others are open, or the client has no {@link EntityView}
     */
    public void openEntityContainer(long entityId) {
        if (!listener.needsEntities()) {
            throw new IllegalStateException("the client has no EntityView among its listeners: entityId=" + entityId);
        }
        containers.openEntityContainer(entityId);
        sender.scheduleFlush();
        listener.onEntityContainersRequested(containers.copyEntityIds());
    }

    public void closeEntityContainer(long entityId) {
        containers.closeEntityContainer(entityId);
        sender.scheduleFlush();
        listener.onEntityContainersRequested(containers.copyEntityIds());
    }

    /** Drops the current connection and continues through another gateway. */
    public void reconnect() {
        connector.reconnect("reconnection requested");
    }

    /** Logs out. Unresolved edits are reported as unknown or not sent. */
    public void close() {
        // The logout saves the last move. One that follows a queued edit is dropped with it.
        if (window.getQueuedCount() == 0) {
            sender.flushRequests();
        }
        terminate(Disconnect.newBuilder().setMessage(CLOSED_REASON).build());
    }

    public boolean isConnected() {
        return isConnected;
    }

    /** Returns the player's id, or 0 before the first login. */
    public long getPlayerId() {
        return playerId;
    }

    public Optional<Position> getPosition() {
        return Optional.ofNullable(path.getCurrent()).map(PlayerPath.Waypoint::position);
    }

    /** Returns the number of the move to {@link #getPosition}. {@link PredictedView#getLastMoveReply} refers to it. */
    public long getMoveNumber() {
        PlayerPath.Waypoint current = path.getCurrent();
        return current == null ? 0 : RequestSender.getMoveNumber(current);
    }

    /** Returns the number of edits without a final outcome, including those already reported as unknown. */
    public int getPendingEditCount() {
        return window.getQueuedCount() + window.getOutstandingCount();
    }

    /** Makes the earlier calls of {@link #submitAsync} and {@link #queryAsync} on the scheduler's own thread take effect. */
    void runDeferredCalls() {
        calls.runOwnDeferredCalls();
    }

    /** Returns the result of an edit that is refused. Otherwise {@code callback} gets the result later. */
    private Optional<EditResult> enqueueEdit(Action action, Consumer<EditResult> callback) {
        if (connector.isClosed()) {
            return Optional.of(EditResult.createNotSent(CLOSED_REASON));
        }
        Optional<String> exceededLimit = RequestLimits.findExceededLimit(action.payload(), action.expectedBlocks());
        if (exceededLimit.isPresent()) {
            return exceededLimit.map(EditResult::createNotSent);
        }
        if (window.getQueuedCount() >= settings.maxQueuedEdits()) {
            return Optional.of(EditResult.createNotSent("queue is full: maxQueuedEdits=" + settings.maxQueuedEdits()));
        }
        if (getPendingEditCount() == 0) {
            resetResendDeadline();
        }
        window.enqueueEdit(action, path.getCurrent(), scheduler.getMonotonicNanos(), callback);
        sender.scheduleFlush();
        return Optional.empty();
    }

    private void checkTimeouts() {
        if (connector.isClosed()) {
            return;
        }
        long nowNanos = scheduler.getMonotonicNanos();
        long editDelayNanos = getPendingEditCount() > 0
                ? 0
                : Math.min(RESEND_TIMEOUT_NANOS, settings.editTimeout().toNanos());
        long delayNanos = Math.min(editDelayNanos, connector.computeTimeoutDelayNanos(nowNanos));
        scheduler.schedule(Duration.ofNanos(Math.max(MIN_CHECK_DELAY_NANOS, delayNanos)), this::checkTimeouts);
        connector.checkTimeouts(window.expectsPromptReply(), nowNanos);
        if (isConnected && window.getOutstandingCount() > 0 && nowNanos - resendDeadlineNanos >= 0) {
            resendEdits();
        }
        if (window.expireEdits(nowNanos - settings.editTimeout().toNanos())) {
            sender.scheduleFlush();
        }
    }

    private void resendEdits() {
        resetResendDeadline();
        window.markUnsentFrom(0);
        sender.flushRequests();
    }

    private void resetResendDeadline() {
        resendDeadlineNanos = scheduler.getMonotonicNanos() + RESEND_TIMEOUT_NANOS;
    }

    /** Omits the features that would add data which this client does not use. */
    private Set<Feature> selectFeatures() {
        Set<Feature> features = Features.getSupported();
        if (settings.maxEditAge().isEmpty()) {
            features.remove(Feature.VIEW_STAMPS);
        }
        if (!listener.needsPrediction()) {
            features.remove(Feature.PREDICTION);
        }
        if (!listener.needsEntities()) {
            features.remove(Feature.ENTITIES);
        }
        if (cachedView == null) {
            features.remove(Feature.CHUNK_CACHE);
        }
        return features;
    }

    private void handleWelcome(ServerFrame frame) {
        Welcome welcome = frame.getWelcome();
        playerId = welcome.getPlayerId();
        PlayerPath.Waypoint login = path.startConnection(welcome, loginPosition);
        window.startConnection(welcome, frame.hasCorrectedPosition() ? path.applyCorrection(frame) : login);
        window.applyCredit(frame.getEditCredit(), scheduler.getMonotonicNanos());
        path.locateGateway(window.findNextOrigin());
        containers.startConnection();
        sender.startConnection(welcome);
        viewRadius.startConnection(welcome);
        poseSender.startConnection(welcome);
        queries.startConnection(welcome);
        isConnected = true;
        listener.onConnected(welcome, connector.getGatewayIndex());
        resendEdits();
    }

    private void handleReply(EditReply reply) {
        switch (reply.getOutcome()) {
            case SAVED, REJECTED, EXPIRED -> {
                sender.handleFinalReply();
                resetResendDeadline();
                window.resolveEdit(EditResult.ofFinalReply(reply), scheduler.getMonotonicNanos());
                if (window.getQueuedCount() > 0) {
                    sender.scheduleFlush();
                }
            }
            default -> sender.handleRetry(reply.getSequenceNumber());
        }
    }

    private void terminate(Disconnect cause) {
        if (!connector.isClosed()) {
            isConnected = false;
            connector.close();
            shutdownTaskRemover.run();
            if (cachedView != null) {
                cachedView.close();
            }
            window.abandonAllEdits(cause.getMessage());
            queries.failQueries(cause.getMessage());
            listener.onClosed(cause);
        }
    }

    private final class ConnectionHandler implements GatewayConnector.Handler {
        @Override
        public void onOpen() {
            String token;
            try {
                token = tokens.fetchToken();
            } catch (Throwable failure) {
                scheduler.reportCallbackFailure(failure);
                connector.reconnect("the token supplier failed: cause=" + failure);
                return;
            }
            loginPosition = window.selectLoginPosition(path.getCurrent());
            Hello.Builder hello = createHello(token, loginPosition);
            window.addNextPosition(hello, path.getCurrent());
            viewRadius.recordLogin();
            connector.sendHello(hello.getResume() ? hello : hello.setClientId(++clientId));
        }

        @Override
        public Hello.Builder createStandbyHello() {
            return createHello(tokens.fetchToken(), path.getCurrent()).setIsStandby(true);
        }

        @Override
        public void onRedirected() {
            discardOffers();
            listener.onRedirected();
            onOpen();
        }

        @Override
        public void onQueuePosition(int position) {
            listener.onQueuePosition(position);
        }

        private Hello.Builder createHello(String token, PlayerPath.@Nullable Waypoint position) {
            Hello.Builder hello = resumeState.createHello();
            if (position != null) {
                hello.setPosition(position.position());
            }
            return hello.setProtocolVersion(PROTOCOL_VERSION)
                    .addAllFeatures(selectFeatures())
                    .setToken(token)
                    .setTeleportNumber(path.getTeleportNumber())
                    // Any limit enables fragments, which keep the fields of a large frame together.
                    .setMaxFrameBytes(settings.maxFrameBytes() == 0 ? Integer.MAX_VALUE : settings.maxFrameBytes())
                    .setClientId(clientId)
                    .setViewRadiusChunks(viewRadius.getRadius())
                    .setOmitViews(settings.omitViews());
        }

        @Override
        public void onFrameReceived(ReceivedFrame wireFrame) {
            runDeferredCalls();
            ReceivedFrame receivedFrame = cachedView == null
                    ? wireFrame
                    : wireFrame.withMessage(cachedView.applyFrame(wireFrame.toMessage()));
            resumeState.applyFrame(receivedFrame);
            ServerFrame frame = receivedFrame.getOtherFields();
            if (frame.getStampUnixMillis() != 0 && settings.maxEditAge().isPresent()) {
                long ageMillis = Math.min(settings.maxEditAge().get().toMillis(), MAX_EDIT_AGE_MILLIS);
                window.setEditDeadline(frame.getStampUnixMillis() + ageMillis, scheduler.getMonotonicNanos());
            }
            if (frame.hasContent()) {
                path.setMovementCheck(frame.getContent().getHasMovementCheck());
            }
            if (frame.hasWelcome()) {
                handleWelcome(frame);
            } else if (frame.hasCorrectedPosition()) {
                path.applyCorrection(frame);
                sender.scheduleFlush();
            }
            containers.applyUpdates(frame.getContainerUpdatesList(), listener::onContainerOpened);
            listener.onFrameReceived(receivedFrame);
            for (EditReply reply : frame.getEditRepliesList()) {
                handleReply(reply);
            }
            if (frame.hasEditCredit()) {
                window.applyCredit(frame.getEditCredit(), scheduler.getMonotonicNanos());
                sender.scheduleFlush();
            }
            frame.getQueryRepliesList().forEach(queries::handleReply);
            frame.getGameMessagesList().forEach(listener::onGameMessage);
            if (frame.getNeedsToken()) {
                tokens.tryFetchToken()
                        .ifPresent(token -> connector.sendFrame(
                                ClientFrame.newBuilder().setToken(token).build()));
            }
            if (frame.hasDisconnect()) {
                handleDisconnect(frame.getDisconnect());
            }
        }

        private void discardOffers() {
            if (cachedView != null) {
                cachedView.endConnection();
            }
        }

        private void handleDisconnect(Disconnect disconnect) {
            if (!disconnect.getRedirectAddress().isEmpty()
                    && connector.tryRedirectLogin(disconnect.getRedirectAddress())) {
                return;
            }
            if (disconnect.getIsTokenExpired() && playerId != 0) {
                connector.suspend(disconnect.getMessage());
                listener.onTokenExpired();
                tokens.waitForNewToken(connector::isClosed, connector::connect);
            } else if (disconnect.getCode() != Disconnect.Code.UNAVAILABLE) {
                terminate(disconnect);
            } else if (disconnect.getIsPaced()) {
                connector.reconnectWithoutJitter(disconnect.getMessage());
            } else {
                connector.reconnectAfter(
                        disconnect.getMessage(),
                        Math.clamp(disconnect.getRetryAfterMillis(), 0, MAX_RETRY_AFTER_MILLIS));
            }
        }

        @Override
        public void onClose(String reason) {
            discardOffers();
            if (isConnected) {
                isConnected = false;
                listener.onConnectionLost(reason);
            } else {
                listener.onConnectionFailed(connector.getGatewayIndex(), reason);
            }
        }
    }
}
