package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;
import java.util.function.LongSupplier;

/** Adds the guards and deltas of executed edits to one batch after another. */
final class BatchBuilder {
    private final Services services;
    private final LeaseTable leases;
    private final LongSupplier numberGenerator;
    private final DeltaBuffer deltas;
    private PendingBatch batch;

    BatchBuilder(Services services, LeaseTable leases, LongSupplier numberGenerator) {
        this.services = services;
        this.leases = leases;
        this.numberGenerator = numberGenerator;
        deltas = new DeltaBuffer(services.world().partitionCount());
        batch = new PendingBatch(numberGenerator.getAsLong());
    }

    PendingBatch getBatch() {
        return batch;
    }

    boolean isEmpty() {
        return batch.edits.isEmpty();
    }

    /**
     * Adds an edit that has just run. All its resources are guarded, also those that it only read, so even a rejection
     * is answered only once the state behind it is committed.
     */
    void addEdit(PendingEdit edit, long probeNumber, List<ResourceChange> changes, ResourceDelta.Cause cause) {
        ResourceSet resources = edit.getResources();
        if (isEmpty()) {
            batch.openNanos = services.loop().getMonotonicNanos();
        }
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = requireNonNull(leases.findLease(resources.getResourceId(index)));
            batch.addGuard(lease);
            lease.chargeLoads(edit);
            leases.getCache().recordUse(lease, resources.needsBlocks(index), batch.openNanos);
        }
        for (ResourceChange change : changes) {
            Resource resource = change.resource();
            Lease lease = requireNonNull(leases.findLease(resource.getId()));
            resource.advanceVersion(change.mutations());
            var delta = new ResourceDelta(
                    resource.getId(), resource.getVersion(), lease.getToken(), cause, change.mutations());
            batch.recordWrite(lease, deltas.addDelta(lease.partition, delta));
        }
        batch.addEdit(edit);
        batch.probeNumber = Math.max(batch.probeNumber, probeNumber);
    }

    /** Returns the current batch, and starts the next. */
    PendingBatch closeBatch() {
        PendingBatch closedBatch = batch;
        closedBatch.closeNanos = services.loop().getMonotonicNanos();
        closedBatch.deltas = deltas.drainDeltas();
        batch = new PendingBatch(numberGenerator.getAsLong());
        return closedBatch;
    }
}
