package dev.wildhearth.compare.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MeasurementWindowTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void excludesRampUpAndKeepsLatencyOfLateOperations() {
        var window = new MeasurementWindow(10_000 * MILLISECOND, Duration.ofSeconds(2));
        window.createRecorder().recordOperations(500, 0, 9000 * MILLISECOND);
        window.createRecorder().recordOperations(100, 10_000 * MILLISECOND, 10_001 * MILLISECOND);
        window.createRecorder().recordOperations(10, 10_000 * MILLISECOND, 13_000 * MILLISECOND);

        LevelResult result = window.computeResult(LoadLevel.ofBatches(1, 10), 1);

        assertThat(result.operationsPerS()).isEqualTo(50);
        assertThat(result.p50Ms()).isEqualTo(1);
        assertThat(result.p99Ms()).isBetween(3000.0, 3010.0);
        assertThat(result.meetsLatencyLimit()).isFalse();
    }
}
