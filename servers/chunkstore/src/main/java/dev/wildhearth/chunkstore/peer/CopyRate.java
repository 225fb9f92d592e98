package dev.wildhearth.chunkstore.peer;

import java.time.Duration;

/**
 * The rate of copying from one peer. As in LEDBAT (RFC 6817), it rises until the round trip exceeds its minimum by a
 * target delay, so a copy takes the capacity that other traffic leaves, and keeps queues short.
 */
final class CopyRate {
    static final long MIN_BYTES_PER_SECOND = 16 << 20;

    private static final long INITIAL_BYTES_PER_SECOND = 64 << 20;

    /** A fifth of the limit on visibility. A busy store has a standing delay of 30 ms without any copy. */
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(40).toNanos();

    /** The shortest round trip of a period shows a standing queue, and not a single pause. */
    private static final int SAMPLES_PER_PERIOD = 4;

    private static final double MAX_INCREASE = 0.25;
    private static final double DECREASE_FACTOR = 0.7;

    /** Keeps the rate near the throughput while something else limits that, so that a decrease takes effect at once. */
    private static final double MAX_RATE_PER_THROUGHPUT = 2;

    private long bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long periodRoundTripNanos = Long.MAX_VALUE;
    private long periodStartNanos;
    private long periodBytes;
    private int sampleCount;

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    void recordPage(long byteCount) {
        periodBytes += byteCount;
    }

    void recordRoundTrip(long roundTripNanos, long nowNanos) {
        if (periodStartNanos == 0) {
            periodStartNanos = nowNanos - roundTripNanos;
        }
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        periodRoundTripNanos = Math.min(periodRoundTripNanos, roundTripNanos);
        if (++sampleCount < SAMPLES_PER_PERIOD) {
            return;
        }
        double throughput = periodBytes * 1e9 / (nowNanos - periodStartNanos);
        double delayPerTarget = (double) (periodRoundTripNanos - minRoundTripNanos) / TARGET_DELAY_NANOS;
        if (delayPerTarget > 1) {
            bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, (long) (bytesPerSecond * DECREASE_FACTOR));
        } else if (bytesPerSecond < throughput * MAX_RATE_PER_THROUGHPUT) {
            bytesPerSecond += (long) (bytesPerSecond * MAX_INCREASE * (1 - delayPerTarget));
        }
        periodRoundTripNanos = Long.MAX_VALUE;
        periodStartNanos = nowNanos;
        periodBytes = 0;
        sampleCount = 0;
    }
}
