package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.ServerFrame;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to some gateway. It replaces a connection that closes, is silent or does not log in. After
 * a redirect it opens a standby connection, and switches to it once its gateway is ready. */
final class GatewayConnector {
    /** The client's side of the connections. */
    interface Handler extends Transport.ReceivedFrameHandler {
        /** Throws if the token supplier does. */
        Hello.Builder createStandbyHello();

        /** The standby connection has replaced the current one, and can log in. */
        void onRedirected();

        /** See {@link ClientListener#onQueuePosition}. */
        void onQueuePosition(int position);
    }

    /** The longest delay after the loss of a connection that had logged in. */
    private static final int MAX_FIRST_RECONNECT_DELAY_MILLIS = 200;

    private static final int MIN_RECONNECT_DELAY_MILLIS = 100;
    private static final int MAX_RECONNECT_DELAY_MILLIS = 1000;
    private static final int MAX_DELAY_DOUBLINGS = 4;

    /** Three times the longest interval between a gateway's reports of the queue position. */
    private static final Duration QUEUE_SILENCE_TIMEOUT = Duration.ofSeconds(15);

    /** The waiting players of a failed gateway return in their order, at 333 a second, behind those who resume. */
    private static final int RECONNECT_DELAY_MILLIS_PER_POSITION = 3;

    private static final int MAX_QUEUE_RECONNECT_DELAY_MILLIS = 60_000;

    /** Longest interval without an outgoing frame, so that the gateway can detect a half-open connection. */
    private static final long KEEPALIVE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** While a prompt reply is expected, the ping and the attempt at another gateway each follow this part of the silence timeout. */
    private static final int BUSY_PING_DIVISOR = 6;

    private static final ClientFrame PING =
            ClientFrame.newBuilder().setPing(true).build();

    /** One connection attempt. Events of any attempt but the current one, the standby and the replacement are ignored. */
    private final class Attempt implements Transport.ReceivedFrameHandler {
        final int gatewayIndex;
        final Transport.Connection connection;
        /** When the current step of the login began. */
        long startNanos = scheduler.getMonotonicNanos();

        final FragmentAssembler fragments = new FragmentAssembler();
        RequestPacer pacer = new RequestPacer();
        long lastReceiveNanos;
        long lastSendNanos;
        long pingSendNanos;
        boolean isPingOutstanding;
        boolean isOpen;
        boolean isLoggedIn;

        /** 0 unless the login waits in the gateway's queue. */
        int queuePosition;

        Attempt(int gatewayIndex) {
            this.gatewayIndex = gatewayIndex;
            connection = transport.connect(gatewayIndex, this);
        }

        @Override
        public void onOpen() {
            if (attempt == this) {
                isOpen = true;
                startNanos = scheduler.getMonotonicNanos();
                handshakeTimeoutCount = 0;
                handler.onOpen();
            } else if (standby == this) {
                isOpen = true;
                sendStandbyHello(this);
            } else if (replacement == this) {
                switchToReplacement(this);
            }
        }

        @Override
        public void onBytesReceived() {
            lastReceiveNanos = scheduler.getMonotonicNanos();
            isPingOutstanding = false;
            if (attempt == this) {
                closeReplacement();
            }
        }

        @Override
        public void onFrameReceived(ReceivedFrame frame) {
            if (attempt == this) {
                onBytesReceived();
                ReceivedFrame completeFrame = fragments.addFrame(frame);
                if (completeFrame != null) {
                    ServerFrame fields = completeFrame.getOtherFields();
                    updateState(fields);
                    if (isLoggedIn || fields.hasDisconnect()) {
                        handler.onFrameReceived(completeFrame);
                    } else {
                        handleQueueFrame(fields);
                    }
                }
            } else if (standby == this) {
                handleStandbyFrame(this, frame.getOtherFields());
            }
        }

        private void updateState(ServerFrame frame) {
            isLoggedIn |= frame.hasWelcome();
            if (frame.getWelcome().hasRequestLimit()) {
                pacer = new RequestPacer(frame.getWelcome().getRequestLimit());
            }
            if (frame.hasWelcome()) {
                queuePositions.recordLogin();
                hasLoginTimedOut = false;
                gateways.updateAddresses(frame.getWelcome().getGatewayAddressesList());
            }
            if (frame.hasGatewayAddresses()) {
                gateways.updateAddresses(frame.getGatewayAddresses().getAddressesList());
            }
            if (!frame.getRedirectAddress().isEmpty() && isLoggedIn && standby == null) {
                gateways.findIndex(frame.getRedirectAddress()).ifPresent(index -> standby = new Attempt(index));
            }
            if (frame.getPong()) {
                pacer.recordPong();
            }
        }

        private void handleQueueFrame(ServerFrame frame) {
            if (frame.getQueuePosition() <= 0 && !(frame.getIsReady() && queuePosition > 0)) {
                return;
            }
            OptionalInt betterIndex = frame.getIsReady()
                    ? OptionalInt.empty()
                    : queuePositions.recordPosition(gatewayIndex, frame.getQueuePosition());
            if (betterIndex.isPresent()) {
                replaceAttempt(
                        "another gateway has kept a better queue position: gatewayIndex=" + betterIndex.getAsInt(),
                        drawJitterMillis(),
                        betterIndex);
                return;
            }
            queuePosition = frame.getIsReady() ? 0 : frame.getQueuePosition();
            startNanos = scheduler.getMonotonicNanos();
            handler.onQueuePosition(queuePosition);
            // The listener may have closed the client.
            if (queuePosition == 0 && attempt == this) {
                handler.onOpen();
            }
        }

        @Override
        public void onClose(String reason) {
            if (attempt == this) {
                recoverFromLoss(reason);
            } else if (standby == this) {
                closeStandby();
            } else if (replacement == this) {
                closeReplacement();
            }
        }
    }

    private final Scheduler scheduler;
    private final Transport transport;
    private final RandomGenerator random;
    private final ClientSettings settings;
    private final Handler handler;
    private final GatewayList gateways;
    private final QueuePositionTracker queuePositions = new QueuePositionTracker();

    private final long pingTimeoutNanos;
    private final long busyPingTimeoutNanos;
    private @Nullable Attempt attempt;
    private @Nullable Attempt standby;

    /** A stalled link and a dead gateway are equally silent, so a silent connection ends early only if this one opens. */
    private @Nullable Attempt replacement;

    private int gatewayIndex;
    private boolean wasLoginRedirected;
    private boolean isClosed;

    /** The attempts that timed out in their handshake since the last one that completed it. */
    private int handshakeTimeoutCount;

    /** Until the next welcome, a login then has twice the time, because a busy cluster may need up to 10 s for one. */
    private boolean hasLoginTimedOut;

    GatewayConnector(
            Scheduler scheduler,
            Transport transport,
            RandomGenerator random,
            ClientSettings settings,
            Handler handler) {
        this.scheduler = scheduler;
        this.transport = transport;
        this.random = random;
        this.settings = settings;
        this.handler = handler;
        gateways = new GatewayList(transport, random);
        pingTimeoutNanos = settings.silenceTimeout().toNanos() / 2;
        busyPingTimeoutNanos = settings.silenceTimeout().toNanos() / BUSY_PING_DIVISOR;
        int gatewayCount = transport.getGatewayCount();
        gatewayIndex = Objects.checkIndex(
                settings.initialGatewayIndex().orElseGet(() -> random.nextInt(gatewayCount)), gatewayCount);
    }

    int getGatewayIndex() {
        return gatewayIndex;
    }

    boolean isLoggedIn() {
        return attempt != null && attempt.isLoggedIn;
    }

    boolean isClosed() {
        return isClosed;
    }

    void connect() {
        if (!isClosed) {
            attempt = new Attempt(gatewayIndex);
        }
    }

    /** Returns whether the request limit allows another frame now. It first pings if the pacer needs a confirmation. */
    boolean prepareToSend() {
        if (attempt != null && attempt.pacer.needsPing()) {
            sendFrame(PING);
        }
        return attempt != null && attempt.pacer.canSend(scheduler.getMonotonicNanos());
    }

    /** Starts the login of the current connection. A client that resumes is moved later, without a delay. */
    void sendHello(Hello.Builder hello) {
        hello.setGatewayAddress(gateways.getAddress(gatewayIndex))
                .setAcceptsLoginRedirect(!hello.getResume()
                        && !wasLoginRedirected
                        && !hello.getGatewayAddress().isEmpty());
        sendFrame(ClientFrame.newBuilder().setHello(hello).build());
    }

    /** Follows a redirect of the login, and returns true, unless it is not the first or the address is malformed. */
    boolean tryRedirectLogin(String address) {
        OptionalInt index = wasLoginRedirected || isLoggedIn() ? OptionalInt.empty() : gateways.findIndex(address);
        wasLoginRedirected = true;
        if (index.isPresent()) {
            closeAttempt();
            gatewayIndex = index.getAsInt();
            connect();
        }
        return index.isPresent();
    }

    void sendFrame(ClientFrame frame) {
        if (attempt != null) {
            attempt.pacer.recordFrame(frame);
            attempt.lastSendNanos = scheduler.getMonotonicNanos();
            attempt.connection.send(frame);
        }
    }

    /** Returns a delay within which no timeout elapses, whatever happens meanwhile. */
    long computeTimeoutDelayNanos(long nowNanos) {
        if (attempt == null || !attempt.isLoggedIn || attempt.isPingOutstanding || standby != null) {
            return 0;
        }
        return Math.min(
                Math.min(settings.loginTimeout().toNanos(), busyPingTimeoutNanos),
                Math.min(
                        attempt.lastReceiveNanos - nowNanos + pingTimeoutNanos,
                        attempt.lastSendNanos - nowNanos + KEEPALIVE_INTERVAL_NANOS));
    }

    /** The reply to a ping is timed from its sending, so a pause of this process does not end a healthy connection. */
    void checkTimeouts(boolean expectsPromptReply, long nowNanos) {
        if (attempt == null) {
            return;
        }

        if (standby != null
                && nowNanos - standby.startNanos >= settings.loginTimeout().toNanos()) {
            closeStandby();
        }
        if (!attempt.isLoggedIn) {
            long elapsedNanos = nowNanos - attempt.startNanos;
            if (attempt.queuePosition > 0) {
                if (elapsedNanos >= QUEUE_SILENCE_TIMEOUT.toNanos()) {
                    recoverFromLoss("no queue position received: timeout=" + QUEUE_SILENCE_TIMEOUT);
                }
            } else if (elapsedNanos / (hasLoginTimedOut && attempt.isOpen ? 2 : 1)
                    >= settings.loginTimeout().toNanos()) {
                hasLoginTimedOut |= attempt.isOpen;
                handshakeTimeoutCount += attempt.isOpen ? 0 : 1;
                reconnect("no Welcome received: loginTimeout=" + settings.loginTimeout());
            }
        } else if (attempt.isPingOutstanding) {
            // A keepalive can be sent just after a frame has arrived, so its timeout alone proves no silence.
            if (nowNanos - attempt.pingSendNanos >= pingTimeoutNanos
                    && nowNanos - attempt.lastReceiveNanos
                            >= settings.silenceTimeout().toNanos()) {
                reconnect("no frame received: silenceTimeout=" + settings.silenceTimeout());
            } else if (expectsPromptReply
                    && replacement == null
                    && nowNanos - attempt.pingSendNanos >= busyPingTimeoutNanos) {
                int otherIndex = gateways.selectOther(gatewayIndex);
                replacement = otherIndex == gatewayIndex ? null : new Attempt(otherIndex);
            }
        } else if (nowNanos - attempt.lastReceiveNanos >= (expectsPromptReply ? busyPingTimeoutNanos : pingTimeoutNanos)
                || nowNanos - attempt.lastSendNanos >= KEEPALIVE_INTERVAL_NANOS) {
            attempt.isPingOutstanding = true;
            attempt.pingSendNanos = nowNanos;
            // An empty frame keeps the connection alive while an earlier ping awaits its pong.
            sendFrame(attempt.pacer.isPingOutstanding() ? ClientFrame.getDefaultInstance() : PING);
        }
    }

    /**
     * Reconnects after a random delay, so that the players of a failed gateway do not all arrive together. Repeated
     * handshake timeouts lengthen it, or abandoned handshakes could keep the gateways too busy to complete any.
     */
    void reconnect(String reason) {
        reconnectAfter(reason, 0);
    }

    /** Like {@link #reconnect}, with {@code minDelayMillis} added to the delay. */
    void reconnectAfter(String reason, int minDelayMillis) {
        replaceAttempt(reason, minDelayMillis + drawJitterMillis(), queuePositions.recordFailure());
    }

    void reconnectWithoutJitter(String reason) {
        replaceAttempt(reason, MIN_RECONNECT_DELAY_MILLIS, queuePositions.recordFailure());
    }

    /** A waiting client returns to its gateway, which keeps its position for 10 minutes. */
    private void recoverFromLoss(String reason) {
        boolean isWaiting = attempt != null && attempt.queuePosition > 0;
        replaceAttempt(
                reason, drawJitterMillis(), isWaiting ? OptionalInt.of(gatewayIndex) : queuePositions.recordFailure());
    }

    private int drawJitterMillis() {
        int doublingCount = Math.clamp(handshakeTimeoutCount - 1L, 0, MAX_DELAY_DOUBLINGS);
        return isLoggedIn()
                ? random.nextInt(MAX_FIRST_RECONNECT_DELAY_MILLIS)
                : random.nextInt(MIN_RECONNECT_DELAY_MILLIS, MAX_RECONNECT_DELAY_MILLIS << doublingCount);
    }

    private void replaceAttempt(String reason, int delayMillis, OptionalInt nextIndex) {
        if (attempt == null) {
            return;
        }
        long queueDelayMillis = Math.min(
                (long) attempt.queuePosition * RECONNECT_DELAY_MILLIS_PER_POSITION, MAX_QUEUE_RECONNECT_DELAY_MILLIS);
        closeAttempt();
        handler.onClose(reason);
        gatewayIndex = nextIndex.orElseGet(() -> gateways.selectNext(gatewayIndex));
        scheduler.schedule(Duration.ofMillis(delayMillis + queueDelayMillis), this::connect);
    }

    /** Ends the current attempt. The next one starts with {@link #connect}. */
    void suspend(String reason) {
        closeAttempt();
        handler.onClose(reason);
    }

    void close() {
        isClosed = true;
        closeAttempt();
    }

    private void sendStandbyHello(Attempt target) {
        try {
            Hello.Builder hello = handler.createStandbyHello();
            target.connection.send(ClientFrame.newBuilder().setHello(hello).build());
        } catch (Throwable failure) {
            scheduler.reportCallbackFailure(failure);
            closeStandby();
        }
    }

    /** The old connection ends before the hello is built, so its cursor covers every frame that was applied. */
    private void handleStandbyFrame(Attempt target, ServerFrame frame) {
        if (frame.hasDisconnect() || !target.isOpen) {
            closeStandby();
        } else if (frame.getIsReady()) {
            standby = null;
            closeAttempt();
            attempt = target;
            gatewayIndex = target.gatewayIndex;
            target.startNanos = scheduler.getMonotonicNanos();
            handler.onRedirected();
        }
    }

    private void switchToReplacement(Attempt target) {
        replacement = null;
        closeAttempt();
        handler.onClose("no frame received, and another gateway is reachable: gatewayIndex=" + target.gatewayIndex);
        // A listener may have closed the client.
        if (isClosed) {
            target.connection.close();
        } else {
            attempt = target;
            gatewayIndex = target.gatewayIndex;
            target.onOpen();
        }
    }

    private void closeReplacement() {
        Attempt closedReplacement = replacement;
        replacement = null;
        if (closedReplacement != null) {
            closedReplacement.connection.close();
        }
    }

    private void closeStandby() {
        Attempt closedStandby = standby;
        standby = null;
        if (closedStandby != null) {
            closedStandby.connection.close();
        }
    }

    private void closeAttempt() {
        closeReplacement();
        closeStandby();
        Attempt closedAttempt = attempt;
        attempt = null;
        if (closedAttempt != null) {
            closedAttempt.connection.close();
        }
    }
}
