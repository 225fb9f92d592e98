package dev.wildhearth.worker.commit;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.ResourceDelta;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Collects executed edits into batches and submits them without waiting for earlier ones. A closed batch waits for the
 * {@linkplain ProbeTracker partition check}.
 *
 * <p>An edit that has waited for a lease has usually passed that check already. It joins the direct batch, which is
 * submitted at once and ahead of all unsubmitted batches. Batches that share a resource keep their order.
 */
public final class CommitPipeline {
    private static final long TARGET_BATCH_BYTES = 1 << 20;
    private static final long MAX_UNCOMMITTED_BYTES = HeapBudget.limitBytes(24 << 20, 16);
    private static final long STALL_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long PROBLEM_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    /** During an outage, further edits join one growing batch instead of forming thousands of small ones. */
    private static final int MAX_SMALL_BATCH_COUNT = 64;

    /** With more batches in flight, commits are slow, and further ones would slow them more. */
    private static final int MAX_BATCH_COUNT_FOR_EARLY_CLOSE = 8;

    private final ArrayDeque<PendingBatch> closedBatches = new ArrayDeque<>();
    private final ArrayDeque<PendingBatch> submittedBatches = new ArrayDeque<>();
    private final WorkerContext worker;
    private final SessionLeases leases;
    private final ProbeTracker probes;
    private final BatchTimer timer;
    private final BatchBuilder openBatch;
    private final BatchBuilder directBatch;
    private long lastBatchNumber;
    private long uncommittedBytes;

    /** The main gateway's requests are in the run queue, and the open batch closes once they have run. */
    private boolean closesAfterBacklog;

    /** The highest probe number that a waiting edit needs. */
    private long requestedProbeNumber;

    public CommitPipeline(WorkerContext worker, SessionLeases leases) {
        this.worker = worker;
        this.leases = leases;
        probes = new ProbeTracker(worker.lockSession(), worker.settings().partitionCheck());
        openBatch = new BatchBuilder(worker, leases, () -> ++lastBatchNumber);
        directBatch = new BatchBuilder(worker, leases, () -> ++lastBatchNumber);
        timer = new BatchTimer(worker, () -> {
            if (countUncommittedBatches() < MAX_SMALL_BATCH_COUNT) {
                closeOpenBatch();
                probes.ensureSent(requestedProbeNumber);
            }
        });
    }

    public boolean isFull() {
        return uncommittedBytes > MAX_UNCOMMITTED_BYTES;
    }

    /** Returns whether a batch has been uncommitted for much longer than a commit takes. */
    public boolean isStalled(long nowNanos) {
        return getOldestBatchAgeNanos(nowNanos) > STALL_TIMEOUT_NANOS;
    }

    /** Returns what has kept a batch or a fence uncommitted for longer than a failover takes. */
    public Optional<String> findProblem(long nowNanos) {
        long fenceWaitNanos = leases.getFenceWaitNanos(nowNanos);
        long ageNanos = Math.max(fenceWaitNanos, getOldestBatchAgeNanos(nowNanos));
        if (ageNanos <= PROBLEM_TIMEOUT_NANOS) {
            return Optional.empty();
        }
        return Optional.of("edits wait for %s: waiting_s=%d"
                .formatted(
                        submittedBatches.isEmpty() && fenceWaitNanos < ageNanos
                                ? "a majority of lock replicas"
                                : "the commit log",
                        TimeUnit.NANOSECONDS.toSeconds(ageNanos)));
    }

    private long getOldestBatchAgeNanos(long nowNanos) {
        PendingBatch oldest = submittedBatches.isEmpty() ? closedBatches.peekFirst() : submittedBatches.getFirst();
        return oldest == null ? 0 : nowNanos - oldest.closeNanos;
    }

    public boolean isEmpty() {
        return uncommittedBytes == 0 && openBatch.isEmpty() && directBatch.isEmpty();
    }

    /** Returns a number that no other edit in the next machine step's batch gets. */
    public int getNextEditNumber() {
        return openBatch.getBatch().edits.size() + 1;
    }

    /** Returns the number of the first probe that covers an edit which arrives now. */
    public long getNextProbeNumber() {
        return probes.getNextNumber();
    }

    /** Overlaps a waiting edit's probe with its wait. Under load, it shares the probe of the open batch. */
    public void requestProbe(long probeNumber) {
        if (!probes.isSent(probeNumber) && mayCloseEarly()) {
            requestedProbeNumber = probeNumber;
            timer.requestEarlyClose();
        }
    }

    /** Adds an edit that has just run. */
    public void addEdit(BatchedEdit edit, List<ResourceChange> changes, ResourceDelta.Cause cause) {
        // A machine step is numbered by its index in the open batch.
        if (cause.playerId() != 0 && tryAdmitToDirectBatch(edit)) {
            directBatch.addEdit(edit, changes, cause);
            if (directBatch.getBatch().getSizeBytes() >= TARGET_BATCH_BYTES) {
                submitBatches();
            }
            return;
        }
        openBatch.addEdit(edit, changes, cause);
        if (openBatch.getBatch().getSizeBytes() >= TARGET_BATCH_BYTES) {
            closeOpenBatch();
        } else if (edit.isDelayed() && mayCloseEarly()) {
            timer.requestEarlyClose();
        } else if (!closesAfterBacklog) {
            timer.requestClose();
        }
    }

    public Duration getBatchInterval() {
        return timer.getInterval();
    }

    /** Closes the open batch when the run queue is next empty, instead of waiting for the timer. */
    public void closeAfterBacklog() {
        closesAfterBacklog = true;
    }

    /** The run queue yields to the event loop. {@code isDrained} is whether nothing in it can run. */
    public void onSliceEnded(boolean isDrained) {
        if (closesAfterBacklog && !openBatch.isEmpty()) {
            if (isDrained) {
                timer.requestCloseForGateway();
            } else {
                timer.requestClose();
            }
        }
        closesAfterBacklog &= !isDrained;
    }

    public void onProbeConfirmed(long probeNumber) {
        probes.onConfirmed(probeNumber);
        submitBatches();
    }

    public void submitBatches() {
        // The direct batch depends on no unsubmitted batch, but those may depend on it.
        if (!directBatch.isEmpty()) {
            closedBatches.addFirst(closeBatch(directBatch));
        }
        while (!closedBatches.isEmpty() && probes.allowsSubmission(closedBatches.getFirst().probeNumber)) {
            PendingBatch batch = closedBatches.removeFirst();
            submittedBatches.add(batch);
            batch.submitNanos = worker.loop().getMonotonicNanos();
            worker.metrics().probeLatency.recordNanos(batch.submitNanos - batch.closeNanos);
            worker.commitStream().submitBatch(batch.takeBatch(worker.loop().getWallClockMillis()));
        }
    }

    public void onBatchAccepted(long position) {
        PendingBatch batch = submittedBatches.removeFirst();
        uncommittedBytes -= batch.getSizeBytes();
        long commitNanos = worker.loop().getMonotonicNanos();
        worker.metrics().commitLatency.recordNanos(commitNanos - batch.closeNanos);
        for (Lease lease : batch.leases) {
            leases.onBatchAccepted(lease, batch.number, position);
        }
        var commit = new BatchedEdit.Commit(position, batch.closeNanos, batch.submitNanos, commitNanos);
        for (BatchedEdit edit : batch.edits) {
            edit.onCommitted(commit);
        }
        worker.metrics().publishEditCounts();
        if (!openBatch.isEmpty()) {
            timer.requestClose();
        }
    }

    /** Aborts every uncommitted edit, and discards each cached copy that may contain one. */
    public void abortBatches() {
        var batches = new ArrayList<>(submittedBatches);
        batches.addAll(closedBatches);
        batches.add(directBatch.closeBatch());
        batches.add(openBatch.closeBatch());
        submittedBatches.clear();
        closedBatches.clear();
        uncommittedBytes = 0;
        for (PendingBatch batch : batches) {
            batch.leases.forEach(leases::onBatchAborted);
            batch.edits.forEach(BatchedEdit::onAborted);
        }
    }

    private boolean tryAdmitToDirectBatch(BatchedEdit edit) {
        if ((directBatch.isEmpty() && !edit.isDelayed())
                || !probes.allowsSubmission(edit.getProbeNumber())
                || dependsOnUnsubmittedBatch(edit.getResources())) {
            return false;
        }
        if (directBatch.isEmpty()) {
            if (!mayCloseEarly() || !timer.tryReserveExtraBatch()) {
                return false;
            }
            worker.loop().execute(this::submitBatches);
        }
        return true;
    }

    /** Disregards the direct batch. */
    private boolean dependsOnUnsubmittedBatch(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            long batchNumber = requireNonNull(leases.findLease(resources.getResourceId(index)))
                    .getUncommittedBatchNumber();
            if (batchNumber == openBatch.getBatch().number
                    || closedBatches.stream().anyMatch(batch -> batch.number == batchNumber)) {
                return true;
            }
        }
        return false;
    }

    private void closeOpenBatch() {
        if (openBatch.isEmpty()) {
            return;
        }
        PendingBatch batch = closeBatch(openBatch);
        probes.ensureSent(batch.probeNumber);
        closedBatches.add(batch);
        timer.updateInterval();
        submitBatches();
    }

    private PendingBatch closeBatch(BatchBuilder builder) {
        PendingBatch batch = builder.closeBatch();
        uncommittedBytes += batch.getSizeBytes();
        return batch;
    }

    private boolean mayCloseEarly() {
        return countUncommittedBatches() < MAX_BATCH_COUNT_FOR_EARLY_CLOSE;
    }

    private int countUncommittedBatches() {
        return closedBatches.size() + submittedBatches.size();
    }
}
