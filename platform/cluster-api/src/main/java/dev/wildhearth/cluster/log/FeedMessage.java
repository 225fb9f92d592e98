package dev.wildhearth.cluster.log;

import java.util.List;
import java.util.Optional;

/**
 * New records of all the partitions that a store follows. An empty message is a heartbeat.
 *
 * @param followCount the number of this connection's {@link FeedRequest.Follow} requests that the message reflects
 * @param position the replica's applied position: the watermark of every followed partition that is not lagging
 * @param incarnation the {@linkplain QualifiedPosition incarnation} that assigned {@code position}
 * @param laggingPartitions partitions that have more records up to {@code position} than were sent
 * @param truncatedPartitions partitions whose next records are gone, and which are no longer followed
 * @param discardedPartitions partitions followed from a position that an accepted rollback has discarded, and no longer followed
 * @param unconfirmedPartitions partitions followed from a position that a rollback of which the log has no record may have discarded
 * @param histories present after each choice of a branch and each follow request
 * @param recoveryState present at the start of the feed, and after each change
 */
public record FeedMessage(
        long followCount,
        long position,
        long incarnation,
        List<Slice> slices,
        List<Integer> laggingPartitions,
        List<Integer> truncatedPartitions,
        List<Integer> discardedPartitions,
        List<Integer> unconfirmedPartitions,
        List<PartitionHistory.Entry> histories,
        Optional<RecoveryState> recoveryState) {
    /** Consecutive records of one partition, in the format of {@link RecordCursor}. */
    public record Slice(int partition, byte[] records) {}
}
