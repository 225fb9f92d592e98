package dev.wildhearth.gateway;

import static dev.wildhearth.runtime.QueueDelay.TARGET_NANOS;

import dev.wildhearth.cluster.edit.PlayerRequest.Pace;
import dev.wildhearth.protocol.EditCredit;
import dev.wildhearth.protocol.limit.TokenBucket;
import java.time.Duration;

/**
 * How many edits one player may have in flight under overload. The states are described in docs/overload.md, and the
 * alternatives in journal/design/credits.md.
 *
 * <p>A throttled player's edit returns less than one credit if it met a delay above the target, and more below it. Every
 * player also earns credits at the same rate over time, so players who meet the same delay converge on the same rate.
 */
final class EditCredits {
    private enum State {
        UNLIMITED,
        /** The window is constant. A player whose backlog drains, as after a failover, does not fill it. */
        CAPPED,
        /** The window follows the delay. */
        THROTTLED,
        /** Like {@code THROTTLED}, and edits that wait too long for a credit are refused. */
        REFUSING
    }

    /** How long an edit may wait for a credit. With its round trip, it is then saved within a second. */
    private static final Duration MAX_WAIT = Duration.ofMillis(300);

    /** Refusals start after this much throttling, and all limits end once no edit has met a delay for this long. */
    private static final long PERSISTENCE_NANOS = Duration.ofMillis(1500).toNanos();

    /** A longer overload is not a failover's backlog, so it throttles light players too. */
    private static final long MAX_CAPPED_NANOS = 3 * PERSISTENCE_NANOS;

    /** The unused credits that a player can have while edits meet a delay. */
    private static final int MAX_SPARE_CREDITS = 8;

    /** An edit without a delay adds this to the window. One with three times the target returns no credit. */
    private static final double GAIN = 0.5;

    private static final double EARNED_CREDITS_PER_NANO = 2e-9;

    /** Keeps a player whose edits complete rarely from regaining all that their delay takes. */
    private static final double MAX_EARNED_CREDITS_PER_EDIT = 0.4;

    /**
     * On saturated cores most of the wait is spread over leases, redirects and queues that empty now and then. A heavy
     * player's whole latency therefore has a target too, which is this multiple of the queue's.
     */
    private static final int LATENCY_TARGET_FACTOR = 3;

    /** With fewer edits in flight, the latency is not the player's own doing, and may be that of a slow disk. */
    private static final int MIN_PIPELINED_EDITS = 2;

    /** A standing queue of this length shows that a long latency is not only due to a slow disk or a failover. */
    private static final long SATURATION_NANOS = TARGET_NANOS / 4;

    private static final int ORDINARY_EDITS_PER_SECOND = 5;

    /** A player who is this many edits beyond the ordinary rate and its burst is heavy. A stall delivers fewer at once. */
    private static final int HEAVY_DEBT = 24;

    private final TokenBucket ordinaryEdits = new TokenBucket(ORDINARY_EDITS_PER_SECOND, MAX_SPARE_CREDITS);
    private State state = State.UNLIMITED;
    private double window = EditWindow.SIZE;
    private long stateStartNanos;
    private long lastOverloadNanos;
    private long lastCompletionNanos;
    private long lastSaturationNanos;
    private boolean isHeavy;

    boolean isLimited() {
        return state != State.UNLIMITED;
    }

    boolean isRefusing() {
        return state == State.REFUSING;
    }

    int getWindowSize() {
        return (int) window;
    }

    /** Returns whether the connection starts with a limit. Its client may have a backlog from its time offline. */
    boolean recordLogin(long clusterDelayNanos, long nowNanos) {
        if (clusterDelayNanos > TARGET_NANOS / 2) {
            startLimit(0, nowNanos);
        }
        return isLimited();
    }

    /** Classifies a new edit by the player's recent rate. */
    Pace chargePace(long nowNanos) {
        double balance = ordinaryEdits.getBalance(nowNanos);
        isHeavy = balance <= -HEAVY_DEBT;
        if (balance > -HEAVY_DEBT - MAX_SPARE_CREDITS) {
            ordinaryEdits.consume(1);
        }
        return balance >= 1 ? Pace.ORDINARY : Pace.BULK;
    }

    /** Returns whether an edit that arrived at {@code arrivalNanos} has waited too long because of a lasting overload. */
    boolean isOverdue(long arrivalNanos, long nowNanos) {
        return state == State.REFUSING
                && nowNanos - arrivalNanos > MAX_WAIT.toNanos()
                && nowNanos - lastOverloadNanos <= PERSISTENCE_NANOS;
    }

    /**
     * Records a new edit, with which {@code inFlightCount} are unanswered, and returns whether that starts a limit. The first
     * reply would come too late for that, because it waits in the growing queue.
     */
    boolean recordAdmission(long queueDelayNanos, int inFlightCount, long nowNanos) {
        if (queueDelayNanos > SATURATION_NANOS) {
            lastSaturationNanos = nowNanos;
        }
        if (queueDelayNanos <= TARGET_NANOS) {
            return false;
        }
        if (state == State.UNLIMITED) {
            startLimit(inFlightCount, nowNanos);
            return true;
        }
        if (state == State.CAPPED && inFlightCount >= getWindowSize()) {
            enterState(State.THROTTLED, nowNanos);
        }
        return false;
    }

    /**
     * Records an answered edit, which leaves {@code inFlightCount} others at workers.
     *
     * @param latencyNanos the time since the edit was first sent to a worker
     */
    void recordCompletion(
            long gatewayDelayNanos, long workerDelayNanos, long latencyNanos, int inFlightCount, long nowNanos) {
        long delayNanos = gatewayDelayNanos + workerDelayNanos;
        // An edit's own delay is part of the overload, however long no other edit has completed.
        boolean usesLatency =
                state == State.REFUSING || (isHeavy && nowNanos - lastSaturationNanos <= PERSISTENCE_NANOS);
        long ownDelayNanos = usesLatency ? gatewayDelayNanos + latencyNanos : delayNanos;
        if (isLimited() && nowNanos - ownDelayNanos - lastOverloadNanos > PERSISTENCE_NANOS) {
            state = State.UNLIMITED;
            window = EditWindow.SIZE;
        }
        if (inFlightCount >= MIN_PIPELINED_EDITS && (isLimited() || isHeavy)) {
            delayNanos = Math.max(delayNanos, ownDelayNanos / LATENCY_TARGET_FACTOR);
        }
        if (delayNanos > TARGET_NANOS) {
            // Edits that wait for the gateway's loop are not counted yet, so their player cannot be seen to fill a
            // window.
            recordOverload(isHeavy || gatewayDelayNanos > TARGET_NANOS, inFlightCount, nowNanos);
        }
        if (state == State.THROTTLED || state == State.REFUSING) {
            double step = GAIN * (1 - (double) delayNanos / TARGET_NANOS);
            double earned = Math.min(
                    MAX_EARNED_CREDITS_PER_EDIT, EARNED_CREDITS_PER_NANO * (double) (nowNanos - lastCompletionNanos));
            int maxWindow = delayNanos > TARGET_NANOS
                    ? Math.min(inFlightCount + MAX_SPARE_CREDITS, EditWindow.SIZE)
                    : EditWindow.SIZE;
            window = Math.clamp(window + Math.max(-1, step + earned), 1, maxWindow);
        }
        lastCompletionNanos = nowNanos;
    }

    /** Records an edit that was shed. It shows that the overload lasts, although it was answered quickly. */
    void recordShedEdit(int inFlightCount, long nowNanos) {
        recordOverload(true, inFlightCount, nowNanos);
    }

    EditCredit toMessage(long lastCompletedNumber) {
        return EditCredit.newBuilder()
                .setMaxSequenceNumber(isLimited() ? lastCompletedNumber + getWindowSize() : 0)
                .setMaxWaitMillis(state == State.REFUSING ? (int) MAX_WAIT.toMillis() : 0)
                .build();
    }

    private void recordOverload(boolean mustThrottle, int inFlightCount, long nowNanos) {
        if (state == State.UNLIMITED) {
            startLimit(inFlightCount, nowNanos);
        }
        lastOverloadNanos = nowNanos;
        if (state == State.CAPPED && (mustThrottle || nowNanos - stateStartNanos >= MAX_CAPPED_NANOS)) {
            enterState(State.THROTTLED, nowNanos);
        } else if (state == State.THROTTLED && nowNanos - stateStartNanos >= PERSISTENCE_NANOS) {
            enterState(State.REFUSING, nowNanos);
        }
    }

    private void startLimit(int inFlightCount, long nowNanos) {
        enterState(State.CAPPED, nowNanos);
        lastOverloadNanos = nowNanos;
        window = Math.min(inFlightCount + MAX_SPARE_CREDITS, EditWindow.SIZE);
    }

    private void enterState(State newState, long nowNanos) {
        state = newState;
        stateStartNanos = nowNanos;
    }
}
