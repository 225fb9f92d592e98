package dev.wildhearth.gateway.link;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Estimates a link's rate, and its round trip without a queue, from the times of receipts.
 *
 * <p>All bytes from the start of any earlier flush up to a probe have passed the link's bottleneck between that flush
 * and one base round trip before the receipt. Each earlier flush therefore gives a lower bound on the rate. If the probe
 * waited in a queue, the link was busy since one of those flushes, and the highest bound is the rate itself.
 */
final class LinkEstimator {
    /** The queue that snapshots may leave ahead of a reply, apart from the last one of them. */
    static final long TARGET_QUEUE_NANOS = Duration.ofMillis(40).toNanos();

    private static final double NANOS_PER_SECOND = 1e9;
    private static final double INITIAL_BYTES_PER_SECOND = 160 << 10;
    private static final double MIN_BYTES_PER_SECOND = 8 << 10;

    /**
     * A shaper passes a burst at any speed. Until this much has arrived without a queue, the window therefore only
     * doubles in a round trip, as in TCP's slow start.
     */
    private static final int MAX_SHAPER_BURST_BYTES = 64 << 10;

    /** Afterwards, each confirmed byte can add this many to the window. */
    private static final int FAST_GROWTH_FACTOR = 4;

    private static final long MIN_TRANSMISSION_NANOS = Duration.ofMillis(1).toNanos();

    /** A delay that lasts this long may be another flow's queue or a longer route, which sending less cannot remove. */
    private static final long BASE_ROUND_TRIP_LIFETIME_NANOS =
            Duration.ofSeconds(3).toNanos();

    private static final int MAX_HISTORY_SIZE = 8;

    /** The latest probes that were answered. */
    private final ArrayDeque<Probe> history = new ArrayDeque<>(MAX_HISTORY_SIZE);

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;

    /** What limited flushes have delivered since a probe last met a queue. */
    private long unqueuedBytes;

    private long baseRoundTripNanos;

    /** When a receipt last agreed with {@code baseRoundTripNanos}. */
    private long baseConfirmationNanos;

    private boolean isBaseRoundTripStale = true;

    /** Returns what the link carries in {@code durationNanos}. */
    long computeBytes(long durationNanos) {
        return (long) (bytesPerSecond * (double) durationNanos / NANOS_PER_SECOND);
    }

    /** Returns the unconfirmed bytes that keep the link busy and its queue at the target. */
    long computeWindowBytes() {
        return computeBytes(baseRoundTripNanos + TARGET_QUEUE_NANOS);
    }

    /** Returns whether a probe through an empty queue is needed. */
    boolean isBaseRoundTripStale() {
        return isBaseRoundTripStale;
    }

    void limitRate(double maxBytesPerSecond) {
        bytesPerSecond = Math.min(bytesPerSecond, maxBytesPerSecond);
    }

    /** Records the receipt for {@code probe}, which had nothing ahead of it if its flush is empty. */
    void recordReceipt(Probe probe, long nowNanos) {
        long roundTripNanos = nowNanos - probe.sendNanos();
        if (probe.getFlushBytes() == 0 && isBaseRoundTripStale) {
            baseRoundTripNanos = roundTripNanos;
        }
        long queueNanos = roundTripNanos - baseRoundTripNanos;
        baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
        if (queueNanos <= TARGET_QUEUE_NANOS / 2) {
            baseConfirmationNanos = nowNanos;
        }
        isBaseRoundTripStale =
                queueNanos > TARGET_QUEUE_NANOS && nowNanos - baseConfirmationNanos > BASE_ROUND_TRIP_LIFETIME_NANOS;
        // If the base round trip has just dropped by much, the queue that this probe met is unknown.
        if (probe.getFlushBytes() > 0 && queueNanos > -TARGET_QUEUE_NANOS) {
            updateRate(probe, queueNanos, nowNanos);
        }
    }

    private void updateRate(Probe probe, long queueNanos, long nowNanos) {
        if (history.size() == MAX_HISTORY_SIZE) {
            history.removeFirst();
        }
        history.addLast(probe);
        double provenRate = MIN_BYTES_PER_SECOND;
        for (Probe earlier : history) {
            long transmissionNanos = nowNanos - baseRoundTripNanos - earlier.sendNanos();
            provenRate =
                    Math.max(provenRate, computeRate(probe.endOffset() - earlier.startOffset(), transmissionNanos));
        }
        if (queueNanos > TARGET_QUEUE_NANOS) {
            bytesPerSecond = provenRate;
            unqueuedBytes = 0;
        } else if (probe.isLimited()) {
            long growthBytes =
                    (unqueuedBytes < MAX_SHAPER_BURST_BYTES ? 1 : FAST_GROWTH_FACTOR) * probe.getFlushBytes();
            unqueuedBytes += probe.getFlushBytes();
            raiseRate(Math.min(
                    provenRate, bytesPerSecond + computeRate(growthBytes, baseRoundTripNanos + TARGET_QUEUE_NANOS)));
        } else {
            raiseRate(Math.min(provenRate, INITIAL_BYTES_PER_SECOND));
        }
    }

    private void raiseRate(double minBytesPerSecond) {
        bytesPerSecond = Math.max(bytesPerSecond, minBytesPerSecond);
    }

    private static double computeRate(long byteCount, long durationNanos) {
        return (double) byteCount * NANOS_PER_SECOND / (double) Math.max(durationNanos, MIN_TRANSMISSION_NANOS);
    }
}
