package dev.wildhearth.commitlog.benchmark;

import dev.wildhearth.consensus.LongTable;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Measures how long a snapshot delays the writes to a table of 3.1 million fences, with and without its preparation. A
 * slice has the guards that 340,000 edits/s produce in 50 ms. Times are the thread's CPU time.
 */
final class SnapshotStallBenchmark {
    private static final int ROW_COUNT = 3_100_000;
    private static final int GUARDS_PER_BATCH = 85;
    private static final int BATCHES_PER_SLICE = 500;
    private static final int PREPARATION_SLICE_COUNT = 60;
    private static final int ROUND_COUNT = 8;

    private final LongTable table = new LongTable(4, 8192);
    private final SplittableRandom random = new SplittableRandom(1);

    private SnapshotStallBenchmark() {}

    static void main() {
        var benchmark = new SnapshotStallBenchmark();
        LongStream.range(0, ROW_COUNT).forEach(benchmark.table::insertRow);
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.measureRound(round % 2 == 1);
        }
    }

    private void measureRound(boolean isPrepared) {
        double ordinaryMillis = 0;
        for (int index = 0; index < PREPARATION_SLICE_COUNT; index++) {
            ordinaryMillis += measureSlice(() -> {}) / PREPARATION_SLICE_COUNT;
        }
        double maxPreparingMillis = 0;
        for (int index = 1; index <= PREPARATION_SLICE_COUNT; index++) {
            double progress = isPrepared ? (double) index / PREPARATION_SLICE_COUNT : 0;
            maxPreparingMillis = Math.max(maxPreparingMillis, measureSlice(() -> table.prepareSnapshot(progress)));
        }
        System.out.printf(
                Locale.ROOT,
                "prepared=%b mean_slice_ms=%.1f max_slice_before_snapshot_ms=%.1f slice_after_snapshot_ms=%.1f%n",
                isPrepared,
                ordinaryMillis,
                maxPreparingMillis,
                measureSlice(table::takeSnapshot));
    }

    private double measureSlice(Runnable firstStep) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        firstStep.run();
        long[] keys = new long[GUARDS_PER_BATCH];
        for (int batch = 0; batch < BATCHES_PER_SLICE; batch++) {
            Arrays.setAll(keys, _ -> random.nextInt(ROW_COUNT));
            for (long row : table.findRows(keys)) {
                table.setValue(row, 2, table.getValue(row, 2) + 1);
                table.setValue(row, 1, batch);
            }
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e6;
    }
}
