package dev.wildhearth.cluster.log;

import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.List;

/**
 * Edits that the commit log accepts or refuses as a whole. An accepted batch gets the next log position.
 *
 * @param wallClockMillis the worker's time when it closed the batch, for the audit trail only
 * @param guards one for each resource that the edits read or wrote
 * @param partitions at most one for each partition
 */
public record Batch(long wallClockMillis, List<Guard> guards, List<PartitionDeltas> partitions) {
    /**
     * Requires a fence entry with exactly {@code token} and, if the log knows the version, {@code expectedVersion}.
     *
     * @param writeCount versions that the batch adds; 0 if it only reads the resource
     */
    public record Guard(ResourceId resourceId, FencingToken token, long expectedVersion, int writeCount) {}

    /** Concatenated encodings of {@code ResourceDelta}, in execution order. The log does not decode them. */
    public record PartitionDeltas(int partition, byte[] deltas) {}
}
