package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.RateLimit;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.protocol.limit.TokenBucket;
import java.time.Duration;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends edits, moves and container requests in the order in which they were made, as fast as the limits allow. */
final class RequestSender {
    /** How often sending is tried again while a limit holds it back. */
    private static final Duration PACING_INTERVAL = Duration.ofMillis(20);

    private static final int MIN_RETRY_DELAY_MILLIS = 20;
    private static final int MAX_RETRY_DOUBLINGS = 3;

    /** A frame takes no further edit once its payloads reach this size. */
    private static final int FRAME_PAYLOAD_BYTES = 16 << 10;

    /** Likewise for their fields. The rest of a frame's 4,096 is for one more edit, a move and the containers. */
    private static final int FRAME_EDIT_FIELDS = 1280;

    /** The edits of this much time are left unused, because the network can shorten the time between two frames. */
    private static final double JITTER_SECONDS = 0.1;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final GatewayConnector connector;
    private final EditWindow window;
    private final PlayerPath path;
    private final ContainerSubscriptions containers;

    /** An estimate of the gateway's allowance, or null without a limit. */
    private @Nullable TokenBucket editAllowance;

    private boolean isFlushScheduled;
    private boolean isPacingTimerScheduled;

    /** While set, no edit is sent: the server answered RETRY, and a timer will resend the outstanding edits. */
    private boolean isBackingOff;

    private int consecutiveRetryCount;

    /** The last move number that was sent on this connection. It exceeds all numbers if the connection uses none. */
    private long sentMoveNumber;

    /** The index of the last waypoint to which this connection has moved the gateway, or -1. */
    private long passedIndex;

    /** The index of the waypoint toward which this connection sent its last move, or -1. */
    private long destinationIndex;

    RequestSender(
            Scheduler scheduler,
            RandomGenerator random,
            GatewayConnector connector,
            EditWindow window,
            PlayerPath path,
            ContainerSubscriptions containers) {
        this.scheduler = scheduler;
        this.random = random;
        this.connector = connector;
        this.window = window;
        this.path = path;
        this.containers = containers;
    }

    static long getMoveNumber(PlayerPath.Waypoint waypoint) {
        return waypoint.index() + 1;
    }

    void startConnection(Welcome welcome) {
        passedIndex = -1;
        destinationIndex = -1;
        sentMoveNumber = welcome.getFeaturesList().contains(Feature.PREDICTION) ? 0 : Long.MAX_VALUE;
        RateLimit limit = welcome.getEditLimit();
        editAllowance = welcome.hasEditLimit()
                ? TokenBucket.fromMessage(limit, JITTER_SECONDS * limit.getPerSecond(), scheduler.getMonotonicNanos())
                : null;
    }

    /** Returns whether the gateway has the player at {@code waypoint}, or at a later one. Requires a login. */
    boolean hasSentMovesUpTo(PlayerPath.Waypoint waypoint) {
        return waypoint.index() <= passedIndex
                || path.isGatewayAt(waypoint)
                || path.isGatewayAt(requireNonNull(path.getCurrent()))
                || (waypoint.index() <= destinationIndex && path.hasGatewayPassed(waypoint));
    }

    void scheduleFlush() {
        if (!isFlushScheduled && connector.isLoggedIn()) {
            isFlushScheduled = true;
            scheduler.execute(() -> {
                isFlushScheduled = false;
                flushRequests();
            });
        }
    }

    void flushRequests() {
        while (connector.isLoggedIn() && hasUnsentRequests()) {
            if (!connector.prepareToSend() || !trySendFrame()) {
                schedulePacingTimer();
                return;
            }
        }
    }

    void handleFinalReply() {
        consecutiveRetryCount = 0;
    }

    /** The gateway has no allowance left, so the resend proceeds at the sustained rate. */
    void handleRetry(long sequenceNumber) {
        if (!window.isInFlight(sequenceNumber)) {
            return;
        }
        window.markUnsentFrom(sequenceNumber);
        if (isBackingOff) {
            return;
        }
        if (editAllowance != null) {
            editAllowance.consume(Math.max(0, editAllowance.getBalance(scheduler.getMonotonicNanos())));
        }
        int minDelayMillis = MIN_RETRY_DELAY_MILLIS << Math.min(consecutiveRetryCount++, MAX_RETRY_DOUBLINGS);
        isBackingOff = true;
        scheduler.schedule(Duration.ofMillis(random.nextInt(minDelayMillis, 2 * minDelayMillis)), () -> {
            isBackingOff = false;
            flushRequests();
        });
    }

    private boolean hasUnsentRequests() {
        PlayerPath.Waypoint current = requireNonNull(path.getCurrent());
        boolean isAtCurrent = path.isGatewayAt(current);
        return window.hasSendableEdit()
                || path.hasUnacknowledgedCorrection()
                || (getMoveNumber(current) > sentMoveNumber && window.findNextOrigin() == null)
                || (isAtCurrent ? containers.hasUnsentRequests() : window.findNextOrigin() == null);
    }

    /** The gateway processes a frame's move first, then its containers, and then its edits. */
    private boolean trySendFrame() {
        ClientFrame.Builder frame = ClientFrame.newBuilder();
        PlayerPath.Waypoint current = requireNonNull(path.getCurrent());
        PlayerPath.Waypoint target = Objects.requireNonNullElse(window.findNextOrigin(), current);
        path.takeAcknowledgement(frame);
        if (path.needsMoveTo(target)) {
            Position move = path.takeMove(target);
            if (move != null) {
                frame.setMove(move);
                destinationIndex = target.index();
            }
        }
        if (path.isGatewayAt(target)) {
            passedIndex = target.index();
        }
        if (path.isGatewayAt(target) && getMoveNumber(target) > sentMoveNumber) {
            sentMoveNumber = getMoveNumber(target);
            frame.setMoveNumber(sentMoveNumber);
        }
        if (path.isGatewayAt(current)) {
            containers.takeRequests(frame);
        }
        int payloadBytes = 0;
        int fieldCount = 0;
        while (payloadBytes < FRAME_PAYLOAD_BYTES
                && fieldCount < FRAME_EDIT_FIELDS
                && connector.isLoggedIn()
                && tryReserveEdit()) {
            Edit edit = window.takeNextEdit(scheduler.getMonotonicNanos());
            frame.addEdits(edit);
            payloadBytes += edit.getPayload().size();
            fieldCount += RequestLimits.countMaxFields(edit);
        }
        ClientFrame message = frame.build();
        if (message.getSerializedSize() == 0 || !connector.isLoggedIn()) {
            return false;
        }
        connector.sendFrame(message);
        return true;
    }

    private boolean tryReserveEdit() {
        return !isBackingOff
                && window.hasSendableEdit()
                && window.canSendNextEditFrom(path)
                && (editAllowance == null || editAllowance.tryConsume(1, scheduler.getMonotonicNanos()));
    }

    private void schedulePacingTimer() {
        if (!isPacingTimerScheduled) {
            isPacingTimerScheduled = true;
            scheduler.schedule(PACING_INTERVAL, () -> {
                isPacingTimerScheduled = false;
                flushRequests();
            });
        }
    }
}
