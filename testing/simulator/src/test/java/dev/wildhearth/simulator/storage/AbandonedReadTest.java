package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Edits expire, and their leases move between workers, while most copies of a partition are down. */
class AbandonedReadTest {
    private static final int EDIT_COUNT = 60;

    /** Each of two workers keeps 64 active reads of the partition. The others are those of saved edits. */
    private static final int MAX_READ_COUNT = 2 * 64 + 20;

    @Test
    void keepsNoReadForEachReleasedLease() {
        WorkerSettings defaults = SimulationSettings.DEFAULTS.worker();
        var worker = new WorkerSettings(
                defaults.partitionCheck(),
                defaults.execution(),
                defaults.batchInterval(),
                Duration.ofMillis(100),
                defaults.idleLeaseTimeout(),
                defaults.maxQueuedRequests(),
                defaults.cacheBytes(),
                defaults.limits());
        try (var cluster =
                new TestCluster(SimulationSettings.DEFAULTS.withWorker(worker).withWorkerCount(2))) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, Town.installChest(TestCluster.createChunkPosition(20, 220), 1, 0));
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            List<ClusterNode> stoppedStores = stores.subList(1, stores.size());
            stoppedStores.forEach(ClusterNode::crashProcess);
            // The chunks of one area share a partition.
            Action action = Actions.triggerExplosion(
                    IntStream.range(0, 4)
                            .mapToObj(index -> TestCluster.createChunkPosition(index, 220))
                            .toList(),
                    1);
            List<Action> routedActions = List.of(cluster.routeToWorker(0, action), cluster.routeToWorker(1, action));
            for (int count = 0; count < EDIT_COUNT; count++) {
                assertThat(cluster.runEdit(player, routedActions.get(count % 2)).status())
                        .isEqualTo(EditResult.Status.EXPIRED);
            }

            stoppedStores.forEach(ClusterNode::ensureRunning);
            cluster.servers.waitUntilReplicated();
            cluster.saveEdit(player, action);

            assertThat(stores.getFirst().getMachine().getMetrics().getValue("store_reads_total"))
                    .as("reads that the remaining store has received")
                    .isLessThan(MAX_READ_COUNT);
        }
    }
}
