package dev.wildhearth.gateway.link;

import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a link's rate, and its round trip without a queue, from the times of receipts.
 *
 * <p>All bytes from the start of any earlier flush up to a receipt request have passed the link's bottleneck between that flush
 * and one base round trip before the receipt. Each earlier flush therefore gives a lower bound on the rate. If the receipt request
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

    /** Just after a queue, receipts without one more likely show a shaper's refilled burst than a faster link. */
    private static final double SLOW_GROWTH_FACTOR = 0.25;

    private static final long MIN_TRANSMISSION_NANOS = Duration.ofMillis(1).toNanos();

    /** A delay that lasts this long may be another flow's queue or a longer route, which sending less cannot remove. */
    private static final long BASE_ROUND_TRIP_LIFETIME_NANOS =
            Duration.ofSeconds(3).toNanos();

    private static final int MAX_HISTORY_SIZE = 8;

    private record Receipt(long offset, long arrivalNanos) {}

    /** The latest receipt requests that were answered. */
    private final ArrayDeque<ReceiptRequest> history = new ArrayDeque<>(MAX_HISTORY_SIZE);

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;

    /** What limited flushes have delivered since a receipt request last met a queue. */
    private long unqueuedBytes;

    private boolean hasMetQueue;

    /** The first of the latest receipts that all met a queue, between which the link was never idle. */
    private @Nullable Receipt busyStart;

    private long lastReceiptNanos;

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

    /** Returns whether a receipt request through an empty queue is needed. */
    boolean isBaseRoundTripStale() {
        return isBaseRoundTripStale;
    }

    void limitRate(double maxBytesPerSecond) {
        bytesPerSecond = Math.min(bytesPerSecond, maxBytesPerSecond);
    }

    /** Records the receipt for {@code receiptRequest}, which had nothing ahead of it if its flush is empty. */
    void recordReceipt(ReceiptRequest receiptRequest, long nowNanos) {
        long roundTripNanos = nowNanos - receiptRequest.sendNanos();
        if (receiptRequest.getFlushBytes() == 0 && isBaseRoundTripStale) {
            baseRoundTripNanos = roundTripNanos;
        }
        long queueNanos = roundTripNanos - baseRoundTripNanos;
        baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
        if (queueNanos <= TARGET_QUEUE_NANOS / 2) {
            baseConfirmationNanos = nowNanos;
        }
        isBaseRoundTripStale =
                queueNanos > TARGET_QUEUE_NANOS && nowNanos - baseConfirmationNanos > BASE_ROUND_TRIP_LIFETIME_NANOS;
        // If the base round trip has just dropped by much, the queue that this receipt request met is unknown.
        if (receiptRequest.getFlushBytes() > 0 && queueNanos > -TARGET_QUEUE_NANOS) {
            updateRate(receiptRequest, queueNanos, nowNanos);
        }
    }

    private void updateRate(ReceiptRequest receiptRequest, long queueNanos, long nowNanos) {
        if (history.size() == MAX_HISTORY_SIZE) {
            history.removeFirst();
        }
        history.addLast(receiptRequest);
        double provenRate = 0;
        for (ReceiptRequest earlier : history) {
            long transmissionNanos = nowNanos - baseRoundTripNanos - earlier.sendNanos();
            provenRate = Math.max(
                    provenRate, computeRate(receiptRequest.endOffset() - earlier.startOffset(), transmissionNanos));
        }
        if (queueNanos > TARGET_QUEUE_NANOS) {
            double maxRate = Math.max(bytesPerSecond, INITIAL_BYTES_PER_SECOND);
            bytesPerSecond = Math.clamp(
                    Math.min(provenRate, measureBusyRate(receiptRequest, nowNanos)), MIN_BYTES_PER_SECOND, maxRate);
            unqueuedBytes = 0;
            hasMetQueue = true;
        } else {
            busyStart = null;
            double maxRate = INITIAL_BYTES_PER_SECOND;
            if (receiptRequest.isLimited()) {
                double addedRate = computeRate(receiptRequest.getFlushBytes(), baseRoundTripNanos + TARGET_QUEUE_NANOS);
                // After a stall the estimate is far too low, and slow growth alone would take seconds.
                maxRate = Math.max(INITIAL_BYTES_PER_SECOND / 2, bytesPerSecond + selectGrowthFactor() * addedRate);
                unqueuedBytes += receiptRequest.getFlushBytes();
            }
            bytesPerSecond = Math.max(bytesPerSecond, Math.min(provenRate, maxRate));
        }
        lastReceiptNanos = nowNanos;
    }

    /**
     * Returns the rate of receipts while the link has been busy without a gap, or infinity if that is too short. Unlike
     * the bounds, it includes no burst of a shaper.
     */
    private double measureBusyRate(ReceiptRequest receiptRequest, long nowNanos) {
        if (busyStart == null || receiptRequest.sendNanos() + baseRoundTripNanos > lastReceiptNanos) {
            busyStart = new Receipt(receiptRequest.endOffset(), nowNanos);
        }
        long busyNanos = nowNanos - busyStart.arrivalNanos();
        return busyNanos > TARGET_QUEUE_NANOS
                ? computeRate(receiptRequest.endOffset() - busyStart.offset(), busyNanos)
                : Double.POSITIVE_INFINITY;
    }

    /** Returns how many bytes each confirmed byte may add to the window. */
    private double selectGrowthFactor() {
        if (unqueuedBytes >= MAX_SHAPER_BURST_BYTES) {
            return FAST_GROWTH_FACTOR;
        }
        return hasMetQueue && unqueuedBytes < MAX_SHAPER_BURST_BYTES / 2 ? SLOW_GROWTH_FACTOR : 1;
    }

    private static double computeRate(long byteCount, long durationNanos) {
        return (double) byteCount * NANOS_PER_SECOND / (double) Math.max(durationNanos, MIN_TRANSMISSION_NANOS);
    }
}
