package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.store.StoreAdminProtocol.ComparisonStatus;
import dev.wildhearth.cluster.store.StoreAdminProtocol.CopyState;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The state of a requested comparison on all stores.
 *
 * @param hashedBytes the sum of the reachable stores' counters, which include earlier comparisons
 */
public record ComparisonProgress(List<PartitionProgress> partitions, long hashedBytes) {
    /** How far the copies of one partition have been compared. */
    public enum Result {
        PENDING,
        /** All copies are equal, possibly after a replacement. */
        MATCHED,
        /** Some copy could not take part. */
        INCOMPLETE,
        STOPPED
    }

    /** {@code uncomparedStores} have no copy that is known to match. */
    public record PartitionProgress(
            int partition, Result result, List<NodeId> replacedStores, List<NodeId> uncomparedStores) {}

    /**
     * Makes the serving stores of {@code partitions} compare their copies, unless they have done so after {@code
     * afterPosition}, and returns their progress. The caller repeats this until {@link #isFinished}.
     */
    public static CompletableFuture<ComparisonProgress> pollStores(
            StoreAdminClient client, PartitionMap map, List<Integer> partitions, long afterPosition) {
        var partitionsByStore = new TreeMap<NodeId, List<Integer>>();
        for (int partition : partitions) {
            for (NodeId store : map.assignments().get(partition).servingStores()) {
                partitionsByStore.computeIfAbsent(store, _ -> new ArrayList<>()).add(partition);
            }
        }
        var statuses = new TreeMap<NodeId, CompletableFuture<ComparisonStatus>>();
        partitionsByStore.forEach((store, indexes) -> statuses.put(
                store,
                client.compareCopies(store, afterPosition, indexes)
                        .exceptionally(_ -> new ComparisonStatus(List.of(), 0))));
        return CompletableFuture.allOf(statuses.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    var statesByPartition = new HashMap<Integer, Map<NodeId, CopyState>>();
                    statuses.forEach((store, status) -> status.join()
                            .copies()
                            .forEach(copy -> statesByPartition
                                    .computeIfAbsent(copy.partition(), _ -> new HashMap<>())
                                    .put(store, copy.state())));
                    return new ComparisonProgress(
                            partitions.stream()
                                    .map(partition -> summarizeCopies(
                                            partition,
                                            map.assignments().get(partition).servingStores(),
                                            statesByPartition.getOrDefault(partition, Map.of())))
                                    .toList(),
                            statuses.values().stream()
                                    .mapToLong(status -> status.join().hashedBytes())
                                    .sum());
                });
    }

    public long countPartitions(Result result) {
        return partitions.stream()
                .filter(partition -> partition.result() == result)
                .count();
    }

    public boolean isFinished() {
        return countPartitions(Result.PENDING) == 0;
    }

    /** {@code states} lacks the stores that are unreachable. */
    private static PartitionProgress summarizeCopies(
            int partition, List<NodeId> stores, Map<NodeId, CopyState> states) {
        List<NodeId> replacedStores = stores.stream()
                .filter(store -> states.get(store) == CopyState.REPLACED)
                .toList();
        List<NodeId> uncomparedStores = stores.stream()
                .filter(store -> states.get(store) != CopyState.MATCHED && !replacedStores.contains(store))
                .toList();
        // A missing copy is certain to be fetched only if two others are intact.
        boolean awaitsReplacement =
                states.containsValue(CopyState.MISSING) && stores.size() - uncomparedStores.size() >= 2;
        Result result;
        if (states.containsValue(CopyState.STOPPED)) {
            result = Result.STOPPED;
        } else if (states.containsValue(CopyState.PENDING) || awaitsReplacement) {
            result = Result.PENDING;
        } else {
            result = uncomparedStores.isEmpty() && !stores.isEmpty() ? Result.MATCHED : Result.INCOMPLETE;
        }
        return new PartitionProgress(partition, result, replacedStores, uncomparedStores);
    }
}
