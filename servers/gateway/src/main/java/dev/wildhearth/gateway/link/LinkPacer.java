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

    /** Less than that of changes, because other players can keep this output at its limit. */
    private static final int SHARED_HEADROOM_BYTES = 4 << 10;

    /** A receipt costs a packet, so a link with spare capacity gets a receipt request only after output that occupies it this long. */
    private static final long RECEIPT_REQUEST_SPACING_NANOS =
            Duration.ofMillis(100).toNanos();

    private static final int MIN_RECEIPT_REQUEST_SPACING_BYTES = 4 << 10;
    private static final int MAX_PENDING_RECEIPT_REQUESTS = 32;

    /** A client may skip a receipt, so a connection that waits for one asks again after this long. */
    private static final long RECEIPT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** An estimate that has limited nothing for this long may be outdated, and counts only up to the next constant. */
    private static final long ESTIMATE_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    /** One flush at this rate holds the row of chunks that a walking player needs. */
    private static final double MAX_OUTDATED_BYTES_PER_SECOND = 2400 << 10;

    private final @Nullable LongConsumer receiptRequester;
    private final LinkEstimator estimator = new LinkEstimator();

    /** Oldest first. */
    private final ArrayDeque<ReceiptRequest> pendingReceiptRequests = new ArrayDeque<>(2);

    /** This and the next two fields spare most flushes the cache misses of the estimator and the receipt requests. */
    private boolean hasPendingReceiptRequests;

    private boolean needsBaseReceiptRequest = true;
    private long receiptRequestSpacingBytes = MIN_RECEIPT_REQUEST_SPACING_BYTES;

    private boolean hasReceipts;
    private long sentBytes;
    private long confirmedBytes;
    private long receiptRequestOffset;
    private long receiptRequestNanos;
    private long flushNanos;
    private long flushStartOffset;
    private long limitedFlushNanos;

    /** Whether a limit has left something of the latest flush unsent. */
    private boolean isFlushLimited;

    /** Whether the latest flush has written output that counts against the shared capacity. */
    private boolean hasSharedOutput;

    /** Whether the link has left snapshots of the latest load unsent. */
    private boolean areSnapshotsWaiting;

    /** How much more shared output than snapshots has been written while those have waited. */
    private long sharedExcessBytes;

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
        hasSharedOutput = false;
        if (needsBaseReceiptRequest && !hasPendingReceiptRequests) {
            needsBaseReceiptRequest = false;
            sendReceiptRequest();
        }
    }

    public void recordOutput(int byteCount) {
        sentBytes += byteCount;
    }

    /** Returns how many bytes of changes this flush may write. It may exceed a positive value by one message. */
    public long getChangeCapacity() {
        return hasPendingReceiptRequests && expectsReceipts()
                ? computeFreeWindowBytes() + CHANGE_HEADROOM_BYTES
                : Long.MAX_VALUE;
    }

    /**
     * Like {@link #getChangeCapacity}, for output whose rate others control: entities, game messages, and others' changes
     * of the player's record. It takes turns with waiting snapshots, so it gets at most half of the link meanwhile.
     */
    public long getSharedCapacity() {
        if (!expectsReceipts()) {
            return Long.MAX_VALUE;
        }
        long freeBytes = hasPendingReceiptRequests ? computeFreeWindowBytes() : estimator.computeWindowBytes();
        // A base round trip that included this output's queue would enlarge the window, and so that queue.
        boolean needsEmptyQueue = needsBaseReceiptRequest && hasPendingReceiptRequests;
        return sharedExcessBytes > 0 || needsEmptyQueue ? 0 : freeBytes + SHARED_HEADROOM_BYTES;
    }

    public void recordSharedOutput(int byteCount) {
        hasSharedOutput |= byteCount > 0;
        if (areSnapshotsWaiting) {
            sharedExcessBytes += byteCount;
        }
    }

    /** {@code areMoreWaiting} says that only the snapshot capacity has kept others from this flush. */
    public void recordSnapshots(int byteCount, boolean areMoreWaiting) {
        areSnapshotsWaiting = areMoreWaiting;
        sharedExcessBytes = areMoreWaiting ? Math.max(0, sharedExcessBytes - byteCount) : 0;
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
        return !hasPendingReceiptRequests
                ? burstBytes
                : needsBaseReceiptRequest ? 0 : Math.min(burstBytes, computeFreeWindowBytes());
    }

    /** Reports that this flush has used up a capacity, and had more to send. */
    public void markLimited() {
        isFlushLimited = true;
        limitedFlushNanos = flushNanos;
    }

    /** Returns whether only a receipt lets snapshots continue. */
    public boolean isWaitingForReceipt() {
        return hasPendingReceiptRequests
                && expectsReceipts()
                && (needsBaseReceiptRequest || computeFreeWindowBytes() <= 0);
    }

    public void finishFlush() {
        // Shared output comes in small pieces. Any that no request follows would be queued ahead of a base request.
        long limitedSpacingBytes = hasSharedOutput ? 0 : MIN_RECEIPT_REQUEST_SPACING_BYTES;
        boolean isReceiptRequestDue = sentBytes > flushStartOffset
                && sentBytes - receiptRequestOffset
                        >= (isFlushLimited ? limitedSpacingBytes : receiptRequestSpacingBytes);
        if (isReceiptRequestDue
                && !(needsBaseReceiptRequest && hasPendingReceiptRequests)
                && pendingReceiptRequests.size() < MAX_PENDING_RECEIPT_REQUESTS) {
            sendReceiptRequest();
        } else if (isFlushLimited
                && hasPendingReceiptRequests
                && flushNanos - receiptRequestNanos >= RECEIPT_TIMEOUT_NANOS) {
            requestReceipt();
        }
    }

    /** Records that the output up to {@code offset} has arrived. Returns whether another flush can now send more. */
    public boolean recordReceipt(long offset, long nowNanos) {
        ReceiptRequest answeredReceiptRequest = null;
        while (!pendingReceiptRequests.isEmpty()
                && pendingReceiptRequests.getFirst().endOffset() <= offset) {
            answeredReceiptRequest = pendingReceiptRequests.removeFirst();
        }
        if (answeredReceiptRequest == null) {
            return false;
        }
        hasReceipts = true;
        hasPendingReceiptRequests = !pendingReceiptRequests.isEmpty();
        confirmedBytes = Math.max(confirmedBytes, answeredReceiptRequest.endOffset());
        estimator.recordReceipt(answeredReceiptRequest, nowNanos);
        needsBaseReceiptRequest = estimator.isBaseRoundTripStale();
        receiptRequestSpacingBytes = Math.clamp(
                estimator.computeBytes(RECEIPT_REQUEST_SPACING_NANOS), MIN_RECEIPT_REQUEST_SPACING_BYTES, (long)
                        (MAX_OUTDATED_BYTES_PER_SECOND / 10));
        return isFlushLimited && !isWaitingForReceipt();
    }

    /** A client that has never answered is limited only by its socket. */
    private boolean expectsReceipts() {
        return hasReceipts
                || (receiptRequester != null
                        && flushNanos - pendingReceiptRequests.getFirst().sendNanos() < RECEIPT_TIMEOUT_NANOS);
    }

    private long computeFreeWindowBytes() {
        return estimator.computeWindowBytes() - (sentBytes - confirmedBytes);
    }

    private void sendReceiptRequest() {
        if (!hasPendingReceiptRequests) {
            // Earlier output that no receipt request follows was too little to fill the link.
            confirmedBytes = flushStartOffset;
        }
        pendingReceiptRequests.addLast(new ReceiptRequest(flushNanos, flushStartOffset, sentBytes, isFlushLimited));
        hasPendingReceiptRequests = true;
        receiptRequestOffset = sentBytes;
        requestReceipt();
    }

    private void requestReceipt() {
        receiptRequestNanos = flushNanos;
        if (receiptRequester != null) {
            receiptRequester.accept(receiptRequestOffset);
        }
    }
}
