package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalancingTest {
    @Test
    void initialMapIsBalancedAcrossZones() {
        var topology = new Simulation(1).getTopology();
        for (int index = 0; index < 120; index++) {
            topology.addNode(new NodeId(Role.CHUNKSTORE, index), "zone-" + index % 3);
        }

        PartitionMap map = PartitionMap.createInitial(topology, 256);

        assertThat(map.assignments()).allMatch(assignment -> countZones(topology, assignment) == 3);
        assertThat(countCopies(map)).hasSize(120).containsOnly(6L, 7L);
    }

    @Test
    void addedStoresReceiveEqualShares() {
        var cluster = new LogCluster(4, 3);
        IntStream.range(0, 3).forEach(_ -> cluster.addStore());

        verifyConvergence(cluster, 3, List.of(6L, 6L, 6L, 6L, 6L, 6L));
    }

    @Test
    void singleStoreGrowsToThreeCopies() {
        var cluster = new LogCluster(5, 1);
        IntStream.range(0, 2).forEach(_ -> cluster.addStore());

        verifyConvergence(cluster, 1, List.of(12L, 12L, 12L));
    }

    @Test
    void storeRemovedFromTopologyIsReplacedInItsZone() {
        var cluster = new LogCluster(6, 6);
        cluster.simulation
                .getTopology()
                .removeNode(cluster.stores.getLast().node.getId());

        verifyConvergence(cluster, 3, List.of(6L, 6L, 12L, 6L, 6L));
    }

    @Test
    void silentStoreIsReplacedOnlyAfterTimeout() {
        var cluster = new LogCluster(7, 6);
        PartitionMap initialMap = cluster.fetchStatus().partitionMap();
        cluster.stores.getLast().node.losePower();
        cluster.simulation.runFor(LogCluster.SETTINGS.storeReplacementTimeout().dividedBy(2));

        assertThat(cluster.fetchStatus().partitionMap()).isEqualTo(initialMap);
        assertThat(cluster.sumMetric("log_under_replicated_partitions")).isEqualTo(6);
        verifyConvergence(cluster, 3, List.of(6L, 6L, 12L, 6L, 6L));
    }

    @Test
    void silentStoreIsReplacedAlthoughLeaderChangesWithinTimeout() {
        var cluster = new LogCluster(7, 6);
        PartitionMap initialMap = cluster.fetchStatus().partitionMap();
        cluster.stores.getLast().node.losePower();

        for (int changeCount = 0; changeCount < 3; changeCount++) {
            cluster.simulation.runFor(
                    LogCluster.SETTINGS.storeReplacementTimeout().dividedBy(2));
            SimulatedNode leader = cluster.waitForLeader();
            leader.pause();
            cluster.simulation.runFor(Duration.ofSeconds(2));
            leader.resume();
        }

        assertThat(cluster.fetchStatus().partitionMap()).isNotEqualTo(initialMap);
    }

    /** Writes to every partition while the map changes, and checks each intermediate map and the final copies. */
    private static void verifyConvergence(LogCluster cluster, int minCopyCount, List<Long> expectedCopyCounts) {
        var worker = new ScriptedWorker(cluster);
        var lease = worker.acquireLease(ResourceId.ofChunk(1, 1));
        int writesPerPartition = 25;
        for (int index = 0; index < writesPerPartition * LogCluster.PARTITION_COUNT; index++) {
            assertThat(worker.commitWrite(lease, index % LogCluster.PARTITION_COUNT, Long.BYTES))
                    .isTrue();
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(cluster.fetchStatus().partitionMap().assignments())
                    .allMatch(assignment -> assignment.servingStores().size() >= minCopyCount)
                    .filteredOn(assignment -> assignment.move().isPresent())
                    .hasSizeLessThanOrEqualTo(LogCluster.SETTINGS.maxConcurrentMoves());
        }

        PartitionMap map = cluster.waitForConvergence().partitionMap();
        assertThat(countCopies(map)).isEqualTo(expectedCopyCounts);
        for (int partition = 0; partition < LogCluster.PARTITION_COUNT; partition++) {
            assertThat(countZones(
                            cluster.simulation.getTopology(), map.assignments().get(partition)))
                    .isEqualTo(3);
            assertThat(cluster.readEvents(partition)).hasSize(writesPerPartition);
        }
        assertThat(cluster.stores).allMatch(store -> store.truncationCount == 0);
    }

    private static long countZones(Topology topology, PartitionMap.Assignment assignment) {
        return assignment.servingStores().stream()
                .map(topology::getZone)
                .distinct()
                .count();
    }

    private static List<Long> countCopies(PartitionMap map) {
        Map<NodeId, Long> counts = new TreeMap<>();
        map.assignments()
                .forEach(assignment -> assignment.servingStores().forEach(store -> counts.merge(store, 1L, Long::sum)));
        return List.copyOf(counts.values());
    }
}
