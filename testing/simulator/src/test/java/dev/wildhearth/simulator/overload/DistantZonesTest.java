package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The latency between zones is no load, so it must not keep new players waiting. */
class DistantZonesTest {
    /** Each gateway has more than it admits whatever the delay. */
    private static final int PLAYER_COUNT = 420;

    @Test
    void admitsNewPlayersAtOnce() {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            cluster.simulation.getNetwork().setZoneRoundTrip(Duration.ofMillis(10));
            // A restart discards the lowest latency, which is from before the delay.
            cluster.restartAfterPowerLoss();
            load.runPhase(PLAYER_COUNT, Duration.ofSeconds(5));
            load.startPhase(PLAYER_COUNT, Duration.ofSeconds(2));

            List<PlayerClient> newPlayers = IntStream.rangeClosed(1, 100)
                    .mapToObj(playerId -> cluster.startClient(playerId, playerId % 2))
                    .toList();
            cluster.runMillis(2000);

            assertThat(newPlayers).allMatch(player -> player.getSdk().isConnected());
        }
    }
}
