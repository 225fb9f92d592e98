package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long-running")
class MassFailureIT {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void promisesHoldWhenManyNodesFail(int replicaCount, @TempDir Path directory) throws IOException {
        assertThat(new FaultScenario("mass-failure-" + replicaCount, directory)
                        .runAndCheck()
                        .faults())
                .hasSizeGreaterThanOrEqualTo(3);
    }
}
