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
    private long largeBacklogNanos;
    private boolean hasRunLargeEdit;
    private long lastSliceEndNanos;

    BacklogMeter(Metrics.Gauge millisGauge) {
        queueDelay = new QueueDelay(millisGauge);
    }

    long getDelayNanos() {
        return queueDelay.getDelayNanos();
    }

    /** Returns for how long large edits have been waiting without a break. */
    long getLargeBacklogNanos() {
        return largeBacklogNanos;
    }

    /** A player's edit leaves the run queue {@code waitNanos} after its arrival. */
    void recordWait(long waitNanos) {
        peakWaitNanos = Math.max(waitNanos, peakWaitNanos - peakWaitNanos / PEAK_DECAY_DIVISOR);
    }

    void recordLargeEdit() {
        hasRunLargeEdit = true;
    }

    /**
     * The first two flags say which kinds of players' edits remain in the queue. A slow log also counts as a stall, but
     * lets some large edits run, so only a stall in which none ran suspends the time of their backlog.
     */
    void finishSlice(boolean hasSmallEdits, boolean hasLargeEdits, boolean isStalled, long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastSliceEndNanos, MAX_GAP_NANOS);
        if (!hasLargeEdits) {
            largeBacklogNanos = 0;
        } else if (!isStalled || hasRunLargeEdit) {
            largeBacklogNanos += elapsedNanos;
        }
        hasRunLargeEdit = false;
        if (!isStalled && (hasSmallEdits || hasLargeEdits)) {
            busyNanos += elapsedNanos;
        } else {
            busyNanos = 0;
            peakWaitNanos = 0;
        }
        lastSliceEndNanos = nowNanos;
        queueDelay.recordDelay(Math.min(busyNanos, peakWaitNanos), nowNanos);
    }
}
