package dev.wildhearth.gateway.view;

/**
 * Dates a store's deltas on the gateway's own clock. A reply shows that its log position and all earlier ones were
 * committed by the time of its arrival, so no clocks need to agree.
 */
public final class CommitClock {
    private static final int CAPACITY = 256;

    /** Rings of the latest replies that raised the position. */
    private final long[] positions = new long[CAPACITY];

    private final long[] arrivalNanos = new long[CAPACITY];
    private long replyCount;
    private long deltaCommitNanos;

    /** While a delta is applied, returns a time by which it was committed, if one is known. Otherwise returns 0. */
    public long getDeltaCommitNanos() {
        return deltaCommitNanos;
    }

    void recordReply(long position, long nowNanos) {
        if (replyCount == 0 || position > positions[toIndex(replyCount - 1)]) {
            positions[toIndex(replyCount)] = position;
            arrivalNanos[toIndex(replyCount++)] = nowNanos;
        }
    }

    /** Finds the first retained reply at or after {@code position}. */
    void startDelta(long position) {
        long low = Math.max(0, replyCount - CAPACITY);
        long high = replyCount;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (positions[toIndex(middle)] < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        deltaCommitNanos = low == replyCount ? 0 : arrivalNanos[toIndex(low)];
    }

    void finishDelta() {
        deltaCommitNanos = 0;
    }

    private static int toIndex(long replyNumber) {
        return (int) (replyNumber % CAPACITY);
    }
}
