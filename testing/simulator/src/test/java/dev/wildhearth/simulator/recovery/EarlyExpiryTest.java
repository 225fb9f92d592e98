package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyExpiryTest {
    private static final NodeId WORKER_ID = TestCluster.getWorkerId(0);
    private static final Action GRANT = Actions.grantItems(List.of(TestCluster.createStone(1)), 0, 0);

    @Test
    void refusesWriteOfLiveWorkerWhoseFirewallForgedItsExit() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            Action action = cluster.routeToWorker(0, GRANT);
            cluster.saveEdit(player, action);
            Fault commitDelay =
                    cluster.links.blockOneWay(List.of(WORKER_ID), cluster.servers.getNodeIds(Role.COMMITLOG));
            var delayedEdit = cluster.startEdit(player, action);
            SimulatedNetwork network = cluster.simulation.getNetwork();
            for (NodeId replica : cluster.servers.getNodeIds(Role.LOCK)) {
                network.rejectConnections(replica, WORKER_ID);
                network.rejectConnections(WORKER_ID, replica);
                network.resetConnections(replica);
            }

            Duration takeoverDuration = cluster.measureDuration(() -> cluster.waitUntilSaved(delayedEdit));
            commitDelay.reversal().run();
            network.heal();
            cluster.waitUntil(() -> cluster.servers.sumMetric("stale_writes_rejected_total") > 0);

            assertThat(takeoverDuration).isLessThan(Duration.ofSeconds(1));
            cluster.assertInvariantsHold();
        }
    }
}
