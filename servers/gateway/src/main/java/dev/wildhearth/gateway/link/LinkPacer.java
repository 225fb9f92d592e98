package dev.wildhearth.gateway.link;

import static dev.wildhearth.gateway.link.LinkEstimator.TARGET_QUEUE_NANOS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits one connection's views to what its link carries without a queue, which would delay replies. The queues of
 * routers and proxies are invisible to a socket, so it asks the client for receipts; see journal/design/link-pacing.md.
 *
 * <p>Changes and snapshots stop while a window of output is unconfirmed, snapshots first. Snapshots are also spread
 * over time at the link's rate. Replies are counted, and never wait.
 */
public final class LinkPacer {
    /** Sending a little faster than the estimate finds spare capacity. The window bounds the resulting queue. */
    private static final double PACING_GAIN = 1.25;

    /** Changes may exceed the window by this much, so that they go before snapshots. */
    private static final int CHANGE_HEADROOM_BYTES = 12 << 10;

    /** A receipt costs a packet, so a link with spare capacity is probed only after output that occupies it this long. */
    private static final long PROBE_SPACING_NANOS = Duration.ofMillis(100).toNanos();

    private static final int MIN_PROBE_SPACING_BYTES = 4 << 10;
    private static final int MAX_PENDING_PROBES = 32;

    /** A client may skip a receipt, so a connection that waits for one asks again after this long. */
    private static final long RECEIPT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** An estimate that has limited nothing for this long may be outdated, and counts only up to the next constant. */
    private static final long ESTIMATE_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    /** One flush at this rate holds the row of chunks that a walking player needs. */
    private static final double MAX_OUTDATED_BYTES_PER_SECOND = 2400 << 10;

    private final @Nullable LongConsumer receiptRequester;
    private final LinkEstimator estimator = new LinkEstimator();

    /** Oldest first. */
    private final ArrayDeque<Probe> pendingProbes = new ArrayDeque<>(2);

    /** This and the next two fields spare most flushes the cache misses of the estimator and the probes. */
    private boolean hasPendingProbes;

    private boolean needsBaseProbe = true;
    private long probeSpacingBytes = MIN_PROBE_SPACING_BYTES;

    private boolean hasReceipts;
    private long sentBytes;
    private long confirmedBytes;
    private long probedBytes;
    private long probeNanos;
    private long flushNanos;
    private long flushStartOffset;
    private long limitedFlushNanos;

    /** Whether a limit has left something of the latest flush unsent. */
    private boolean isFlushLimited;

    /** By the estimate, the output up to this offset had left the link's queue at {@code queueNanos}. */
    private long queueOffset;

    private long queueNanos;

    /**
     * {@code receiptRequester} asks the client to return its argument once all earlier output has arrived. Without it,
     * nothing is limited.
     */
    public LinkPacer(@Nullable LongConsumer receiptRequester) {
        this.receiptRequester = receiptRequester;
    }

    public long getSentBytes() {
        return sentBytes;
    }

    public void startFlush(long nowNanos) {
        flushNanos = nowNanos;
        flushStartOffset = sentBytes;
        isFlushLimited = false;
        if (needsBaseProbe && !hasPendingProbes) {
            needsBaseProbe = false;
            sendProbe();
        }
    }

    public void recordOutput(int byteCount) {
        sentBytes += byteCount;
    }

    /** Returns how many bytes of changes this flush may write. It may exceed a positive value by one message. */
    public long getChangeCapacity() {
        return hasPendingProbes && expectsReceipts()
                ? computeFreeWindowBytes() + CHANGE_HEADROOM_BYTES
                : Long.MAX_VALUE;
    }

    /** Like {@link #getChangeCapacity}, for snapshots. */
    public long getSnapshotCapacity() {
        if (!expectsReceipts()) {
            return Long.MAX_VALUE;
        }
        if (flushNanos - limitedFlushNanos > ESTIMATE_LIFETIME_NANOS) {
            estimator.limitRate(MAX_OUTDATED_BYTES_PER_SECOND);
        }
        long carriedBytes = (long) (PACING_GAIN * (double) estimator.computeBytes(flushNanos - queueNanos));
        queueOffset = Math.min(flushStartOffset, Math.max(queueOffset + carriedBytes, confirmedBytes));
        queueNanos = flushNanos;
        long burstBytes = estimator.computeBytes(TARGET_QUEUE_NANOS) - (sentBytes - queueOffset);
        return !hasPendingProbes ? burstBytes : needsBaseProbe ? 0 : Math.min(burstBytes, computeFreeWindowBytes());
    }

    /** Reports that this flush has used up a capacity, and had more to send. */
    public void markLimited() {
        isFlushLimited = true;
        limitedFlushNanos = flushNanos;
    }

    /** Returns whether only a receipt lets snapshots continue. */
    public boolean isWaitingForReceipt() {
        return hasPendingProbes && expectsReceipts() && (needsBaseProbe || computeFreeWindowBytes() <= 0);
    }

    public void finishFlush() {
        boolean isProbeDue = sentBytes > flushStartOffset
                && sentBytes - probedBytes >= (isFlushLimited ? MIN_PROBE_SPACING_BYTES : probeSpacingBytes);
        if (isProbeDue && !(needsBaseProbe && hasPendingProbes) && pendingProbes.size() < MAX_PENDING_PROBES) {
            sendProbe();
        } else if (isFlushLimited && hasPendingProbes && flushNanos - probeNanos >= RECEIPT_TIMEOUT_NANOS) {
            requestReceipt();
        }
    }

    /** Records that the output up to {@code offset} has arrived. Returns whether another flush can now send more. */
    public boolean recordReceipt(long offset, long nowNanos) {
        Probe answeredProbe = null;
        while (!pendingProbes.isEmpty() && pendingProbes.getFirst().endOffset() <= offset) {
            answeredProbe = pendingProbes.removeFirst();
        }
        if (answeredProbe == null) {
            return false;
        }
        hasReceipts = true;
        hasPendingProbes = !pendingProbes.isEmpty();
        confirmedBytes = Math.max(confirmedBytes, answeredProbe.endOffset());
        estimator.recordReceipt(answeredProbe, nowNanos);
        needsBaseProbe = estimator.isBaseRoundTripStale();
        probeSpacingBytes = Math.clamp(estimator.computeBytes(PROBE_SPACING_NANOS), MIN_PROBE_SPACING_BYTES, (long)
                (MAX_OUTDATED_BYTES_PER_SECOND / 10));
        return isFlushLimited && !isWaitingForReceipt();
    }

    /** A client that has never answered is limited only by its socket. */
    private boolean expectsReceipts() {
        return hasReceipts
                || (receiptRequester != null
                        && flushNanos - pendingProbes.getFirst().sendNanos() < RECEIPT_TIMEOUT_NANOS);
    }

    private long computeFreeWindowBytes() {
        return estimator.computeWindowBytes() - (sentBytes - confirmedBytes);
    }

    private void sendProbe() {
        if (!hasPendingProbes) {
            // Earlier output that no probe follows was too little to fill the link.
            confirmedBytes = flushStartOffset;
        }
        pendingProbes.addLast(new Probe(flushNanos, flushStartOffset, sentBytes, isFlushLimited));
        hasPendingProbes = true;
        probedBytes = sentBytes;
        requestReceipt();
    }

    private void requestReceipt() {
        probeNanos = flushNanos;
        if (receiptRequester != null) {
            receiptRequester.accept(probedBytes);
        }
    }
}
