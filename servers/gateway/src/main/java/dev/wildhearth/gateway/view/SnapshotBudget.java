package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.limit.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot bytes that one connection may send per interval of {@link LoadScheduler}. The allowance doubles while the
 * socket drains it within one interval and halves when it does not, which bounds the gateway's own queue. A batch is
 * also limited to the capacity of the link behind the socket.
 */
final class SnapshotBudget {
    private static final int MIN_ALLOWANCE_BYTES = 4 << 10;
    private static final int INITIAL_ALLOWANCE_BYTES = 80 << 10;
    private static final int TYPICAL_SNAPSHOT_BYTES = 5 << 10;
    private static final int MIN_PREFETCH_CHUNKS = 32;
    private static final int MAX_PREFETCH_CHUNKS = 96;
    /** A queue of at most this size counts as drained. */
    private static final int DRAINED_QUEUE_BYTES = 8 << 10;
    /** The backlog, apart from snapshots, above which the socket is congested. */
    private static final int MAX_BACKLOG_BYTES = 64 << 10;
    /** The share of the gateway's rate that loads of whole views get even if walking players need all of it. */
    private static final double RESERVED_BULK_FRACTION = 0.25;
    /** The burst of the gateway's budget. It bounds how long snapshots occupy the I/O threads at a time. */
    private static final double BURST_SECONDS = 0.004;

    /** The budgets that all connections of a gateway share. */
    record Shared(TokenBucket total, TokenBucket bulkReserve) {
        Shared(double bytesPerSecond) {
            this(createBucket(bytesPerSecond), createBucket(RESERVED_BULK_FRACTION * bytesPerSecond));
        }

        private static TokenBucket createBucket(double bytesPerSecond) {
            return new TokenBucket(bytesPerSecond, bytesPerSecond * BURST_SECONDS);
        }
    }

    private final Shared shared;
    private final long maxAllowanceBytes;
    private long allowanceBytes = INITIAL_ALLOWANCE_BYTES;
    /** An upper bound on the snapshots in the connection's queue. */
    private long queuedSnapshotBytes;

    private long remainingBytes = INITIAL_ALLOWANCE_BYTES;
    private long remainingLinkBytes = Long.MAX_VALUE;

    /** Whether the link has limited a batch of this interval, so that the allowance could not be used up. */
    private boolean wasLinkLimiting;

    private long lastRefillNanos;
    private long batchNanos;
    /** The bucket that admitted the current batch. Only its balance may become negative by more than a snapshot. */
    private @Nullable TokenBucket chargedBucket;

    private int undrainedRefillCount;

    /** Until its view is complete again, a connection that was congested keeps no backlog ahead of its replies. */
    private boolean wasCongested;

    SnapshotBudget(ViewSettings settings, Shared shared) {
        this.shared = shared;
        maxAllowanceBytes = settings.playerSnapshotBytesPerSecond() * LoadScheduler.INTERVAL.toMillis() / 1000;
    }

    void refill(long queuedBytes, long nowNanos) {
        long elapsedIntervals =
                nowNanos / LoadScheduler.INTERVAL.toNanos() - lastRefillNanos / LoadScheduler.INTERVAL.toNanos();
        if (elapsedIntervals == 0) {
            return;
        }
        lastRefillNanos = nowNanos;
        undrainedRefillCount = queuedBytes > DRAINED_QUEUE_BYTES ? undrainedRefillCount + 1 : 0;
        if (undrainedRefillCount > 0) {
            // One frame that drains slowly halves the allowance once, however many intervals it takes.
            allowanceBytes =
                    undrainedRefillCount == 1 ? Math.max(MIN_ALLOWANCE_BYTES, allowanceBytes / 2) : allowanceBytes;
            remainingBytes = 0;
        } else {
            boolean canIncrease = (remainingBytes < 0 || wasLinkLimiting)
                    && (elapsedIntervals <= 2 || allowanceBytes <= INITIAL_ALLOWANCE_BYTES);
            allowanceBytes = Math.min(maxAllowanceBytes, canIncrease ? 2 * allowanceBytes : allowanceBytes);

            // A snapshot can exceed the allowance, and that excess counts against the configured rate.
            remainingBytes = Math.min(allowanceBytes, remainingBytes + elapsedIntervals * maxAllowanceBytes);
        }
        wasLinkLimiting = false;
    }

    /** Limits the next batch. */
    void setLinkCapacity(long capacityBytes) {
        remainingLinkBytes = capacityBytes;
    }

    boolean isLinkCapacityExhausted() {
        return remainingLinkBytes <= 0;
    }

    /** The link may be slower by the next load, if only because TCP restarts after an idle period. */
    void finishLoad() {
        allowanceBytes = Math.min(allowanceBytes, INITIAL_ALLOWANCE_BYTES);
        wasCongested = false;
    }

    /**
     * Returns whether a flush may send snapshots. Only loads of whole views wait for the gateway's budget, and then use their
     * whole allowance, since a flush for each single chunk would occupy the event loop.
     */
    boolean tryStartBatch(boolean isBulkLoad, long nowNanos) {
        batchNanos = nowNanos;
        boolean hasTotal = shared.total().getBalance(nowNanos) > 0;
        boolean hasReserve = shared.bulkReserve().getBalance(nowNanos) > 0;
        chargedBucket = !isBulkLoad ? null : hasTotal ? shared.total() : shared.bulkReserve();
        return remainingBytes > 0 && (!isBulkLoad || hasTotal || hasReserve);
    }

    boolean hasRemaining() {
        return remainingBytes > 0 && remainingLinkBytes > 0;
    }

    /** Returns how many unsent chunks to fetch: as many as the next allowance can take. */
    int getPrefetchCount() {
        return Math.clamp(2 * allowanceBytes / TYPICAL_SNAPSHOT_BYTES, MIN_PREFETCH_CHUNKS, MAX_PREFETCH_CHUNKS);
    }

    /** Returns whether flushing the connection in every interval would be of no use. */
    boolean isLinkSlow() {
        return undrainedRefillCount > 2;
    }

    /** Returns whether no changes may be written at {@code queuedBytes}, and records it if so. */
    boolean detectCongestion(long queuedBytes) {
        queuedSnapshotBytes = Math.min(queuedSnapshotBytes, queuedBytes);
        boolean isCongested =
                queuedBytes > queuedSnapshotBytes + (wasCongested ? DRAINED_QUEUE_BYTES : MAX_BACKLOG_BYTES);
        wasCongested |= isCongested;
        return isCongested;
    }

    /** Keeps a snapshot from counting as a backlog, which would drop the changes behind it and cause another snapshot. */
    void recordQueuedSnapshot(int byteCount) {
        queuedSnapshotBytes += byteCount;
    }

    void consume(int byteCount) {
        remainingBytes -= byteCount;
        remainingLinkBytes -= byteCount;
        wasLinkLimiting |= remainingLinkBytes <= 0;
        recordQueuedSnapshot(byteCount);
        chargeBucket(shared.total(), byteCount);
        if (chargedBucket != null) {
            chargeBucket(shared.bulkReserve(), byteCount);
        }
    }

    private void chargeBucket(TokenBucket bucket, int byteCount) {
        if (bucket.equals(chargedBucket) || bucket.getBalance(batchNanos) > 0) {
            bucket.consume(byteCount);
        }
    }
}
