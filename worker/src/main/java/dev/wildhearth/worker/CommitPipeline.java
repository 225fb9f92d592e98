package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Collects executed edits into batches and submits them without waiting for earlier ones. A closed batch waits for the
 * partition check: a valid session, and a majority's answer to a probe sent after the batch closed.
 */
final class CommitPipeline {
    private static final long TARGET_BATCH_BYTES = 1 << 20;
    private static final long MAX_UNCOMMITTED_BYTES = HeapBudget.limitBytes(24 << 20, 16);
    private static final long STALL_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long PROBLEM_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    /** During an outage, further edits join one growing batch instead of forming thousands of small ones. */
    private static final int MAX_SMALL_BATCH_COUNT = 64;

    /** With more batches in flight, commits are slow, and further ones would slow them more. */
    private static final int MAX_BATCH_COUNT_FOR_EARLY_CLOSE = 3;

    /**
     * Limits all workers together to 8,000 batches per second, however many there are. Each batch costs the log's leader
     * and two lock replicas a request and a reply. See journal/scale.md.
     */
    private static final long BATCH_INTERVAL_NANOS_PER_WORKER = 125_000;

    private final ArrayDeque<PendingBatch> closedBatches = new ArrayDeque<>();
    private final ArrayDeque<PendingBatch> submittedBatches = new ArrayDeque<>();
    private final Services services;
    private final LeaseTable leases;
    private final Pacer closePacer;
    private final DeltaBuffer openDeltas;
    private PendingBatch openBatch = new PendingBatch(1);
    private long uncommittedBytes;
    private long confirmedProbeNumber;

    CommitPipeline(Services services, LeaseTable leases) {
        this.services = services;
        this.leases = leases;
        openDeltas = new DeltaBuffer(services.world().partitionCount());
        closePacer = new Pacer(services.loop(), services.settings().batchInterval(), () -> {
            if (countUncommittedBatches() < MAX_SMALL_BATCH_COUNT) {
                closeBatch();
            }
        });
    }

    boolean isFull() {
        return uncommittedBytes > MAX_UNCOMMITTED_BYTES;
    }

    /** Returns whether a batch has been uncommitted for much longer than a commit takes. */
    boolean isStalled(long nowNanos) {
        return getOldestBatchAgeNanos(nowNanos) > STALL_TIMEOUT_NANOS;
    }

    /** Returns what has kept the oldest batch uncommitted for longer than a failover takes. */
    Optional<String> findProblem(long nowNanos) {
        long ageNanos = getOldestBatchAgeNanos(nowNanos);
        if (ageNanos <= PROBLEM_TIMEOUT_NANOS) {
            return Optional.empty();
        }
        return Optional.of("edits wait for %s: waiting_s=%d"
                .formatted(
                        submittedBatches.isEmpty() ? "a majority of lock replicas" : "the commit log",
                        TimeUnit.NANOSECONDS.toSeconds(ageNanos)));
    }

    private long getOldestBatchAgeNanos(long nowNanos) {
        PendingBatch oldest = submittedBatches.isEmpty() ? closedBatches.peekFirst() : submittedBatches.getFirst();
        return oldest == null ? 0 : nowNanos - oldest.closeNanos;
    }

    boolean isEmpty() {
        return uncommittedBytes == 0 && openBatch.edits.isEmpty();
    }

    /** Returns a number that no other edit in the next edit's batch gets. */
    int getNextEditNumber() {
        return openBatch.edits.size() + 1;
    }

    /**
     * Adds an edit that has just run. All its resources are guarded, also those that it only read, so even a rejection
     * is answered only once the state behind it is committed.
     */
    void addEdit(PendingEdit edit, List<ResourceChange> changes, ResourceDelta.Cause cause) {
        ResourceSet resources = edit.getResources();
        if (openBatch.edits.isEmpty()) {
            openBatch.openNanos = services.loop().getMonotonicNanos();
        }
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = requireNonNull(leases.findLease(resources.getResourceId(index)));
            openBatch.addGuard(lease);
            lease.chargeLoads(edit);
            leases.getCache().recordUse(lease, resources.needsBlocks(index), openBatch.openNanos);
        }
        for (ResourceChange change : changes) {
            Resource resource = change.resource();
            Lease lease = requireNonNull(leases.findLease(resource.getId()));
            resource.advanceVersion(change.mutations());
            var delta = new ResourceDelta(
                    resource.getId(), resource.getVersion(), lease.getToken(), cause, change.mutations());
            openBatch.recordWrite(lease, openDeltas.addDelta(lease.partition, delta));
        }
        openBatch.addEdit(edit);
        if (openBatch.getSizeBytes() >= TARGET_BATCH_BYTES) {
            closeBatch();
        } else if (edit.isDelayed() && countUncommittedBatches() < MAX_BATCH_COUNT_FOR_EARLY_CLOSE) {
            closePacer.requestEarlyRun(computeMinBatchInterval());
        } else {
            closePacer.requestRun();
        }
    }

    void onProbeConfirmed(long probeNumber) {
        confirmedProbeNumber = Math.max(confirmedProbeNumber, probeNumber);
        submitBatches();
    }

    void submitBatches() {
        while (!closedBatches.isEmpty()
                && closedBatches.getFirst().probeNumber <= confirmedProbeNumber
                && services.lockSession().isValid()) {
            PendingBatch batch = closedBatches.removeFirst();
            submittedBatches.add(batch);
            batch.submitNanos = services.loop().getMonotonicNanos();
            services.metrics().probeLatency.recordNanos(batch.submitNanos - batch.closeNanos);
            services.commitStream().submitBatch(batch.takeBatch(services.loop().getWallClockMillis()));
        }
    }

    void onBatchAccepted(long position) {
        PendingBatch batch = submittedBatches.removeFirst();
        uncommittedBytes -= batch.getSizeBytes();
        long commitNanos = services.loop().getMonotonicNanos();
        services.metrics().commitLatency.recordNanos(commitNanos - batch.closeNanos);
        for (Lease lease : batch.leases) {
            if (lease.needsTerrain) {
                // The batch may have set blocks, which a later read of evicted terrain must include.
                lease.minReadPosition = position;
            }
            if (lease.uncommittedBatchNumber == batch.number) {
                lease.uncommittedBatchNumber = 0;
                leases.releaseIfDue(lease);
            }
        }
        for (PendingEdit edit : batch.edits) {
            edit.traceCommit(batch.closeNanos, batch.submitNanos, commitNanos);
            edit.onCommitted(position);
        }
        services.metrics().publishEditCounts();
        if (!openBatch.edits.isEmpty()) {
            closePacer.requestRun();
        }
    }

    /** Aborts every uncommitted edit, and discards each cached copy that may contain one. */
    void abortBatches() {
        var batches = new ArrayList<>(submittedBatches);
        batches.addAll(closedBatches);
        batches.add(takeOpenBatch());
        submittedBatches.clear();
        closedBatches.clear();
        uncommittedBytes = 0;
        for (PendingBatch batch : batches) {
            for (Lease lease : batch.leases) {
                lease.uncommittedBatchNumber = 0;
                leases.invalidateLease(lease);
            }
            batch.edits.forEach(PendingEdit::onAborted);
        }
    }

    private void closeBatch() {
        if (openBatch.edits.isEmpty()) {
            return;
        }
        openBatch.closeNanos = services.loop().getMonotonicNanos();
        if (services.settings().partitionCheck() == WorkerSettings.PartitionCheck.PROBE) {
            openBatch.probeNumber = services.lockSession().sendProbe();
        }
        uncommittedBytes += openBatch.getSizeBytes();
        closedBatches.add(takeOpenBatch());
        closePacer.setMinInterval(
                Collections.max(List.of(services.settings().batchInterval(), computeMinBatchInterval())));
        submitBatches();
    }

    private PendingBatch takeOpenBatch() {
        PendingBatch batch = openBatch;
        batch.deltas = openDeltas.drainDeltas();
        openBatch = new PendingBatch(batch.number + 1);
        return batch;
    }

    private int countUncommittedBatches() {
        return closedBatches.size() + submittedBatches.size();
    }

    private Duration computeMinBatchInterval() {
        return Duration.ofNanos(BATCH_INTERVAL_NANOS_PER_WORKER
                * services.placement().getLiveWorkers().size());
    }
}
