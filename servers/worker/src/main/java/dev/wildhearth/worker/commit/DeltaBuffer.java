package dev.wildhearth.worker.commit;

import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.ResourceDelta;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Encodes the open batch's deltas into one reused buffer, and groups them by partition when the batch closes. */
final class DeltaBuffer {
    private final ByteWriter encodings = ByteWriter.createGatheringWriter();

    // One element for each delta.
    private final IntArrayList partitions = new IntArrayList();
    private final IntArrayList lengths = new IntArrayList();

    /** By partition: the bytes that it has in {@link #encodings}. */
    private final int[] byteCounts;

    /** Empty between drains. It is reused, because it is larger than a usual batch. */
    private final byte[][] deltasByPartition;

    DeltaBuffer(int partitionCount) {
        deltasByPartition = new byte[partitionCount][];
        byteCounts = new int[partitionCount];
    }

    /** Returns the length of the encoding. */
    int addDelta(int partition, ResourceDelta delta, boolean isForMachineChain) {
        int startOffset = encodings.size();
        if (isForMachineChain) {
            delta.writeForMachineChain(encodings);
        } else {
            ResourceDelta.CODEC.write(encodings, delta);
        }
        int length = encodings.size() - startOffset;
        partitions.add(partition);
        lengths.add(length);
        byteCounts[partition] += length;
        return length;
    }

    /** Removes and returns all deltas. Those of one partition keep their order. */
    List<Batch.PartitionDeltas> drainDeltas() {
        var groups = new ArrayList<Batch.PartitionDeltas>();
        int offset = encodings.size();
        for (int index = partitions.size() - 1; index >= 0; index--) {
            int partition = partitions.getInt(index);
            int length = lengths.getInt(index);
            if (deltasByPartition[partition] == null) {
                deltasByPartition[partition] = new byte[byteCounts[partition]];
                groups.add(new Batch.PartitionDeltas(partition, deltasByPartition[partition]));
            }
            offset -= length;
            byteCounts[partition] -= length;
            encodings.copyRange(offset, deltasByPartition[partition], byteCounts[partition], length);
        }
        groups.forEach(group -> deltasByPartition[group.partition()] = null);
        encodings.clear();
        partitions.clear();
        lengths.clear();
        return groups;
    }
}
