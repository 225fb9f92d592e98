package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long-running")
class NetworkFaultsIT {
    @TempDir
    private Path directory;

    @Test
    void promisesHoldInOneWayPartitions() throws IOException {
        assertThat(new FaultScenario("one-way-partitions", directory)
                        .runAndCheck()
                        .faults())
                .isNotEmpty();
    }

    @Test
    void promisesHoldWithRandomRouting() throws IOException {
        var scenario = new FaultScenario("random-routing", directory).withSetting("gateway.routing", "random");

        assertThat(scenario.runAndCheck().faults()).isNotEmpty();
    }
}
