package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * The leader's view of the storage tier.
 *
 * @param retainedBytes size of the accepted records that the log still holds for stores
 * @param underReplicatedPartitionCount partitions that have fewer complete serving copies than they should
 * @param partitionsWithoutCopy partitions whose reporting stores all lack an intact copy that can follow the log
 * @param waitReason why the leader assigns no position yet
 */
public record LogStatus(
        long position,
        long retainedBytes,
        long retentionBudgetBytes,
        int fenceEntryCount,
        int underReplicatedPartitionCount,
        List<Integer> blockedPartitions,
        List<Integer> partitionsWithoutCopy,
        PartitionMap partitionMap,
        List<Store> stores,
        List<PartitionHistory.Entry> stoppedPartitions,
        Optional<String> waitReason) {
    /**
     * One chunk store's progress.
     *
     * @param copyCount partitions that it serves or joins
     * @param completeCopyCount those that it has confirmed and can bring up to date from the log
     * @param flushedPosition the lowest flushed position of its complete copies, or 0 if it has none
     * @param intactPartitions the partitions of which it reports an intact copy, verified or not
     */
    public record Store(
            NodeId nodeId,
            boolean isLive,
            int copyCount,
            int completeCopyCount,
            long flushedPosition,
            List<Integer> intactPartitions) {}

    /** Returns whether all partitions have their copies, and none of them is on {@code storeId}. */
    public boolean isDrained(NodeId storeId) {
        return isFullyReplicated()
                && stores.stream().noneMatch(store -> store.nodeId().equals(storeId) && store.copyCount() > 0);
    }

    public boolean hasIntactCopy(NodeId storeId, int partition) {
        return stores.stream()
                .anyMatch(store -> store.nodeId().equals(storeId)
                        && store.intactPartitions().contains(partition));
    }

    /** Returns the sentence that says why {@code partition} is stopped, if it is. */
    public Optional<String> describeStop(int partition) {
        return stoppedPartitions.stream()
                .filter(entry -> entry.partition() == partition)
                .findFirst()
                .flatMap(entry -> entry.history().describeStop(partition));
    }

    /** Returns one sentence for each stopped partition. */
    public List<String> describeStops() {
        return stoppedPartitions.stream()
                .flatMap(entry -> entry.history().describeStop(entry.partition()).stream())
                .toList();
    }

    public boolean isFullyReplicated() {
        return underReplicatedPartitionCount == 0 && stoppedPartitions.isEmpty();
    }
}
