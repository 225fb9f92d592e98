package dev.wildhearth.worker.commit;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Hands a revoked player record over once its last batch is submitted, so that the commit overlaps the handover. The next
 * holder's fence is conditional on that batch. If it overtakes the batch, the next holder's edits are retried, so this
 * happens only while the log answers promptly.
 */
final class EarlyReleaser {
    private static final long MAX_COMMIT_NANOS = Duration.ofMillis(40).toNanos();

    /** More can take longer to send than a handover takes. */
    private static final long MAX_SUBMITTED_BYTES = 64 << 10;

    private final List<Lease> revokedLeases = new ArrayList<>();
    private final SessionLeases leases;
    private final Deque<PendingBatch> submittedBatches;

    EarlyReleaser(SessionLeases leases, Deque<PendingBatch> submittedBatches) {
        this.leases = leases;
        this.submittedBatches = submittedBatches;
    }

    void onRevocationRequested(ResourceId resourceId, long nowNanos) {
        Lease lease = resourceId.isChunk() ? null : leases.findLease(resourceId);
        if (lease != null && lease.isReleasePending()) {
            revokedLeases.add(lease);
            releaseLeases(nowNanos);
        }
    }

    /** Tries once for each revoked lease whose last batch is submitted. */
    void releaseLeases(long nowNanos) {
        if (revokedLeases.isEmpty()) {
            return;
        }
        revokedLeases.removeIf(lease -> !leases.isHeld(lease));
        if (!isLogPrompt(nowNanos)) {
            return;
        }
        for (PendingBatch batch : submittedBatches) {
            List<Lease> dueLeases = revokedLeases.stream()
                    .filter(lease -> lease.getUncommittedBatchNumber() == batch.number)
                    .distinct()
                    .toList();
            revokedLeases.removeAll(dueLeases);
            dueLeases.forEach(lease -> leases.releaseBeforeCommit(lease, requireNonNull(batch.id)));
        }
    }

    private boolean isLogPrompt(long nowNanos) {
        return !submittedBatches.isEmpty()
                && nowNanos - submittedBatches.getFirst().submitNanos <= MAX_COMMIT_NANOS
                && submittedBatches.stream()
                                .mapToLong(PendingBatch::getSizeBytes)
                                .sum()
                        <= MAX_SUBMITTED_BYTES;
    }
}
