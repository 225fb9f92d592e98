package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.ResourceDelta;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Executed edits and the leases that they used, from the first edit until the commit log answers. */
final class PendingBatch {
    /** Upper bound on an encoded guard, and a stand-in for the memory of an edit that writes nothing. */
    private static final int OVERHEAD_BYTES = 40;

    final List<PendingEdit> edits = new ArrayList<>();
    final List<Lease> leases = new ArrayList<>();

    long closeNanos;
    /** The probe that must be confirmed before submission; 0 if none is needed. */
    long probeNumber;

    private final LongArrayList expectedVersions = new LongArrayList();
    private final IntArrayList writeCounts = new IntArrayList();
    private final Int2ObjectMap<ByteWriter> deltasByPartition = new Int2ObjectOpenHashMap<>();
    private long sizeBytes;

    void addEdit(PendingEdit edit) {
        edits.add(edit);
        sizeBytes += OVERHEAD_BYTES;
    }

    /** Makes the batch conditional on the lease's token, and on the version before this batch's first write. */
    void addGuard(Lease lease) {
        if (!equals(lease.uncommittedBatch)) {
            lease.uncommittedBatch = this;
            lease.guardIndex = leases.size();
            leases.add(lease);
            expectedVersions.add(requireNonNull(lease.resource).getVersion());
            writeCounts.add(0);
            sizeBytes += OVERHEAD_BYTES;
        }
    }

    /** Adds a change to a resource that already has a guard. */
    void addDelta(Lease lease, ResourceDelta delta) {
        writeCounts.set(lease.guardIndex, writeCounts.getInt(lease.guardIndex) + 1);
        ByteWriter writer = deltasByPartition.computeIfAbsent(lease.partition, _ -> new ByteWriter(128));
        int previousSize = writer.size();
        ResourceDelta.CODEC.write(writer, delta);
        sizeBytes += writer.size() - previousSize;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    Batch toBatch(long wallClockMillis) {
        var guards = new ArrayList<Batch.Guard>(leases.size());
        for (int index = 0; index < leases.size(); index++) {
            Lease lease = leases.get(index);
            guards.add(new Batch.Guard(
                    lease.resourceId,
                    requireNonNull(lease.token),
                    expectedVersions.getLong(index),
                    writeCounts.getInt(index)));
        }
        var partitions = new ArrayList<Batch.PartitionDeltas>(deltasByPartition.size());
        for (Int2ObjectMap.Entry<ByteWriter> entry : deltasByPartition.int2ObjectEntrySet()) {
            partitions.add(new Batch.PartitionDeltas(
                    entry.getIntKey(), entry.getValue().toByteArray()));
        }
        return new Batch(wallClockMillis, guards, partitions);
    }
}
