package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
