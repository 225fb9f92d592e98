package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long-running")
class StorageFaultsIT {
    @TempDir
    private Path directory;

    @Test
    void replicasRepairTheirDisks() throws IOException {
        Report report = new FaultScenario("disks", directory).runAndCheck();

        assertThat(report.summary().get("redundancy_restored_s")).isFinite();
    }

    @Test
    void promisesHoldWhileAllStoresOfPartitionAreDown() throws IOException {
        assertThat(new FaultScenario("store-outage", directory)
                        .runAndCheck()
                        .faults()
                        .getFirst()
                        .nodes())
                .hasSize(3);
    }
}
