package dev.wildhearth.cluster.log;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import java.util.Optional;

/** A step in the comparison of a partition's copies. It is stored in the log, and repeating it is harmless. */
public sealed interface PartitionChange {
    /** See {@link ComparisonLog#appendPartitionMarker}. */
    @Tag(1)
    record AppendMarker(boolean evictsFences) implements PartitionChange {}

    /** See {@link ComparisonLog#reportAssessment}. */
    @Tag(2)
    record RecordAssessment(long branchPosition, long markerPosition, Optional<PartitionHistory.StopReason> stopReason)
            implements PartitionChange {}

    /** Appends a marker, at which the copy on {@code store} becomes the partition's content. */
    @Tag(3)
    record ChooseBranch(NodeId store) implements PartitionChange {}
}
