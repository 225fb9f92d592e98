package dev.wildhearth.cluster.log;

import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** What a chunk store needs from the commit log to compare copies. Requests are repeated until they are answered. */
public interface ComparisonLog {
    /**
     * Appends a marker to one partition, and passes its position to {@code callback}.
     *
     * @param evictsFences whether workers must read the partition's resources again before they write after the marker
     */
    void appendPartitionMarker(int partition, boolean evictsFences, LongConsumer callback);

    /**
     * Stops a partition, or resumes it if {@code stopReason} is empty, because of the comparison at {@code
     * markerPosition}. It is ignored after a later decision, and unless {@code branchPosition} is the partition's.
     */
    void reportAssessment(
            int partition, long branchPosition, long markerPosition, Optional<PartitionHistory.StopReason> stopReason);

    /** {@code listener} receives the partition of a resource that a worker read with another version than the log's. */
    void setMismatchListener(IntConsumer listener);
}
