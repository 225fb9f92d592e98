package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreRestartTest {
    @Test
    void storesServeAfterReplayThatPausedTheirFeedWhileLogIsIdle() {
        SimulationSettings defaults = SimulationSettings.DEFAULTS;
        ChunkStoreSettings smallStore = ChunkStoreSettings.createDefaults(384 << 10, 1L << 30, 1);
        try (var cluster = new TestCluster(new SimulationSettings(
                defaults.replicaCount(),
                defaults.storeCount(),
                defaults.workerCount(),
                defaults.world(),
                defaults.consensus(),
                defaults.lock(),
                defaults.commitLog(),
                smallStore,
                defaults.worker(),
                defaults.gateway()))) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::crashProcess);
            IntStream.range(0, 100).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));

            cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::ensureRunning);

            assertThat(cluster.measureDuration(cluster.servers::waitUntilServing))
                    .isLessThan(Duration.ofSeconds(5));
            cluster.assertInvariantsHold();
        }
    }
}
