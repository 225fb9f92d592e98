package dev.wildhearth.gateway;

import dev.wildhearth.protocol.EditCredit;
import dev.wildhearth.runtime.QueueDelay;
import java.time.Duration;

/**
 * How many edits one player may have in flight: as many as were answered in the last 250 ms, plus a few spare ones. A player
 * whose round trip exceeds that time thus keeps only the spare edits in queues, wherever those are, and players who meet the
 * same round trip get the same rate. Further edits wait at the client, and are refused if that wait keeps growing. See
 * docs/overload.md, and journal/design/credits.md for the alternatives.
 */
final class EditCredits {
    private static final long TARGET_ROUND_TRIP_NANOS = Duration.ofMillis(250).toNanos();

    private static final int SPARE_CREDITS = 6;
    private static final int SPARE_CREDITS_WHILE_REFUSING = 2;

    /** How long an edit may wait for a credit while refusing. With its round trip, it is then saved within a second. */
    private static final Duration MAX_WAIT = Duration.ofMillis(300);

    /** Refusals start when the wait for a credit exceeds {@link #excusedWaitNanos} by this much. */
    private static final long MAX_WAIT_GROWTH_NANOS = Duration.ofMillis(600).toNanos();

    /** A longer gap in a player's replies is an outage. It is below {@link #MAX_WAIT_GROWTH_NANOS}, so no single gap starts refusals. */
    private static final long OUTAGE_NANOS = Duration.ofMillis(550).toNanos();

    /** Below 80% of the capacity, the wait after an outage falls by at least this fraction of the elapsed time. */
    private static final int MIN_DRAIN_DIVISOR = 4;

    /** Refusals end once no edit has waited for this long, which outlasts the lulls of an overload. */
    private static final long RETENTION_NANOS = Duration.ofMillis(2500).toNanos();

    /** A shorter wait or delay is no sign of overload. */
    private static final long NEGLIGIBLE_NANOS = QueueDelay.TARGET_NANOS / 2;

    /** The servers count as delayed for this many replies after a slow one, however long those take. */
    private static final int DELAY_RETENTION_REPLIES = 16;

    /** The replies per {@link #TARGET_ROUND_TRIP_NANOS} in the last round. */
    private int earnedCredits;

    /** A round lasts until an edit is answered that had no credit at its start, so for at least one round trip. */
    private int remainingRoundReplies = SPARE_CREDITS;

    private int roundReplyCount;
    private long roundStartNanos;
    private long lastReplyNanos;

    private long replyCountSinceDelay = DELAY_RETENTION_REPLIES;

    /** When an edit that had waited for a credit was last sent. */
    private long lastWaitNanos;

    private long previousWaitNanos;

    /** The wait that overload does not explain: an outage raises it in one step, and an overload gradually. */
    private long excusedWaitNanos;

    private boolean isRefusing;

    EditCredits(long nowNanos) {
        roundStartNanos = nowNanos;
        lastReplyNanos = nowNanos;
        lastWaitNanos = nowNanos;
    }

    boolean isRefusing() {
        return isRefusing;
    }

    int getWindowSize() {
        return Math.min(EditWindow.SIZE, earnedCredits + (isRefusing ? SPARE_CREDITS_WHILE_REFUSING : SPARE_CREDITS));
    }

    /**
     * Records the first transmission of an edit to a worker.
     *
     * @param waitNanos how long the edit has waited for a credit, at the client and at this gateway, up to the submission
     *     of the player's newest edit. A single burst thus has no wait.
     */
    void recordDispatch(long waitNanos, long nowNanos) {
        long growthNanos = waitNanos - previousWaitNanos;
        previousWaitNanos = waitNanos;
        if (growthNanos > OUTAGE_NANOS) {
            excusedWaitNanos = Math.max(excusedWaitNanos, growthNanos);
        }
        if (replyCountSinceDelay >= DELAY_RETENTION_REPLIES) {
            // The growth is due to the player's link or rate limit.
            excusedWaitNanos = Math.max(excusedWaitNanos, Math.min(waitNanos, excusedWaitNanos + growthNanos));
        } else if (waitNanos > NEGLIGIBLE_NANOS) {
            long elapsedNanos = Math.min(nowNanos - lastWaitNanos, TARGET_ROUND_TRIP_NANOS);
            excusedWaitNanos = Math.max(0, excusedWaitNanos - elapsedNanos / MIN_DRAIN_DIVISOR);
            lastWaitNanos = nowNanos;
            isRefusing |= waitNanos > excusedWaitNanos + MAX_WAIT_GROWTH_NANOS;
        }
    }

    /** Returns whether an edit that this gateway has held for {@code heldNanos} would have been refused by an SDK. */
    boolean isOverdue(long heldNanos) {
        return isRefusing && heldNanos > MAX_WAIT.toNanos();
    }

    /**
     * Records an answered edit.
     *
     * @param latencyNanos the time since its dispatch
     * @param gatewayDelayNanos the longest recent wait in this gateway's queues
     */
    void recordReply(long latencyNanos, long gatewayDelayNanos, long nowNanos) {
        long elapsedNanos = nowNanos - lastReplyNanos;
        lastReplyNanos = nowNanos;
        updateRound(nowNanos);
        long delayNanos = latencyNanos + gatewayDelayNanos;
        replyCountSinceDelay = delayNanos > NEGLIGIBLE_NANOS ? 0 : replyCountSinceDelay + 1;
        isRefusing &= nowNanos - delayNanos - lastWaitNanos < RETENTION_NANOS;
        if (Math.min(elapsedNanos, delayNanos) > OUTAGE_NANOS) {
            excusedWaitNanos = Math.max(excusedWaitNanos, delayNanos);
        } else if (previousWaitNanos + delayNanos < TARGET_ROUND_TRIP_NANOS) {
            excusedWaitNanos = 0;
        }
    }

    EditCredit toMessage(long lastCompletedNumber) {
        return EditCredit.newBuilder()
                .setMaxSequenceNumber(lastCompletedNumber + getWindowSize())
                .setMaxWaitMillis(isRefusing ? (int) MAX_WAIT.toMillis() : 0)
                .build();
    }

    /** Replies arrive in bunches, so a rate over less than a whole round trip would be too high. */
    private void updateRound(long nowNanos) {
        roundReplyCount++;
        if (--remainingRoundReplies == 0) {
            // A short round, as in a lull, at most doubles the window, or adds the spare credits while refusing.
            long elapsedNanos = Math.max(nowNanos - roundStartNanos, TARGET_ROUND_TRIP_NANOS / (isRefusing ? 1 : 2));
            remainingRoundReplies = getWindowSize();
            earnedCredits = Math.clamp(roundReplyCount * TARGET_ROUND_TRIP_NANOS / elapsedNanos, 0, EditWindow.SIZE);
            roundReplyCount = 0;
            roundStartNanos = nowNanos;
        }
    }
}
