package dev.wildhearth.gateway.view;

import dev.wildhearth.gateway.limit.TokenBucket;

/**
 * The snapshot bytes that one connection may send per flush. The allowance doubles while the connection drains it and
 * halves when it does not, so replies and deltas find a short queue on any link.
 */
final class SnapshotBudget {
    private static final int MIN_ALLOWANCE_BYTES = 4 << 10;
    private static final int INITIAL_ALLOWANCE_BYTES = 64 << 10;

    /** A queue of at most this size counts as drained. */
    private static final int DRAINED_QUEUE_BYTES = 8 << 10;

    /** The backlog, apart from snapshots, above which changes are dropped. */
    private static final int MAX_BACKLOG_BYTES = 64 << 10;

    private final TokenBucket gatewayBudget;
    private final long intervalNanos;
    private final long maxAllowanceBytes;
    private long allowanceBytes;
    private long remainingBytes;
    private long nextRefillNanos;

    SnapshotBudget(ViewSettings settings, TokenBucket gatewayBudget) {
        this.gatewayBudget = gatewayBudget;
        intervalNanos = settings.flushDelay().toNanos();
        maxAllowanceBytes =
                settings.playerSnapshotBytesPerSecond() * settings.flushDelay().toMillis() / 1000;
        allowanceBytes = INITIAL_ALLOWANCE_BYTES;
        remainingBytes = allowanceBytes;
    }

    void refill(long queuedBytes, long nowNanos) {
        if (nowNanos < nextRefillNanos) {
            return;
        }
        nextRefillNanos = nowNanos + intervalNanos;
        if (queuedBytes > DRAINED_QUEUE_BYTES) {
            allowanceBytes = Math.max(MIN_ALLOWANCE_BYTES, allowanceBytes / 2);
            remainingBytes = 0;
        } else {
            allowanceBytes = Math.min(maxAllowanceBytes, remainingBytes < 0 ? 2 * allowanceBytes : allowanceBytes);
            remainingBytes = allowanceBytes;
        }
    }

    boolean hasRemaining() {
        return remainingBytes > 0;
    }

    boolean allowsBulkLoad(long nowNanos) {
        return gatewayBudget.getBalance(nowNanos) > 0;
    }

    boolean isCongested(long queuedBytes) {
        return queuedBytes > maxAllowanceBytes + MAX_BACKLOG_BYTES;
    }

    void consume(int byteCount) {
        remainingBytes -= byteCount;
        gatewayBudget.consume(byteCount);
    }
}
