package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One player has a round trip of 500 ms to an idle cluster. */
class DistantPlayerTest {
    @Test
    void savesTwentyEditsPerSecond() {
        checkRate(20);
    }

    @Test
    @KnownBug(id = "hang-35", failure = "failures of the distant player")
    void savesHalfOfRateLimit() {
        checkRate(50);
    }

    private static void checkRate(int editsPerSecond) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, 1);
            load.setLinkDelay(Duration.ofMillis(500));

            OpenLoopLoad.Phase phase = load.runPhase(editsPerSecond, Duration.ofSeconds(30));
            load.waitUntilResolved();

            assertThat(phase.getFailedCount())
                    .as("failures of the distant player: %s", phase)
                    .isZero();
        }
    }
}
