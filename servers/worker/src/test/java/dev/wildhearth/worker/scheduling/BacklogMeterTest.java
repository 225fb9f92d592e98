package dev.wildhearth.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BacklogMeterTest {
    private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final BacklogMeter meter = new BacklogMeter(millis -> {});
    private long nowNanos;

    @Test
    void lastingOverloadLosesAllowanceOfOutage() {
        runSlices(400, false);
        meter.recordLargeEditAge(4 * SECOND_NANOS);
        assertThat(meter.getOutageAllowanceNanos()).isEqualTo(4 * SECOND_NANOS);

        runSlices(4000, true);

        assertThat(meter.getOutageAllowanceNanos()).isZero();
    }

    @Test
    void allowanceEndsWithBacklog() {
        runSlices(400, false);
        meter.recordLargeEditAge(4 * SECOND_NANOS);
        runSlices(100, true);

        runSlices(1, false);

        assertThat(meter.getOutageAllowanceNanos()).isZero();
    }

    @Test
    void shortInterruptionsOfOverloadAllowOnlyTheirOwnDuration() {
        for (int count = 0; count < 10; count++) {
            runSlices(200, true);
            runSlices(1, false);
            meter.recordLargeEditAge(SECOND_NANOS);

            assertThat(meter.getOutageAllowanceNanos()).isEqualTo(SLICE_NANOS);
        }
    }

    private void runSlices(int sliceCount, boolean hasLargeEdits) {
        for (int index = 0; index < sliceCount; index++) {
            nowNanos += SLICE_NANOS;
            meter.finishSlice(false, hasLargeEdits, false, nowNanos);
        }
    }
}
