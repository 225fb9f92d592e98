package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContendedPlayerTest {
    @Test
    void sendsOffersToWorkerOfContendedRecipient() {
        try (var cluster = new TestCluster()) {
            PlayerClient merchant = cluster.logIn(10);
            merchant.getSdk()
                    .moveTo(cluster.findOwnedPosition(TestCluster.getWorkerId(2))
                            .orElseThrow());
            cluster.saveEdit(merchant, Actions.grantItems(List.of(TestCluster.createStone(1)), 0, 0));
            List<PlayerClient> customers = List.of(cluster.logIn(1), cluster.logIn(2));
            Action offer = Actions.offerTrade(10, List.of(TestCluster.createStone(1)), List.of());
            Runnable saveOffers = () -> IntStream.range(0, customers.size())
                    .mapToObj(index -> customers.get(index).getSdk().submitAsync(cluster.routeToWorker(index, offer)))
                    .toList()
                    .forEach(cluster::waitUntilSaved);
            cluster.servers.getAdminContext().loop().scheduleRepeating(Duration.ofMillis(3), () -> {
                var _ = merchant.getSdk().submitAsync(Actions.cancelTrade(1, 10));
            });
            Collections.nCopies(10, saveOffers).forEach(Runnable::run);
            long grantCount = cluster.servers.sumMetric("worker_lease_grants_total");

            Collections.nCopies(20, saveOffers).forEach(Runnable::run);

            assertThat(cluster.servers.sumMetric("worker_lease_grants_total")).isEqualTo(grantCount);
        }
    }
}
