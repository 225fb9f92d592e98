package dev.wildhearth.worker.commit;

import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Collects executed edits into batches and submits them without waiting for earlier ones. A closed batch is submitted
 * once the session is valid and a majority of lock replicas has answered a probe that was sent after its edits ran.
 */
public final class CommitPipeline {
    private static final long TARGET_BATCH_BYTES = 1 << 20;

    /** A store applies a batch atomically, so it holds all of its changed resources in memory, however small the deltas are. */
    private static final long TARGET_CHANGED_RESOURCE_BYTES = 16 << 20;

    private static final long MAX_UNCOMMITTED_BYTES = HeapBudget.limitBytes(24 << 20, 16);
    private static final long STALL_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long PROBLEM_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    /** During an outage, further edits join one growing batch instead of forming thousands of small ones. */
    private static final int MAX_SMALL_BATCH_COUNT = 64;

    /** With more batches in flight, commits are slow, and further ones would slow them more. */
    private static final int MAX_BATCH_COUNT_FOR_EARLY_CLOSE = 8;

    /**
     * Limits all workers together to 16,000 timed batches per second, and to 8,000 once commits are slow. Each batch costs the
     * log's leader and two lock replicas a request and a reply. See journal/design/scale.md.
     */
    private static final long BATCH_INTERVAL_NANOS_PER_WORKER = 62_500;

    private final ArrayDeque<PendingBatch> closedBatches = new ArrayDeque<>();
    private final ArrayDeque<PendingBatch> submittedBatches = new ArrayDeque<>();
    private final WorkerContext worker;
    private final SessionLeases leases;
    private final Pacer pacer;
    private final BatchBuilder openBatch;
    private long uncommittedBytes;
    private long confirmedProbeNumber;

    public CommitPipeline(WorkerContext worker, SessionLeases leases) {
        this.worker = worker;
        this.leases = leases;
        openBatch = new BatchBuilder(worker, leases);
        pacer = new Pacer(worker.loop(), worker.settings().batchInterval(), this::closeDueBatch)
                .withName("worker_batch")
                .withElasticInterval();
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
        return uncommittedBytes == 0 && openBatch.isEmpty();
    }

    /** Returns a number that no other edit in the next machine step's batch gets. */
    public int getNextEditNumber() {
        return openBatch.getBatch().edits.size() + 1;
    }

    /** Adds an edit that commits together with the next one, which the caller must pass to {@link #addEdit} at once. */
    public void addPrecedingEdit(BatchedEdit edit, List<ResourceChange> changes, ResourceDelta.Cause cause) {
        openBatch.addEdit(edit, changes, cause);
    }

    /** Adds an edit that has just run. */
    public void addEdit(BatchedEdit edit, List<ResourceChange> changes, ResourceDelta.Cause cause) {
        openBatch.addEdit(edit, changes, cause);
        if (openBatch.getBatch().getSizeBytes() >= TARGET_BATCH_BYTES
                || openBatch.getBatch().getChangedResourceBytes() >= TARGET_CHANGED_RESOURCE_BYTES) {
            closeOpenBatch();
        } else if (edit.isDelayed()) {
            requestEarlyClose();
        } else {
            pacer.requestRun();
        }
    }

    /** Closes the open batch early if it delays the release of {@code resourceId}. */
    public void onRevocationRequested(ResourceId resourceId) {
        Lease lease = leases.findLease(resourceId);
        if (lease != null && lease.getUncommittedBatchNumber() == openBatch.getBatch().number) {
            requestEarlyClose();
        }
    }

    public void onProbeConfirmed(long probeNumber) {
        confirmedProbeNumber = Math.max(confirmedProbeNumber, probeNumber);
        submitBatches();
    }

    public void submitBatches() {
        while (!closedBatches.isEmpty()
                && closedBatches.getFirst().probeNumber <= confirmedProbeNumber
                && worker.lockSession().isValid()) {
            PendingBatch batch = closedBatches.removeFirst();
            submittedBatches.add(batch);
            batch.submitNanos = worker.loop().getMonotonicNanos();
            worker.metrics().probeLatency.recordNanos(batch.submitNanos - batch.closeNanos);
            worker.commitStream().submitBatch(batch.takeBatch());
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
        if (countUncommittedBatches() == 0) {
            pacer.recordAnswer();
        }
        if (!openBatch.isEmpty()) {
            pacer.requestRun();
        }
    }

    /** Aborts every uncommitted edit, and discards each cached copy that may contain one. */
    public void abortBatches() {
        var batches = new ArrayList<>(submittedBatches);
        batches.addAll(closedBatches);
        batches.add(openBatch.closeBatch());
        submittedBatches.clear();
        closedBatches.clear();
        uncommittedBytes = 0;
        pacer.recordAnswer();
        for (PendingBatch batch : batches) {
            batch.leases.forEach(leases::onBatchAborted);
            batch.edits.forEach(BatchedEdit::onAborted);
        }
    }

    private void closeDueBatch() {
        if (countUncommittedBatches() < MAX_SMALL_BATCH_COUNT) {
            closeOpenBatch();
        }
    }

    private void closeOpenBatch() {
        if (openBatch.isEmpty()) {
            return;
        }
        PendingBatch batch = openBatch.closeBatch();
        uncommittedBytes += batch.getSizeBytes();
        batch.probeNumber = worker.lockSession().sendProbe();
        closedBatches.add(batch);
        pacer.awaitAnswer();
        pacer.setMinInterval(Duration.ofNanos(Math.max(
                worker.settings().batchInterval().toNanos(),
                BATCH_INTERVAL_NANOS_PER_WORKER
                        * worker.placement().getLiveWorkers().size())));
        submitBatches();
    }

    private void requestEarlyClose() {
        if (countUncommittedBatches() < MAX_BATCH_COUNT_FOR_EARLY_CLOSE) {
            pacer.requestUrgentRun();
        } else {
            pacer.requestRun();
        }
    }

    private int countUncommittedBatches() {
        return closedBatches.size() + submittedBatches.size();
    }
}
