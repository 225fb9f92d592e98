package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.TestCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One player has a long round trip to an idle cluster. */
class DistantPlayerTest {
    @ParameterizedTest
    @CsvSource({"500, 20", "500, 50", "300, 90", "1000, 50"})
    void savesEditsBelowRateLimit(int roundTripMillis, int editsPerSecond) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, 1);
            load.setLinkDelay(Duration.ofMillis(roundTripMillis));

            OpenLoopLoad.Phase phase = load.runPhase(editsPerSecond, Duration.ofSeconds(30));
            load.waitUntilResolved();

            assertThat(phase.getFailedCount())
                    .as("failures of the distant player: %s", phase)
                    .isZero();
        }
    }
}
