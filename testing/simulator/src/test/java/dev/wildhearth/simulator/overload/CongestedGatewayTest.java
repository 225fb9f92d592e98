package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CongestedGatewayTest {
    @Test
    void savesEveryEditOnceWhilePlayersAreShed() {
        try (var cluster = new TestCluster()) {
            List<PlayerClient> players =
                    LongStream.rangeClosed(1, 20).mapToObj(cluster::logIn).toList();
            Action grant = Actions.grantItems(List.of(TestCluster.createStone(1)), 0, 0);
            var results = new ArrayList<CompletableFuture<EditResult>>();

            // The delay exceeds the interval between edits, so each player is shed with an unanswered edit.
            cluster.simulation.getNetwork().setIngressDelay(new NodeId(Role.GATEWAY, 0), Duration.ofMillis(250));
            for (int round = 0; round < 250; round++) {
                players.forEach(player -> results.add(player.getSdk().submitAsync(grant)));
                cluster.runMillis(200);
            }

            results.forEach(cluster::waitUntilSaved);
            assertThat(cluster.servers.getNodes(Role.GATEWAY))
                    .map(node -> node.getMachine().getMetrics().getValue("gateway_connections"))
                    .containsExactly(0L, 20L);
            cluster.assertInvariantsHold();
        }
    }
}
