package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.WorldSettings;
import java.util.List;

/** What all parts of one chunk store share. */
record StoreContext(
        NodeContext node,
        WorldSettings world,
        ChunkStoreSettings settings,
        PartitionView partitionView,
        Storage storage,
        PartitionTable partitions) {
    EventLoop getLoop() {
        return node.loop();
    }

    Metrics getMetrics() {
        return node.metrics();
    }

    boolean isAssignmentKnown() {
        return !partitionView.getServingStores(0).isEmpty();
    }

    boolean isAssigned(int partition, NodeId store) {
        return partitionView.getServingStores(partition).contains(store)
                || partitionView.getJoiningStores(partition).contains(store);
    }

    int countUnservedPartitions() {
        int unservedCount = 0;
        for (int index = 0; index < world.partitionCount(); index++) {
            if (partitions.findServed(index) == null && isAssigned(index, node.nodeId())) {
                unservedCount++;
            }
        }
        return unservedCount;
    }

    /** Returns the other stores that serve {@code partition}. */
    List<NodeId> getPeers(int partition) {
        return partitionView.getServingStores(partition).stream()
                .filter(store -> !store.equals(node.nodeId()))
                .toList();
    }
}
