package dev.wildhearth.compare.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.HdrHistogram.Histogram;

/**
 * The measured interval of one load level. The rate counts the operations that complete inside it. Latencies also
 * include those that complete after it, so a starved operation is not omitted.
 */
public final class MeasurementWindow {
    private final long startNanos;
    private final long endNanos;
    private final List<Recorder> recorders = new CopyOnWriteArrayList<>();

    /** Times are values of {@link System#nanoTime}. */
    public MeasurementWindow(long startNanos, Duration duration) {
        this.startNanos = startNanos;
        endNanos = startNanos + duration.toNanos();
    }

    public boolean hasEnded(long nowNanos) {
        return nowNanos - endNanos >= 0;
    }

    public Recorder createRecorder() {
        var recorder = new Recorder();
        recorders.add(recorder);
        return recorder;
    }

    /** Merges the recorders, which must no longer be in use. */
    public LevelResult computeResult(LoadLevel level, double cpuCores) {
        var micros = new Histogram(3);
        long completedCount = 0;
        for (Recorder recorder : recorders) {
            micros.add(recorder.latencyMicros);
            completedCount += recorder.completedCount;
        }
        return new LevelResult(
                level,
                Math.round(completedCount * 1e9 / (endNanos - startNanos)),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3,
                cpuCores);
    }

    /** Records the operations of one thread. */
    public final class Recorder {
        private final Histogram latencyMicros = new Histogram(3);
        private long completedCount;

        public void recordOperations(int operationCount, long sentNanos, long answeredNanos) {
            if (answeredNanos - startNanos >= 0) {
                latencyMicros.recordValueWithCount((answeredNanos - sentNanos) / 1000, operationCount);
                completedCount += hasEnded(answeredNanos) ? 0 : operationCount;
            }
        }
    }
}
