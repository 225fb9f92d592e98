package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The links of a leader's zone drop packets above 1,400 bytes. All durations are simulated. */
class BlackHoleTest {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);
    private static final int LARGE_ITEM_TYPE_COUNT = 300;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("blackHole.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void otherZonesSaveEditsOfEveryPartition(long seed) {
        try (var cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new)) {
            Topology topology = cluster.simulation.getTopology();
            ClusterNode leader = cluster.findLeader(seed % 2 == 0 ? Role.COMMITLOG : Role.LOCK);
            Map<Boolean, List<NodeId>> idsByIsImpaired = cluster.servers.getNodes().stream()
                    .map(ClusterNode::getId)
                    .collect(Collectors.partitioningBy(
                            nodeId -> topology.getZone(nodeId).equals(topology.getZone(leader.getId()))));
            var probe = new PartitionProbe(cluster);

            cluster.links.limitMessageSize(idsByIsImpaired.get(true), idsByIsImpaired.get(false), 1400);

            for (int round = 0; round < 3; round++) {
                assertThat(probe.findFailingPartitions(RECOVERY_TIMEOUT, LARGE_ITEM_TYPE_COUNT))
                        .as("round=%d leader=%s", round, leader)
                        .isEmpty();
                cluster.runMillis(4000);
            }
        }
    }
}
