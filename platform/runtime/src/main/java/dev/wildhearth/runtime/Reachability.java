package dev.wildhearth.runtime;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * One node's links and copies. Those of all nodes together decide whether edits can be saved.
 *
 * @param connectedNodes for a replica, the peers and clients that have a connection to it; for a worker or gateway, the
 *     stores to which it has one, and for a gateway also the workers
 * @param unreachablePartitionCount for a worker or gateway, the partitions of which it reaches too few copies
 * @param servingStores for a store, the stores of each partition, or no element while it has no partition map
 * @param readablePartitions for a store, the partitions whose copy votes in reads and keeps up with the log
 */
public record Reachability(
        List<NodeId> connectedNodes,
        int unreachablePartitionCount,
        List<List<NodeId>> servingStores,
        List<Integer> readablePartitions) {
    public static final Reachability NONE = ofConnections(0, List.of(), List.of());

    public static Reachability ofConnections(
            int unreachablePartitionCount, Collection<NodeId> firstPeers, Collection<NodeId> secondPeers) {
        return new Reachability(
                Stream.concat(firstPeers.stream(), secondPeers.stream())
                        .filter(peer -> peer.role() != Role.ADMIN)
                        .distinct()
                        .sorted()
                        .toList(),
                unreachablePartitionCount,
                List.of(),
                List.of());
    }
}
