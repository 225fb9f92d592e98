package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogRollbackTest {
    @Test
    void logStopsAndStaysStoppedWhenStoresAreAheadOfIt() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 20).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);

            replicas.forEach(disks::rollBackDisk);
            replicas.forEach(ClusterNode::ensureRunning);
            var result = player.getSdk().submitAsync(Town.changeAllChunks());

            for (int count = 0; count < 2; count++) {
                assertThatThrownBy(() -> cluster.runMillis(10_000))
                        .hasMessageContainingAll("a chunk store is ahead of the commit log", "store_position=");
            }
            cluster.runMillis(10_000);
            assertThat(result).isNotDone();
            List<ClusterNode> stoppedReplicas = replicas.stream()
                    .filter(node -> !node.getMachine().isRunning())
                    .toList();
            assertThat(stoppedReplicas).hasSize(2).allSatisfy(node -> {
                node.crashProcess();
                assertThatThrownBy(node::ensureRunning).hasMessageContaining("marker_file=log-behind-stores");
            });
        }
    }

    /** The stores are away until markers have taken the rolled-back log past them, so no position shows the loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logStopsWhenItHasAssignedPositionsOfStoresAgain(boolean areStoresRestarted) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            SimulatedNetwork network = cluster.servers.getSimulation().getNetwork();
            var log = new LogAdminClient(cluster.servers.getAdminContext());
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 5).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);
            long lostPosition = appendMarker(cluster, log);
            stores.forEach(store -> network.isolateNode(store.getId()));
            replicas.forEach(disks::rollBackDisk);
            replicas.forEach(ClusterNode::ensureRunning);
            while (appendMarker(cluster, log) <= lostPosition) {}
            if (areStoresRestarted) {
                stores.forEach(ClusterNode::losePower);
                stores.forEach(ClusterNode::ensureRunning);
            }

            network.heal();

            for (int count = 0; count < replicas.size(); count++) {
                assertThatThrownBy(() -> cluster.runMillis(10_000))
                        .hasMessageContainingAll("a chunk store is ahead of the commit log", "reassigned_position=");
            }
            assertThat(replicas).allSatisfy(node -> {
                node.crashProcess();
                assertThatThrownBy(node::ensureRunning).hasMessageContaining("marker_file=log-behind-stores");
            });
        }
    }

    private static long appendMarker(TestCluster cluster, LogAdminClient log) {
        List<Long> positions = new ArrayList<>();
        log.appendMarker(positions::add);
        cluster.waitUntil(() -> !positions.isEmpty());
        return positions.getFirst();
    }
}
