package dev.wildhearth.gateway;

import dev.wildhearth.protocol.EditCredit;
import java.time.Duration;

/**
 * How many edits one player may have in the cluster: as many as were answered in the last 250 ms, plus a few spare ones.
 * Players who meet the same standing queue thus get the same rate, and keep only the spare edits in it. The edits on the
 * player's own link are additional. Further edits wait at the client, and are refused if that backlog keeps growing behind a
 * standing queue. See docs/overload.md, and journal/design/refusals.md for the alternatives.
 */
final class EditCredits {
    /** A longer time in the cluster is a standing queue. */
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(250).toNanos();

    private static final int SPARE_CREDITS = 6;
    private static final int SPARE_CREDITS_WHILE_REFUSING = 2;

    /** An edit and its reply each wait in a socket and between two threads. The gateway measures only the latter. */
    private static final int GATEWAY_QUEUE_COUNT = 4;

    /** How long an edit may wait for a credit while refusing. With its round trip, it is then saved within a second. */
    private static final Duration MAX_WAIT = Duration.ofMillis(300);

    /** Refusals can start when {@link #waitGrowthNanos} and {@link #clusterDelayNanos} together exceed this. */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(1300).toNanos();

    /** Below the capacity, a backlog grows by fewer edits by chance. For a slow player, that takes seconds. */
    private static final int MIN_BACKLOG_GROWTH_COUNT = 12;

    /** The first gap of this length in a backlog is taken for an outage, and adds no growth. */
    private static final long OUTAGE_NANOS = 2 * TARGET_DELAY_NANOS;

    /** Refusals end once no edit has waited behind a standing queue for this long, which outlasts the lulls of an overload. */
    private static final long RETENTION_NANOS = Duration.ofMillis(2500).toNanos();

    /** The replies per {@link #TARGET_DELAY_NANOS} in the last round. */
    private int earnedCredits;

    /** The replies per round trip of the player's link in the last round. */
    private int linkCredits;

    /** A round lasts until an edit is answered that had no credit at its start, so for at least one round trip. */
    private int remainingRoundReplies = SPARE_CREDITS;

    private int roundReplyCount;
    private long roundStartNanos;
    private long roundMinLinkNanos = Long.MAX_VALUE;

    /** An upper estimate of the last answered edit's time in the cluster. */
    private long clusterDelayNanos;

    private long lastDispatchNanos;
    private long previousWaitNanos;

    /** When an edit was last sent that had waited behind a standing queue. */
    private long lastWaitNanos;

    /** How much the wait has grown behind a standing queue, since it was lowest in the current backlog. */
    private long waitGrowthNanos;

    private boolean hasMetOutage;
    private boolean isRefusing;

    EditCredits(long nowNanos) {
        roundStartNanos = nowNanos;
    }

    boolean isRefusing() {
        return isRefusing;
    }

    /** Returns how many edits may be at workers. */
    int getWindowSize() {
        return Math.min(EditWindow.SIZE, earnedCredits + (isRefusing ? SPARE_CREDITS_WHILE_REFUSING : SPARE_CREDITS));
    }

    /**
     * Records the first transmission of an edit to a worker. The first edit of a backlog adds no growth, whatever it has
     * waited for.
     *
     * @param waitNanos how long the edit has waited for a credit, at the client and at this gateway, up to the submission
     *     of the player's newest edit. A single burst thus has no wait.
     * @param backlogCount how many later edits the player has submitted
     */
    void recordDispatch(long waitNanos, long backlogCount, long nowNanos) {
        if (waitNanos == 0 || previousWaitNanos == 0) {
            waitGrowthNanos = 0;
            hasMetOutage = false;
        } else if (clusterDelayNanos > TARGET_DELAY_NANOS) {
            lastWaitNanos = nowNanos;
            if (!hasMetOutage && nowNanos - lastDispatchNanos > OUTAGE_NANOS) {
                hasMetOutage = true;
            } else {
                waitGrowthNanos = Math.clamp(waitGrowthNanos + waitNanos - previousWaitNanos, 0, waitNanos);
                double growthCount = (double) backlogCount * (double) waitGrowthNanos / (double) waitNanos;
                isRefusing |=
                        growthCount > MIN_BACKLOG_GROWTH_COUNT && waitGrowthNanos + clusterDelayNanos > MAX_DELAY_NANOS;
            }
        }
        previousWaitNanos = waitNanos;
        lastDispatchNanos = nowNanos;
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
     * @param outsideNanos the round trip that the client reported with the edit, less the edit's time since its arrival
     */
    void recordReply(long latencyNanos, long gatewayDelayNanos, long outsideNanos, long nowNanos) {
        long gatewayNanos = GATEWAY_QUEUE_COUNT * gatewayDelayNanos;
        clusterDelayNanos = latencyNanos + gatewayNanos;
        roundMinLinkNanos = Math.min(roundMinLinkNanos, Math.max(0, outsideNanos - gatewayNanos));
        isRefusing &= nowNanos - clusterDelayNanos - lastWaitNanos < RETENTION_NANOS;
        updateRound(nowNanos);
    }

    EditCredit toMessage(long lastCompletedNumber) {
        return EditCredit.newBuilder()
                .setMaxSequenceNumber(lastCompletedNumber + getClientWindowSize())
                .setMaxWaitMillis(isRefusing ? (int) MAX_WAIT.toMillis() : 0)
                .build();
    }

    /** A client that overstates its round trip only makes its further edits wait at this gateway. */
    private int getClientWindowSize() {
        return Math.min(EditWindow.SIZE, getWindowSize() + linkCredits);
    }

    /** Replies arrive in bunches, so a rate over less than a whole round trip would be too high. */
    private void updateRound(long nowNanos) {
        roundReplyCount++;
        if (--remainingRoundReplies == 0) {
            // A short round, as in a lull, at most doubles the window, or adds the spare credits while refusing.
            long elapsedNanos = Math.max(nowNanos - roundStartNanos, TARGET_DELAY_NANOS / (isRefusing ? 1 : 2));
            remainingRoundReplies = getClientWindowSize();
            earnedCredits = Math.clamp(roundReplyCount * TARGET_DELAY_NANOS / elapsedNanos, 0, EditWindow.SIZE);
            linkCredits = (int) (roundReplyCount * Math.min(roundMinLinkNanos, elapsedNanos) / elapsedNanos);
            roundReplyCount = 0;
            roundStartNanos = nowNanos;
            roundMinLinkNanos = Long.MAX_VALUE;
        }
    }
}
