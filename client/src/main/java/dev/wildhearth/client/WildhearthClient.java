package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One player's session. It reconnects and resends by itself, so that each submitted edit is applied at most once and in
 * submission order. Except for {@link #start} and {@link #submitAsync}, call its methods on its {@link Scheduler}.
 */
public final class WildhearthClient {
    public static final int PROTOCOL_VERSION = 1;

    /** The resolution of all timeouts. One timer per client replaces one per edit. */
    private static final long MIN_CHECK_DELAY_NANOS = Duration.ofMillis(250).toNanos();
    /** Outstanding edits are resent after this long without a final reply. */
    private static final long RESEND_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MIN_RETRY_DELAY_MILLIS = 20;
    private static final int MAX_RETRY_DOUBLINGS = 3;
    /** A frame takes no further edit once its payloads reach this size. */
    private static final int FRAME_PAYLOAD_BYTES = 16 << 10;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Supplier<String> tokenSupplier;
    private final ClientSettings settings;
    private final ClientListener listener;
    private final GatewayConnector connector;
    private final EditWindow window;
    private final ResumeState resumeState = new ResumeState();

    /** Identifies the attempt that made the first login. It increases with each attempt until then. */
    private long clientId;

    private long playerId;
    /** Whether listeners were told of the current connection. */
    private boolean isConnected;

    private boolean isMovePending;
    private boolean isFlushScheduled;
    /** While set, no edit is sent: the server answered RETRY, and a timer will resend all outstanding edits. */
    private boolean isBackingOff;

    private int consecutiveRetryCount;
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
        this.random = random;
        this.tokenSupplier = tokenSupplier;
        this.settings = settings;
        listener = new ListenerList(List.of(listeners));
        connector = new GatewayConnector(scheduler, transport, random, settings, new ConnectionHandler());
        window = new EditWindow(listener);
        clientId = random.nextLong() >>> 1;
    }

    /** Starts logging in. Call it once, from any thread. Edits that are submitted before the login wait for it. */
    public void start() {
        scheduler.execute(() -> {
            connector.connect();
            checkTimeouts();
        });
    }

    /** Submits an edit. {@code callback} runs exactly once, and never inside this call. */
    public void submit(Action action, Consumer<EditResult> callback) {
        if (connector.isClosed() || window.getQueuedCount() >= settings.maxQueuedEdits()) {
            String reason = connector.isClosed()
                    ? "client is closed"
                    : "queue is full: maxQueuedEdits=" + settings.maxQueuedEdits();
            scheduler.execute(() -> callback.accept(new EditResult(EditResult.Status.NOT_SENT, 0, reason, 0)));
            return;
        }
        window.enqueueEdit(
                action, scheduler.getMonotonicNanos() + settings.editTimeout().toNanos(), callback);
        scheduleFlush();
    }

    /** Submits an edit from any thread. The future completes on the scheduler. */
    public CompletableFuture<EditResult> submitAsync(Action action) {
        var result = new CompletableFuture<EditResult>();
        scheduler.execute(() -> submit(action, result::complete));
        return result;
    }

    /** Moves the player, and so the view. */
    public void moveTo(Position position) {
        if (window.getQueuedCount() > 0) {
            // A frame's move precedes its edits, and earlier edits were chosen for the previous position.
            flushOutput();
        }
        resumeState.setPosition(position);
        isMovePending = true;
        scheduleFlush();
    }

    /** Subscribes to a container's contents, across reconnections, until either side closes it. */
    public void openContainer(Position position) {
        listener.onContainerOpened(position);
        if (resumeState.getOpenContainers().add(position) && isConnected) {
            flushOutput();
            connector.sendFrame(
                    ClientFrame.newBuilder().addOpenContainers(position).build());
        }
    }

    public void closeContainer(Position position) {
        if (resumeState.getOpenContainers().remove(position) && isConnected) {
            connector.sendFrame(
                    ClientFrame.newBuilder().addCloseContainers(position).build());
        }
        listener.onContainerClosed(position);
    }

    /** Drops the current connection and continues through another gateway. */
    public void reconnect() {
        connector.reconnect("reconnection requested");
    }

    /** Logs out. Unresolved edits are reported as unknown or not sent. */
    public void close() {
        terminate(Disconnect.newBuilder().setMessage("client is closed").build());
    }

    public boolean isConnected() {
        return isConnected;
    }

    /** Returns the player's id, or 0 before the first login. */
    public long getPlayerId() {
        return playerId;
    }

    public Optional<Position> getPosition() {
        return Optional.ofNullable(resumeState.getPosition());
    }

    /** Returns the number of edits without a final outcome, including those already reported as unknown. */
    public int getPendingEditCount() {
        return window.getQueuedCount() + window.getOutstandingCount();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled && isConnected) {
            isFlushScheduled = true;
            scheduler.execute(() -> {
                isFlushScheduled = false;
                flushOutput();
            });
        }
    }

    private void flushOutput() {
        if (!isConnected) {
            return;
        }
        var frame = ClientFrame.newBuilder();
        if (isMovePending) {
            isMovePending = false;
            frame.setMove(requireNonNull(resumeState.getPosition()));
        }
        if (window.getOutstandingCount() == 0) {
            resetResendDeadline();
        }
        int payloadBytes = 0;
        for (Edit edit : isBackingOff ? List.<Edit>of() : window.takeSendableEdits()) {
            if (payloadBytes >= FRAME_PAYLOAD_BYTES) {
                connector.sendFrame(frame.build());
                frame.clear();
                payloadBytes = 0;
            }
            frame.addEdits(edit);
            payloadBytes += edit.getPayload().size();
        }
        if (frame.hasMove() || frame.getEditsCount() > 0) {
            connector.sendFrame(frame.build());
        }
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
        connector.checkTimeouts(nowNanos);
        if (isConnected && window.getOutstandingCount() > 0 && nowNanos - resendDeadlineNanos >= 0) {
            resendEdits();
        }
        window.expireEdits(nowNanos);
    }

    private void resendEdits() {
        resetResendDeadline();
        window.markAllUnsent();
        flushOutput();
    }

    private void resetResendDeadline() {
        resendDeadlineNanos = scheduler.getMonotonicNanos() + RESEND_TIMEOUT_NANOS;
    }

    private void handleWelcome(Welcome welcome) {
        playerId = welcome.getPlayerId();
        if (!isMovePending) {
            resumeState.setPosition(welcome.getPosition());
        }
        window.startConnection(welcome.getLastSequenceNumber(), welcome.getMaxOutstandingEdits());
        List<Position> reopenedContainers = List.copyOf(resumeState.getOpenContainers());
        resumeState.getOpenContainers().clear();
        isConnected = true;
        listener.onConnected(welcome, connector.getGatewayIndex());
        resendEdits();
        reopenedContainers.forEach(this::openContainer);
    }

    private void handleReply(EditReply reply) {
        switch (reply.getOutcome()) {
            case SAVED, REJECTED, EXPIRED -> {
                consecutiveRetryCount = 0;
                resetResendDeadline();
                window.resolveEdit(EditResult.ofFinalReply(reply));
                if (window.getQueuedCount() > 0) {
                    scheduleFlush();
                }
            }
            default -> {
                if (!isBackingOff && window.isInFlight(reply.getSequenceNumber())) {
                    startBackoff();
                }
            }
        }
    }

    private void startBackoff() {
        int minDelayMillis = MIN_RETRY_DELAY_MILLIS << Math.min(consecutiveRetryCount++, MAX_RETRY_DOUBLINGS);
        isBackingOff = true;
        scheduler.schedule(Duration.ofMillis(random.nextInt(minDelayMillis, 2 * minDelayMillis)), () -> {
            isBackingOff = false;
            resendEdits();
        });
    }

    private void terminate(Disconnect cause) {
        if (!connector.isClosed()) {
            isConnected = false;
            connector.close();
            window.abandonAllEdits(cause.getMessage());
            listener.onClosed(cause);
        }
    }

    private final class ConnectionHandler implements Transport.ReceivedFrameHandler {
        @Override
        public void onOpen() {
            Hello.Builder hello = resumeState.createHello();
            if (!hello.getResume()) {
                clientId++;
            }
            hello.setProtocolVersion(PROTOCOL_VERSION)
                    .setToken(tokenSupplier.get())
                    .setClientId(clientId)
                    .setViewRadiusChunks(settings.viewRadiusChunks())
                    .setOmitViews(settings.omitViews());
            connector.sendFrame(ClientFrame.newBuilder().setHello(hello).build());
        }

        @Override
        public void onFrameReceived(ReceivedFrame receivedFrame) {
            resumeState.applyFrame(receivedFrame);
            ServerFrame frame = receivedFrame.getOtherFields();
            if (frame.hasWelcome()) {
                handleWelcome(frame.getWelcome());
            }
            listener.onFrameReceived(receivedFrame);
            for (EditReply reply : frame.getEditRepliesList()) {
                handleReply(reply);
            }
            if (frame.hasDisconnect()) {
                handleDisconnect(frame.getDisconnect());
            }
        }

        private void handleDisconnect(Disconnect disconnect) {
            if (disconnect.getCode() != Disconnect.Code.UNAVAILABLE) {
                terminate(disconnect);
            } else if (disconnect.getIsPaced()) {
                connector.reconnectWithoutJitter(disconnect.getMessage());
            } else {
                connector.reconnect(disconnect.getMessage());
            }
        }

        @Override
        public void onClose(String reason) {
            if (isConnected) {
                isConnected = false;
                listener.onConnectionLost(reason);
            } else {
                listener.onConnectionFailed(connector.getGatewayIndex(), reason);
            }
        }
    }
}
