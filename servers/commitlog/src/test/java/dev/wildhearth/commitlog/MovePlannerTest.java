package dev.wildhearth.commitlog;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
    private static final int STORE_COUNT = 30;
    private static final int PARTITION_COUNT = 512;

    @Test
    void allStoresOfZoneRebuildLostStoreAtOnce() {
        var topology = new Simulation(1).getTopology();
        IntStream.range(0, STORE_COUNT)
                .forEach(index -> topology.addNode(new NodeId(Role.CHUNKSTORE, index), "zone-" + index % 3));
        var partitions = new PartitionTable(new WorldSettings(7, 1, 1000, PARTITION_COUNT, 0, 1));
        partitions.initializeMap(PartitionMap.createInitial(topology, PARTITION_COUNT));
        var lostStore = new NodeId(Role.CHUNKSTORE, 0);
        topology.removeNode(lostStore);
        topology.addNode(new NodeId(Role.CHUNKSTORE, STORE_COUNT), "zone-0");
        var liveness = new StoreLiveness(topology, CommitLogSettings.DEFAULTS.storeReplacementTimeout());
        List<ProgressReport.Entry> entries = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new ProgressReport.Entry(index, ProgressReport.Kind.FLUSHED, 0))
                .toList();
        for (NodeId store : topology.getNodes(Role.CHUNKSTORE)) {
            liveness.recordReport(store);
            partitions.recordProgress(new LogCommand.StoreProgress(store, entries));
        }

        Map<NodeId, Long> repairCounts = new MovePlanner(partitions, topology, liveness)
                .planMoves(CommitLogSettings.DEFAULTS.maxConcurrentMoves()).stream()
                        .map(LogCommand.StartMove::move)
                        .filter(move -> move.replacedStore().equals(Optional.of(lostStore)))
                        .collect(groupingBy(PartitionMap.Move::joiningStore, counting()));

        assertThat(repairCounts.values()).hasSize(STORE_COUNT / 3).containsOnly(5L, 6L);
    }
}
