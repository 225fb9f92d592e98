package dev.wildhearth.chunkstore.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A copy on a link whose queue grows by whatever exceeds its spare capacity. */
class CopyRateTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final double STEP_SECONDS = 0.025;
    private static final double IDLE_ROUND_TRIP_SECONDS = 0.002;
    private static final double WINDOW_BYTES = 32 << 20;

    private record Result(double bytesPerSecond, double meanDelaySeconds) {}

    private final CopyRate rate = new CopyRate();
    private double queuedBytes;
    private long nowNanos = 1_000_000_000;

    @Test
    void followsSpareCapacityInBothDirections() {
        for (long capacity : new long[] {1000 * MEBIBYTE, 100 * MEBIBYTE, 400 * MEBIBYTE}) {
            runLink(capacity);

            Result result = runLink(capacity);

            assertThat(result.bytesPerSecond()).isBetween(0.7 * capacity, 1.01 * capacity);
            assertThat(result.meanDelaySeconds()).isLessThan(0.06);
        }
    }

    @Test
    void ignoresSinglePausesAndKeepsMinimumRate() {
        long initialRate = rate.getBytesPerSecond();
        for (int index = 0; index < 100; index++) {
            rate.recordRoundTrip(index % 2 == 0 ? 1_000_000 : 50_000_000, nowNanos += 25_000_000);
        }
        assertThat(rate.getBytesPerSecond()).isEqualTo(initialRate);

        for (int index = 0; index < 100; index++) {
            rate.recordRoundTrip(50_000_000, nowNanos += 25_000_000);
        }
        assertThat(rate.getBytesPerSecond()).isEqualTo(CopyRate.MIN_BYTES_PER_SECOND);
    }

    private Result runLink(long capacity) {
        int stepCount = 400;
        double totalBytes = 0;
        double totalDelaySeconds = 0;
        for (int step = 0; step < stepCount; step++) {
            double offeredBytes = queuedBytes + rate.getBytesPerSecond() * STEP_SECONDS;
            double deliveredBytes = Math.min(offeredBytes, capacity * STEP_SECONDS);
            queuedBytes = Math.min(WINDOW_BYTES, offeredBytes - deliveredBytes);
            totalBytes += deliveredBytes;
            totalDelaySeconds += queuedBytes / capacity;
            nowNanos += (long) (STEP_SECONDS * 1e9);
            rate.recordPage((long) deliveredBytes);
            rate.recordRoundTrip((long) ((IDLE_ROUND_TRIP_SECONDS + queuedBytes / capacity) * 1e9), nowNanos);
        }
        return new Result(totalBytes / stepCount / STEP_SECONDS, totalDelaySeconds / stepCount);
    }
}
