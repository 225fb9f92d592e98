package dev.wildhearth.simulator;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.testing.KnownBug;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplacedContainerTest {
    @Test
    @KnownBug(id = "client-8", failure = "deposit into the replaced chest")
    void rejectsDepositFromViewOfFormerChest() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, ClientSettings.DEFAULTS.withViewRadiusChunks(1));
            Position chest = PredictingPlayer.CHESTS.getFirst();
            // The view of a closed client stays as it is, like one whose link has stalled.
            player.client.getSdk().close();
            PlayerClient neighbor = cluster.logIn(2);
            cluster.saveEdit(neighbor, Actions.breakBlock(chest));
            cluster.saveEdit(
                    neighbor,
                    Actions.installContainer(InstallContainer.newBuilder()
                            .setPosition(chest)
                            .setSlotCount(9)
                            .setStackLimit(64)
                            .build()));
            var result = new CompletableFuture<EditResult>();
            assertThat(player.view.getContainer(chest)).isPresent();

            player.view.submit(
                    cluster.logIn(1).getSdk(), Actions.exchangeItems(chest, createStone(1), null), result::complete);

            assertThat(cluster.waitForResult(result).status())
                    .as("deposit into the replaced chest")
                    .isEqualTo(EditResult.Status.REJECTED);
        }
    }
}
