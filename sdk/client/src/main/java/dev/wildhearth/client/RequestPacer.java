package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.RateLimit;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.protocol.limit.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection within the gateway's request limit, however the network delays its frames. Half of the available
 * burst paces the sending. The other half bounds the requests that no pong has confirmed, because a stalled network or
 * gateway delivers those all at once.
 */
final class RequestPacer {
    /** Covers the frame that overdraws each half, and pings. */
    private static final int MARGIN_REQUESTS = 128;

    /** An upper bound on the fields of a container request, and on those of a frame's move and flags. */
    private static final int FIELDS_PER_ENTRY = 8;

    private final @Nullable TokenBucket bucket;
    private final double maxUnconfirmedCount;
    private long unconfirmedCount;

    /** The requests up to the outstanding ping, or -1 if there is none. */
    private long pingedCount = -1;

    /** Creates a pacer without a limit. */
    RequestPacer() {
        bucket = null;
        maxUnconfirmedCount = Double.POSITIVE_INFINITY;
    }

    RequestPacer(RateLimit limit) {
        maxUnconfirmedCount = Math.max(1, limit.getAvailable() / 2 - MARGIN_REQUESTS);
        bucket = new TokenBucket(limit.getPerSecond(), maxUnconfirmedCount);
    }

    boolean canSend(long nowNanos) {
        return bucket == null || (unconfirmedCount < maxUnconfirmedCount && bucket.getBalance(nowNanos) > 0);
    }

    /** Returns whether to ping now, so that the pong arrives before sending must stop. */
    boolean needsPing() {
        return !isPingOutstanding() && unconfirmedCount >= maxUnconfirmedCount / 2;
    }

    /** A pong does not say which ping it answers, so only one may be outstanding. */
    boolean isPingOutstanding() {
        return pingedCount >= 0;
    }

    void recordFrame(ClientFrame frame) {
        int entryCount = 1 + frame.getOpenContainersCount() + frame.getCloseContainersCount();
        int fieldCount = FIELDS_PER_ENTRY * entryCount;
        for (int index = 0; index < frame.getEditsCount(); index++) {
            fieldCount += RequestLimits.countMaxFields(frame.getEdits(index));
        }
        int requestCount = RequestLimits.computeRequestCount(
                frame.getSerializedSize(), fieldCount, frame.getEditsCount(), frame.getOpenContainersCount());
        unconfirmedCount += requestCount;
        if (bucket != null) {
            bucket.consume(requestCount);
        }
        if (frame.getPing()) {
            pingedCount = unconfirmedCount;
        }
    }

    void recordPong() {
        unconfirmedCount -= Math.max(0, pingedCount);
        pingedCount = -1;
    }
}
