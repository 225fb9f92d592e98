package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An edit that arrives before its worker loses the lock majority, and runs afterwards, is not saved meanwhile. */
class IsolatedWorkerTest {
    @Test
    void delaysEditWhoseLoadEndsAfterIsolation() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<NodeId> worker = List.of(TestCluster.getWorkerId(0));
            Position position = cluster.findOwnedPosition(worker.getFirst()).orElseThrow();
            Fault loadDelay = cluster.links.blockBothWays(worker, cluster.servers.getNodeIds(Role.CHUNKSTORE));
            var result = cluster.startEdit(player, Town.installChest(position, 1, 0));

            Fault isolation = cluster.links.blockBothWays(worker, cluster.servers.getNodeIds(Role.LOCK));
            loadDelay.reversal().run();
            cluster.runMillis(800);

            assertThat(result).isNotDone();
            isolation.reversal().run();
            cluster.waitUntilSaved(result);
            cluster.assertInvariantsHold();
        }
    }
}
