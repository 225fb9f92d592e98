package dev.wildhearth.worker.commit;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Executed edits and the leases that they used, from the first edit until the commit log answers. */
final class PendingBatch {
    /** Upper bound on an encoded guard, and a stand-in for the memory of an edit that writes nothing. */
    private static final int OVERHEAD_BYTES = 40;

    /** The memory that an edit keeps for each resource that it has used. */
    private static final int RESOURCE_BYTES = 16;

    /** Positive, and unique in the session. */
    final long number;

    final List<BatchedEdit> edits = new ArrayList<>();
    final List<Lease> leases = new ArrayList<>();

    long openNanos;
    long closeNanos;
    long submitNanos;

    /** The wall clock after the batch's edits ran, and before its probe was sent. */
    long closeWallClockMillis;

    /** Present from the close until the submission. */
    List<Batch.PartitionDeltas> deltas = List.of();
    /** The probe that must be confirmed before submission. */
    long probeNumber;

    // The guards. Ids and tokens are copied, because the leases leave the CPU cache before the submission.
    private final LongArrayList resourceIds = new LongArrayList();
    private final LongArrayList tokens = new LongArrayList();
    private final LongArrayList expectedVersions = new LongArrayList();
    private final IntArrayList writeCounts = new IntArrayList();

    private long sizeBytes;
    private long changedResourceBytes;

    PendingBatch(long number) {
        this.number = number;
    }

    void addEdit(BatchedEdit edit) {
        edits.add(edit);
        sizeBytes += OVERHEAD_BYTES
                + (long) RESOURCE_BYTES * edit.getResources().size()
                + edit.getOutput().estimateBytes();
    }

    /** Makes the batch conditional on the lease's token, and on the version before this batch's first write. */
    void addGuard(Lease lease) {
        if (lease.getUncommittedBatchNumber() != number) {
            lease.recordGuard(number, leases.size());
            leases.add(lease);
            resourceIds.add(lease.getResourceId().value());
            tokens.add(lease.getToken().value());
            expectedVersions.add(requireNonNull(lease.findResource()).getVersion());
            writeCounts.add(0);
            sizeBytes += OVERHEAD_BYTES;
        }
    }

    /** Counts a change to a resource that already has a guard. */
    void recordWrite(Lease lease, int deltaBytes) {
        if (writeCounts.getInt(lease.getGuardIndex()) == 0) {
            changedResourceBytes += requireNonNull(lease.findResource()).estimateHeapBytes();
        }
        writeCounts.set(lease.getGuardIndex(), writeCounts.getInt(lease.getGuardIndex()) + 1);
        sizeBytes += deltaBytes;
    }

    /** Returns the loaded size of the resources that the batch changes. */
    long getChangedResourceBytes() {
        return changedResourceBytes;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the batch to submit, and gives up its deltas. */
    Batch takeBatch() {
        var guards = new ArrayList<Batch.Guard>(leases.size());
        for (int index = 0; index < leases.size(); index++) {
            guards.add(new Batch.Guard(
                    new ResourceId(resourceIds.getLong(index)),
                    new FencingToken(tokens.getLong(index)),
                    expectedVersions.getLong(index),
                    writeCounts.getInt(index)));
        }
        var batch = new Batch(closeWallClockMillis, guards, deltas);
        deltas = List.of();
        return batch;
    }
}
