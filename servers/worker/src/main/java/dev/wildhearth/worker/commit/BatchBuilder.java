package dev.wildhearth.worker.commit;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.OldValues;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;

/** Adds the guards and deltas of executed edits to one batch after another. */
final class BatchBuilder {
    private final WorkerContext worker;
    private final SessionLeases leases;
    private final DeltaBuffer deltas;
    private final AuditChainSelector chains;
    private final ByteWriter oldValueBuffer = ByteWriter.createGatheringWriter();
    private PendingBatch batch = new PendingBatch(1);

    BatchBuilder(WorkerContext worker, SessionLeases leases) {
        this.worker = worker;
        this.leases = leases;
        chains = new AuditChainSelector(worker.ruleInputs().clusterVersion());
        deltas = new DeltaBuffer(worker.world().partitionCount());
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
    void addEdit(BatchedEdit edit, List<ResourceChange> changes, ResourceDelta.Cause cause) {
        ResourceSet resources = edit.getResources();
        if (isEmpty()) {
            batch.openNanos = worker.loop().getMonotonicNanos();
        }
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = requireNonNull(leases.findLease(resources.getResourceId(index)));
            batch.addGuard(lease);
            edit.chargeLoads(lease);
            leases.getCache().recordUse(lease, resources.needsBlocks(index), batch.openNanos);
        }
        for (ResourceChange change : changes) {
            Resource resource = change.resource();
            Lease lease = requireNonNull(leases.findLease(resource.getId()));
            long previousBlockVersion = resource instanceof Chunk chunk ? chunk.getBlockVersion() : 0;
            change.recordInstallations(cause.playerId());
            boolean usesMachineChain = chains.selectsMachineChain(resource.getId(), cause);
            if (usesMachineChain) {
                change.recordStepWrites();
            }
            resource.advanceVersion(change.mutations());
            var delta = new ResourceDelta(
                    resource.getId(),
                    resource.getVersion(),
                    lease.getToken(),
                    cause,
                    change.mutations(),
                    OldValues.encodeInverses(change.mutations(), change.inverses(), oldValueBuffer));
            int byteCount = deltas.addDelta(lease.getPartition(), delta, usesMachineChain);
            chains.recordDelta(delta, byteCount);
            batch.recordWrite(lease, byteCount);
            edit.recordDelta(delta, previousBlockVersion, byteCount);
        }
        batch.addEdit(edit);
    }

    /** Returns the current batch, and starts the next. */
    PendingBatch closeBatch() {
        PendingBatch closedBatch = batch;
        closedBatch.closeNanos = worker.loop().getMonotonicNanos();
        closedBatch.closeWallClockMillis = worker.loop().getWallClockMillis();
        closedBatch.deltas = deltas.drainDeltas();
        batch = new PendingBatch(closedBatch.number + 1);
        return closedBatch;
    }
}
