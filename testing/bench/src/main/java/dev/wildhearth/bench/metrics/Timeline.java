package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Phase;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code ack} latency of player edits over time. */
public final class Timeline {
    private static final long RECOVERED_ACK_MICROS = 200_000;
    private static final int BINS_PER_SECOND = 100;

    /** The edits that were scheduled in one second, and the number that were saved in it. */
    public record Point(
            int second,
            long savedCount,
            @Nullable Double ackP50Ms,
            @Nullable Double ackP99Ms,
            @Nullable Double ackMaxMs) {}

    private final Aggregate[] seconds;
    private final int[] ackCountsByBin;
    private final int[] slowAckCountsByBin;

    Timeline(double durationSeconds) {
        seconds = Stream.generate(Aggregate::new)
                .limit((long) Math.ceil(durationSeconds))
                .toArray(Aggregate[]::new);
        ackCountsByBin = new int[seconds.length * BINS_PER_SECOND];
        slowAckCountsByBin = new int[ackCountsByBin.length];
    }

    void addAck(long scheduledMicros, long ackMicros) {
        int bin = (int) (scheduledMicros * BINS_PER_SECOND / 1_000_000);
        if (bin < ackCountsByBin.length) {
            seconds[bin / BINS_PER_SECOND].getLatencies(Metric.Latency.ACK).recordMicros(ackMicros, 1);
            ackCountsByBin[bin]++;
            slowAckCountsByBin[bin] += ackMicros > RECOVERED_ACK_MICROS ? 1 : 0;
        }
        long savedSecond = (scheduledMicros + ackMicros) / 1_000_000;
        if (savedSecond < seconds.length) {
            seconds[(int) savedSecond].savedCount++;
        }
    }

    /** Returns the time from {@code revertSeconds} to the end of the last slow window; infinite if that ends the phase. */
    double computeRecoverySeconds(double revertSeconds, Phase phase) {
        int endBin = (int) (phase.getEndSeconds() * BINS_PER_SECOND);
        int revertBin = (int) (revertSeconds * BINS_PER_SECOND);
        double recoverySeconds = 0;
        for (int bin = Math.max(revertBin, (int) (phase.startSeconds() * BINS_PER_SECOND));
                bin < endBin;
                bin += BINS_PER_SECOND) {
            int windowEndBin = Math.min(endBin, bin + BINS_PER_SECOND);
            if (100L * Arrays.stream(slowAckCountsByBin, bin, windowEndBin).sum()
                    > Arrays.stream(ackCountsByBin, bin, windowEndBin).sum()) {
                recoverySeconds = windowEndBin == endBin
                        ? Double.POSITIVE_INFINITY
                        : (windowEndBin - revertBin) / (double) BINS_PER_SECOND;
            }
        }
        return recoverySeconds;
    }

    public List<Point> listPoints() {
        return IntStream.range(0, seconds.length)
                .mapToObj(second -> {
                    Latencies acks = seconds[second].getLatencies(Metric.Latency.ACK);
                    return new Point(
                            second,
                            seconds[second].savedCount,
                            acks.computeMillis(Metric.Statistic.P50).orElse(null),
                            acks.computeMillis(Metric.Statistic.P99).orElse(null),
                            acks.computeMillis(Metric.Statistic.MAX).orElse(null));
                })
                .toList();
    }
}
