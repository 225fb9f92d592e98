package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stalls that all nodes of a role share. The simulation has no garbage collector, compiler or cost of computation. */
class SharedStallTest {
    private final TestCluster cluster = new TestCluster();
    private final PlayerClient player = cluster.logIn(1);
    private int editCount;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    @KnownBug(id = "hang-7", failure = "resends on healthy links")
    void backlogCausesNoResends() {
        List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
        stores.forEach(ClusterNode::pauseProcess);
        var results = IntStream.range(0, 20)
                .mapToObj(_ -> player.getSdk().submitAsync(createEdit()))
                .toList();
        cluster.runMillis(4500);
        stores.forEach(ClusterNode::ensureRunning);
        results.forEach(cluster::waitUntilSaved);

        assertThat(cluster.servers.sumMetric("gateway_resends_total"))
                .as("resends on healthy links")
                .isZero();
    }

    /** Each edit is in another area than the previous one. */
    private Action createEdit() {
        int chunkCount = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;
        return Town.installChest(
                TestCluster.createChunkPosition(editCount++ * 331 % chunkCount, Town.BUILDING_HEIGHT), 1, 0);
    }
}
