package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Players make 25 edits per second each over a round trip of 300 ms, in a cluster whose work takes no CPU time. */
class ShortOutageTest {
    private static final int PLAYER_COUNT = 4;
    private static final int EDITS_PER_SECOND = 25 * PLAYER_COUNT;

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 700, 900, 3000})
    void refusesNoEditAfterOutage(int outageMillis) {
        checkLogOutage(outageMillis);
    }

    private static void checkLogOutage(int outageMillis) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            load.setLinkDelay(Duration.ofMillis(300));

            OpenLoopLoad.Phase phase = load.startPhase(EDITS_PER_SECOND, Duration.ofSeconds(10));
            cluster.runMillis(3000);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(ClusterNode::pauseProcess);
            cluster.runMillis(outageMillis);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(ClusterNode::ensureRunning);
            cluster.runMillis(7000 - outageMillis);
            load.waitUntilResolved();

            cluster.assertInvariantsHold();
            assertThat(phase.getFailedCount())
                    .as("failures after the outage: %s", phase)
                    .isZero();
        }
    }
}
