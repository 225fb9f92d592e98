package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.PartitionMap.Move;
import dev.wildhearth.cluster.log.StoreSelector;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One round of choosing new moves: first those that restore missing copies, then those that improve zone diversity or
 * balance. Moves in progress count as finished, so successive rounds converge.
 */
final class MovePlanner {
    private static final int MAX_MOVES_PER_STORE = 8;

    private final PartitionTable partitions;
    private final Set<NodeId> memberStores;
    private final StoreSelector selector;

    /** Prefers the stores that receive the fewest copies, so that all of them share a lost store's partitions. */
    private final StoreSelector repairSelector;

    /** The joining store of each move that is in progress or planned. */
    private final List<NodeId> joiningStores = new ArrayList<>();

    MovePlanner(PartitionTable partitions, Topology topology, StoreLiveness liveness) {
        this.partitions = partitions;
        memberStores = liveness.listMemberStores();
        List<NodeId> liveStores = memberStores.stream().filter(liveness::isLive).toList();
        selector = new StoreSelector(topology, liveStores);
        repairSelector = new StoreSelector(topology, liveStores);
        for (PartitionMap.Assignment assignment : partitions.getMap().assignments()) {
            assignment.servingStores().forEach(store -> addLoad(store, 1));
            assignment.move().ifPresent(this::countMove);
        }
    }

    List<LogCommand.StartMove> planMoves(int maxConcurrentMoves) {
        Map<Integer, LogCommand.StartMove> commands = new LinkedHashMap<>();
        List<Function<Partition, Optional<Move>>> strategies = List.of(this::findRepair, this::findImprovement);
        for (Function<Partition, Optional<Move>> strategy : strategies) {
            for (int index = 0;
                    index < partitions.getPartitionCount() && joiningStores.size() < maxConcurrentMoves;
                    index++) {
                Partition partition = partitions.getPartition(index);
                if (partition.getAssignment().move().isPresent() || commands.containsKey(index)) {
                    continue;
                }
                Move move = strategy.apply(partition).orElse(null);
                if (move != null && Collections.frequency(joiningStores, move.joiningStore()) < MAX_MOVES_PER_STORE) {
                    countMove(move);
                    commands.put(index, new LogCommand.StartMove(index, move));
                }
            }
        }
        return List.copyOf(commands.values());
    }

    private void countMove(Move move) {
        joiningStores.add(move.joiningStore());
        addLoad(move.joiningStore(), 1);
        repairSelector.addLoad(move.joiningStore(), partitions.getPartitionCount());
        move.replacedStore().ifPresent(store -> addLoad(store, -1));
    }

    private void addLoad(NodeId store, int copyCount) {
        selector.addLoad(store, copyCount);
        repairSelector.addLoad(store, copyCount);
    }

    /** A partition without a complete copy has no source, so it waits for one of its stores. */
    private Optional<Move> findRepair(Partition partition) {
        if (partition.countCompleteServingCopies() == 0) {
            return Optional.empty();
        }
        List<NodeId> stores = partition.getAssignment().servingStores();
        Optional<NodeId> departedStore = stores.stream()
                .filter(store -> !memberStores.contains(store))
                .min(Comparator.comparing(store -> partition.isComplete(partition.getCopy(store))));
        if (departedStore.isEmpty() && stores.size() >= PartitionMap.COPY_COUNT) {
            return Optional.empty();
        }
        List<NodeId> peers = stores.stream().filter(memberStores::contains).toList();
        return repairSelector.selectStore(peers, stores).map(store -> new Move(store, departedStore));
    }

    private Optional<Move> findImprovement(Partition partition) {
        List<NodeId> stores = new ArrayList<>(partition.getAssignment().servingStores());
        if (partition.countCompleteServingCopies() < PartitionMap.COPY_COUNT || !memberStores.containsAll(stores)) {
            return Optional.empty();
        }
        stores.sort(Comparator.comparingInt(selector::getLoad).reversed());
        for (NodeId source : stores) {
            List<NodeId> peers = new ArrayList<>(stores);
            peers.remove(source);
            Optional<NodeId> target = selector.selectStore(peers, stores);
            if (target.isPresent() && isImprovement(source, target.get(), peers)) {
                return Optional.of(new Move(target.get(), Optional.of(source)));
            }
        }
        return Optional.empty();
    }

    private boolean isImprovement(NodeId source, NodeId target, List<NodeId> peers) {
        int conflictChange = selector.countZoneConflicts(target, peers) - selector.countZoneConflicts(source, peers);
        return conflictChange < 0 || (conflictChange == 0 && selector.getLoad(source) > selector.getLoad(target) + 1);
    }
}
