package dev.wildhearth.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The signal of overload: the minimum queueing delay of the last 100 to 200 ms, as in CoDel (RFC 8289). A burst or a
 * pause leaves it near zero, because the queue empties afterwards. Only a standing queue raises it. See docs/overload.md.
 */
public final class QueueDelay {
    /** Above this delay, players get fewer credits for edits. Every other reaction to overload starts below it. */
    public static final long TARGET_NANOS = Duration.ofMillis(100).toNanos();

    private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private final Metrics.Gauge gauge;
    private long intervalEndNanos;
    private long currentMinNanos;
    private long previousMinNanos;

    public QueueDelay(Metrics.Gauge millisGauge) {
        gauge = millisGauge;
    }

    /** The owner must call this several times per interval, with zero for an empty queue. */
    public void recordDelay(long delayNanos, long nowNanos) {
        if (nowNanos >= intervalEndNanos) {
            previousMinNanos = currentMinNanos;
            currentMinNanos = delayNanos;
            intervalEndNanos = nowNanos + INTERVAL_NANOS;
            gauge.set(TimeUnit.NANOSECONDS.toMillis(getDelayNanos()));
        } else {
            currentMinNanos = Math.min(currentMinNanos, delayNanos);
        }
    }

    public long getDelayNanos() {
        return Math.min(previousMinNanos, currentMinNanos);
    }
}
