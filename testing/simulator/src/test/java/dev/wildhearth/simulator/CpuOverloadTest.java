package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Players offer four times the load that one role's CPUs can carry. All durations are simulated. */
class CpuOverloadTest {
    private static final int PLAYER_COUNT = 120;

    /** Either role then saturates at 900 to 1,100 edits per second. */
    private static final CpuCosts SLOW_CPU = CpuCosts.MEASURED.scale(40);

    private static final int CAPACITY_EDITS_PER_SECOND = 700;
    private static final int PEAK_EDITS_PER_SECOND = 4000;
    private static final int NORMAL_EDITS_PER_SECOND = 400;

    @Test
    @KnownBug(id = "hang-29", failure = "goodput at the peak")
    void keepsGoodputAndRecoversWhenGatewaysAreOverloaded() {
        checkOverload(Role.GATEWAY);
    }

    @Test
    @KnownBug(id = "hang-29", failure = "goodput at the peak")
    void keepsGoodputAndRecoversWhenWorkersAreOverloaded() {
        checkOverload(Role.WORKER);
    }

    private static void checkOverload(Role slowRole) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            cluster.servers.setCpuCosts(CpuCosts.MEASURED);
            cluster.servers.getNodes(slowRole).forEach(node -> node.getMachine().setCpuCosts(SLOW_CPU));

            OpenLoopLoad.Phase capacity = load.runPhase(CAPACITY_EDITS_PER_SECOND, Duration.ofSeconds(5));
            load.waitUntilResolved();
            OpenLoopLoad.Phase peak = load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(15));
            load.runPhase(NORMAL_EDITS_PER_SECOND, Duration.ofSeconds(3));
            OpenLoopLoad.Phase recovered = load.runPhase(NORMAL_EDITS_PER_SECOND, Duration.ofSeconds(5));
            load.waitUntilResolved();

            cluster.servers.setCpuCosts(CpuCosts.FREE);
            cluster.assertInvariantsHold();
            assertThat(capacity.getFailedCount())
                    .as("failures at capacity: %s", capacity)
                    .isZero();
            assertThat(capacity.getMaxLatency()).as("latency at capacity").isLessThan(Duration.ofSeconds(1));
            assertThat(peak.computeGoodput()).as("the peak is an overload").isLessThan(PEAK_EDITS_PER_SECOND / 2.0);
            assertSoftly(softly -> {
                softly.assertThat(peak.computeGoodput())
                        .as("goodput at the peak: %s", peak)
                        .isGreaterThanOrEqualTo(capacity.computeGoodput());
                softly.assertThat(peak.computeLowestShare())
                        .as("lowest player's share at the peak")
                        .isGreaterThan(0.5);
                softly.assertThat(peak.getMaxLatency())
                        .as("time to an outcome at the peak")
                        .isLessThan(Duration.ofSeconds(5));
                softly.assertThat(recovered.getFailedCount())
                        .as("failures after the peak: %s", recovered)
                        .isZero();
                softly.assertThat(recovered.getMaxLatency())
                        .as("latency after the peak")
                        .isLessThan(Duration.ofMillis(500));
            });
        }
    }
}
