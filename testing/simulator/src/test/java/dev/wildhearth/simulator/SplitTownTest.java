package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.lock.planner.PlacementSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A town spans four areas, with 30 ms between zones. Each edit changes two of them. */
class SplitTownTest {
    private static final int PLAYER_COUNT = 4;

    @Test
    @KnownBug(id = "hang-37", failure = "edits of the divided town")
    void dividesNoTownWhoseHandoversAreSlow() {
        int undividedCount = countSavedEdits(new PlacementSettings(8, 1000, 1000, Duration.ofSeconds(2)));

        int dividedCount = countSavedEdits(new PlacementSettings(8, 10, 5, Duration.ofSeconds(2)));

        assertThat(dividedCount).as("two edits a second for each player").isGreaterThan(2 * 20 * PLAYER_COUNT);
        assertThat(dividedCount).as("edits of the divided town").isGreaterThan(undividedCount * 3 / 4);
    }

    private static int countSavedEdits(PlacementSettings placement) {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withPlacement(placement))) {
            var savedCount = new AtomicInteger();
            var isStopped = new AtomicBoolean();
            for (int index = 0; index < PLAYER_COUNT; index++) {
                Action action = Actions.triggerExplosion(List.of(createCenter(index), createCenter(index + 1)), 1);
                repeatEdit(cluster.logIn(index + 1), action, savedCount, isStopped);
            }
            cluster.simulation.getNetwork().setZoneRoundTrip(Duration.ofMillis(30));
            cluster.runMillis(20_000);
            savedCount.set(0);
            cluster.runMillis(20_000);
            int count = savedCount.get();
            isStopped.set(true);
            cluster.assertInvariantsHold();
            return count;
        }
    }

    private static Position createCenter(int areaIndex) {
        return Town.createPosition(areaIndex % 2 == 0 ? -8 : 8, 200, areaIndex / 2 % 2 == 0 ? -8 : 8);
    }

    private static void repeatEdit(
            PlayerClient client, Action action, AtomicInteger savedCount, AtomicBoolean isStopped) {
        client.getSdk().submit(action, result -> {
            assertThat(result.isSaved()).as(result.reason()).isTrue();
            savedCount.incrementAndGet();
            if (!isStopped.get()) {
                repeatEdit(client, action, savedCount, isStopped);
            }
        });
    }
}
