package dev.wildhearth.checker;

import dev.wildhearth.checker.format.StorageRecord.Commit;
import dev.wildhearth.checker.format.StorageRecord.Delta;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds batches that a worker closed, and the log committed, while that worker was cut off from a lock majority. This
 * covers resent edits, machine steps and block updates, whose time of execution no client knows. The log commits in position
 * order, so a batch was committed before any reply to an edit at its position or a later one. Thread-safe.
 */
final class BatchChecker {
    /** {@code replyMillis} is the earliest reply to an edit from this batch's position up to the next such batch's. */
    private record IsolatedBatch(Commit commit, long token, long closeMillis, AtomicLong replyMillis) {}

    private final NavigableMap<Long, IsolatedBatch> batchesByPosition = new ConcurrentSkipListMap<>();
    private final LeaseChecker leases;

    BatchChecker(LeaseChecker leases) {
        this.leases = leases;
    }

    /** Registers the batch of {@code delta}. All calls precede those of {@link #registerReply}. */
    void registerBatch(Delta delta, long closeMillis) {
        if (leases.findIsolatedHolder(delta.token(), closeMillis, closeMillis).isPresent()) {
            batchesByPosition.putIfAbsent(
                    delta.commit().position(),
                    new IsolatedBatch(delta.commit(), delta.token(), closeMillis, new AtomicLong(Long.MAX_VALUE)));
        }
    }

    /** A client had received the outcome that is stored at {@code position} by {@code resolvedMillis}. */
    void registerReply(long position, long resolvedMillis) {
        Map.Entry<Long, IsolatedBatch> entry = batchesByPosition.floorEntry(position);
        if (entry != null) {
            entry.getValue().replyMillis().accumulateAndGet(resolvedMillis, Math::min);
        }
    }

    void checkBatches(Findings findings) {
        long maxCommitMillis = Long.MAX_VALUE;
        for (IsolatedBatch batch : batchesByPosition.descendingMap().values()) {
            maxCommitMillis = Math.min(maxCommitMillis, batch.replyMillis().get());
            if (maxCommitMillis < Long.MAX_VALUE) {
                checkBatch(batch, maxCommitMillis, findings);
            }
        }
    }

    private void checkBatch(IsolatedBatch batch, long maxCommitMillis, Findings findings) {
        leases.findIsolatedHolder(batch.token(), batch.closeMillis(), maxCommitMillis)
                .ifPresent(worker -> findings.addViolation(
                        Invariant.NO_ISOLATED_SAVES,
                        "batch was closed and committed while its worker was cut off: worker=%s closeMillis=%d maxCommitMillis=%d commit=%s"
                                .formatted(worker, batch.closeMillis(), maxCommitMillis, batch.commit())));
    }
}
