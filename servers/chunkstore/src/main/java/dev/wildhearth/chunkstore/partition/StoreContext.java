package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.chunkstore.comparison.FormerHolderTable;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.stream.Stream;

/** What all parts of one chunk store share. */
public record StoreContext(
        NodeContext node,
        WorldSettings world,
        ChunkStoreSettings settings,
        PartitionView partitionView,
        Storage storage,
        PartitionTable partitions,
        FormerHolderTable formerHolders) {
    public EventLoop getLoop() {
        return node.loop();
    }

    public Metrics getMetrics() {
        return node.metrics();
    }

    public boolean isAssignmentKnown() {
        return !partitionView.getServingStores(0).isEmpty();
    }

    public boolean isAssigned(int partition, NodeId store) {
        return partitionView.getServingStores(partition).contains(store)
                || partitionView.getJoiningStores(partition).contains(store);
    }

    /** A stopped partition is left out, because the store cannot recover it. */
    public int countUnservedPartitions() {
        int unservedCount = 0;
        for (int index = 0; index < world.partitionCount(); index++) {
            if (partitions.findServed(index) == null
                    && isAssigned(index, node.nodeId())
                    && !partitionView.getHistory(index).isStopped()) {
                unservedCount++;
            }
        }
        return unservedCount;
    }

    /** Returns the other stores that serve {@code partition}. */
    public List<NodeId> getPeers(int partition) {
        return partitionView.getServingStores(partition).stream()
                .filter(store -> !store.equals(node.nodeId()))
                .toList();
    }

    /** Returns the other stores that serve or join {@code partition}, and its former holders. */
    public List<NodeId> listComparedPeers(int partition) {
        return Stream.of(
                        getPeers(partition),
                        partitionView.getJoiningStores(partition),
                        formerHolders.listFormerHolders(partition))
                .flatMap(List::stream)
                .filter(store -> !store.equals(node.nodeId()))
                .distinct()
                .toList();
    }
}
