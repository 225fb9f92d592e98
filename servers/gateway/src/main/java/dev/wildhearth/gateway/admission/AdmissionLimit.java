package dev.wildhearth.gateway.admission;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.QueueDelay;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * How many new players' logins may start, and be in progress. An admitted player is load for hours, so the limit falls to zero well
 * before the cluster has a standing queue. See journal/design/login-queue.md.
 */
public final class AdmissionLimit {
    static final Duration UPDATE_PERIOD = Duration.ofMillis(100);

    static final int INITIAL_LIMIT = 32;

    /** Logins over slow links take long and cost little, so a limit that is in use grows while there is no delay. */
    private static final int LIMIT_INCREASE = 2;

    private static final int MAX_LIMIT = 512;

    /** The delay follows admissions by about a second, in which a gateway admits 250 players and 5% of those it has. */
    private static final int BASE_ADMISSIONS_PER_UPDATE = 25;

    private static final int PLAYERS_PER_EXTRA_ADMISSION = 200;

    /** A gateway with fewer players is not the cause of a delay, and small worlds must open on slow machines. */
    static final int MIN_PLAYER_COUNT = 200;

    /** The delay rises within half a second and falls within seconds, so that a short lull admits nobody. */
    private static final int RISE_DIVISOR = 4;

    private static final int FALL_DIVISOR = 16;

    /** The lowest latency is that of this window and the previous one, so it follows a change of hardware or routes. */
    private static final int UPDATES_PER_WINDOW = 3000;

    private final long maxDelayNanos;
    private final LongSupplier standingDelayNanos;
    private final BooleanSupplier isReserved;
    private final HandshakeLimit handshakes = new HandshakeLimit();
    private final IntSupplier playerCount;
    private final Metrics.Gauge delayGauge;
    private final Metrics.Gauge limitGauge;
    private final PlayerLatencies latencies = new PlayerLatencies();
    private long updateCount;
    private long windowMinNanos = Long.MAX_VALUE;
    private long previousWindowMinNanos = Long.MAX_VALUE;
    private long lastDelayNanos;
    private long delayNanos;
    private int limit = INITIAL_LIMIT;

    /** The admissions that remain until the next update. */
    private int allowance = BASE_ADMISSIONS_PER_UPDATE;

    /**
     * Creates a limit that falls from half of {@code maxDelay} on, and is zero at {@code maxDelay}. With a
     * {@code maxDelay} of zero, it allows every admission.
     *
     * @param standingDelayNanos returns the cluster's {@link QueueDelay}
     * @param playerCount returns the number of connections whose logins have started
     * @param isReserved returns whether this gateway's capacity is needed for online players, its own or another's
     */
    public AdmissionLimit(
            Duration maxDelay,
            LongSupplier standingDelayNanos,
            IntSupplier playerCount,
            BooleanSupplier isReserved,
            Metrics metrics) {
        this.isReserved = isReserved;
        maxDelayNanos = maxDelay.toNanos();
        this.playerCount = playerCount;
        this.standingDelayNanos = standingDelayNanos;
        delayGauge = metrics.getGauge(
                "gateway_admission_delay_milliseconds",
                "Smoothed queueing delay of the median player's edits; it limits logins");
        limitGauge = metrics.getGauge("gateway_login_limit", "New players' logins that may be in progress");
    }

    /** Records the time to the outcome of an edit that did not wait behind its own player's edits. */
    public void recordEditLatency(long playerId, long nanos) {
        latencies.recordLatency(playerId, nanos);
        windowMinNanos = Math.min(windowMinNanos, nanos);
    }

    public HandshakeLimit getHandshakeLimit() {
        return handshakes;
    }

    int getLimit() {
        return limit;
    }

    /** Returns whether the latest delay, before smoothing, exceeds the {@link QueueDelay} target. */
    boolean areEditsQueued() {
        return lastDelayNanos > QueueDelay.TARGET_NANOS;
    }

    boolean allowsAdmission(int inProgressCount) {
        return maxDelayNanos == 0
                || (inProgressCount < limit && allowance > 0)
                || (inProgressCount < INITIAL_LIMIT && playerCount.getAsInt() < MIN_PLAYER_COUNT);
    }

    void chargeAdmission() {
        allowance--;
    }

    /** An admitted login was redirected, and so adds no load here. */
    void refundAdmission() {
        allowance++;
    }

    /** Must be called once per {@link #UPDATE_PERIOD}. */
    void updateLimit(boolean hasWaitingPlayers, boolean hasWaitingViews) {
        lastDelayNanos = Math.max(updateMedianDelayNanos(), standingDelayNanos.getAsLong());
        // One pause of a second must not stop the logins for many.
        long sampleNanos = Math.min(lastDelayNanos, 4 * maxDelayNanos);
        delayNanos += (sampleNanos - delayNanos) / (sampleNanos > delayNanos ? RISE_DIVISOR : FALL_DIVISOR);
        double headroom = Math.clamp(2 - 2.0 * delayNanos / Math.max(1, maxDelayNanos), 0, 1);
        handshakes.updateRate(hasWaitingPlayers, headroom < 1);
        double fraction = isReserved.getAsBoolean() ? 0 : headroom * headroom;
        allowance = (int) Math.ceil(fraction
                * (BASE_ADMISSIONS_PER_UPDATE + (double) playerCount.getAsInt() / PLAYERS_PER_EXTRA_ADMISSION));
        if (fraction < 1) {
            limit = (int) Math.ceil(INITIAL_LIMIT * fraction);
        } else if (hasWaitingPlayers || hasWaitingViews) {
            limit = Math.min(MAX_LIMIT, limit + LIMIT_INCREASE);
        } else {
            limit = INITIAL_LIMIT;
        }
        if (++updateCount % UPDATES_PER_WINDOW == 0) {
            previousWindowMinNanos = windowMinNanos;
            windowMinNanos = Long.MAX_VALUE;
        }
        delayGauge.set(TimeUnit.NANOSECONDS.toMillis(delayNanos));
        limitGauge.set(limit);
    }

    /** Even without overload, an edit can wait for the previous commit and then for its own. */
    private long updateMedianDelayNanos() {
        long medianNanos = latencies.updateMedianNanos(playerCount.getAsInt());
        long minNanos = Math.min(medianNanos, Math.min(windowMinNanos, previousWindowMinNanos));
        return Math.max(0, medianNanos - 2 * minNanos);
    }
}
