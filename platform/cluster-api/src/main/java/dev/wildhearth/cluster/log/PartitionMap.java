package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The stores of each partition, indexed by partition. */
public record PartitionMap(List<Assignment> assignments) {
    /** Copies of each partition, unless the cluster has fewer stores. */
    public static final int COPY_COUNT = 3;

    /** One partition's stores. At most one copy moves at a time. */
    public record Assignment(List<NodeId> servingStores, Optional<Move> move) {
        public static final Assignment EMPTY = new Assignment(List.of(), Optional.empty());

        public Assignment {
            servingStores = List.copyOf(servingStores);
        }

        public List<NodeId> getJoiningStores() {
            return move.map(value -> List.of(value.joiningStore())).orElse(List.of());
        }
    }

    /** Once {@code joiningStore} has caught up, it serves instead of {@code replacedStore} or as an additional copy. */
    public record Move(NodeId joiningStore, Optional<NodeId> replacedStore) {}

    /** Returns a new world's map: each copy goes to the least loaded store of the zones with the fewest copies. */
    public static PartitionMap createInitial(Topology topology, int partitionCount) {
        List<NodeId> stores = topology.getNodes(Role.CHUNKSTORE);
        var selector = new StoreSelector(topology, stores);
        List<Assignment> assignments = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            List<NodeId> servingStores = new ArrayList<>();
            while (servingStores.size() < Math.min(COPY_COUNT, stores.size())) {
                NodeId store =
                        selector.selectStore(servingStores, servingStores).orElseThrow();
                selector.addLoad(store, 1);
                servingStores.add(store);
            }
            assignments.add(new Assignment(servingStores, Optional.empty()));
        }
        return new PartitionMap(assignments);
    }
}
