package dev.wildhearth.worker.scheduling;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.QueueDelay;

/**
 * Measures the run queue's {@link QueueDelay}. An edit's wait counts only as far as the worker has been running edits
 * without emptying the queue, so the time of a failover, a lease's expiry or a pause is not taken for overload.
 */
final class BacklogMeter {
    /** A longer gap between two slices is a pause of the process. */
    private static final long MAX_GAP_NANOS = QueueDelay.TARGET_NANOS;

    /** Fair queueing serves light players at once, so the longest wait among about this many edits counts. */
    private static final int PEAK_DECAY_DIVISOR = 64;

    private final QueueDelay queueDelay;
    private long peakWaitNanos;
    private long busyNanos;
    private long lastSliceEndNanos;

    BacklogMeter(Metrics.Gauge millisGauge) {
        queueDelay = new QueueDelay(millisGauge);
    }

    long getDelayNanos() {
        return queueDelay.getDelayNanos();
    }

    /** A player's edit leaves the run queue {@code waitNanos} after its arrival. */
    void recordWait(long waitNanos) {
        peakWaitNanos = Math.max(waitNanos, peakWaitNanos - peakWaitNanos / PEAK_DECAY_DIVISOR);
    }

    /** {@code hasEdits} is whether players' edits remain in the queue. */
    void finishSlice(boolean hasEdits, boolean isStalled, long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastSliceEndNanos, MAX_GAP_NANOS);
        if (!isStalled && hasEdits) {
            busyNanos += elapsedNanos;
        } else {
            busyNanos = 0;
            peakWaitNanos = 0;
        }
        lastSliceEndNanos = nowNanos;
        queueDelay.recordDelay(Math.min(busyNanos, peakWaitNanos), nowNanos);
    }
}
