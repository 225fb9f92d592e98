package dev.wildhearth.cluster.store;

import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.Optional;

/** How many partitions a client of the chunk stores can read, and the stores with and without a connection. */
public record StoreReachability(
        int reachablePartitionCount,
        int unreachablePartitionCount,
        List<NodeId> connectedStores,
        List<NodeId> disconnectedStores) {
    /** For a source that needs no network. */
    public static final StoreReachability COMPLETE = new StoreReachability(1, 0, List.of(), List.of());

    public boolean isComplete() {
        return unreachablePartitionCount == 0;
    }

    public Optional<String> findProblem() {
        if (isComplete()) {
            return Optional.empty();
        }
        return Optional.of(
                disconnectedStores.isEmpty()
                        ? "has no partition map from the commit log"
                        : "reaches too few chunk stores: unreachable_partition_count=%d unreachable_ids=%s"
                                .formatted(unreachablePartitionCount, disconnectedStores));
    }
}
