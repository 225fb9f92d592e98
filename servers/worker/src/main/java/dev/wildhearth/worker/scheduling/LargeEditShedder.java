package dev.wildhearth.worker.scheduling;

import dev.wildhearth.runtime.QueueDelay;
import java.time.Duration;

/**
 * Decides when a backlog of large edits is shed: once their mean age at dispatch has not fallen from one interval to the next.
 * After an outage the ages start high and fall, while under overload or behind a slow log they rise or stay. Small edits are
 * never shed, because recording that one has expired costs as much as running it. See journal/bugs/hang-30.md.
 */
public final class LargeEditShedder {
    /** The length of an interval, and the wait at this worker after which an edit is shed. */
    private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private long lastDispatchNanos;
    private long elapsedNanos;
    private double ageSumNanos;
    private int dispatchCount;
    private double previousMeanAgeNanos = Double.POSITIVE_INFINITY;
    private boolean isShedding;

    /** Returns whether the large edit that is being dispatched, which arrived at {@code arrivalNanos}, is to be shed. */
    public boolean isOverdue(long arrivalNanos) {
        return isShedding && lastDispatchNanos - arrivalNanos > INTERVAL_NANOS;
    }

    /** A large edit leaves the run queue {@code ageNanos} after its submission. */
    void recordDispatch(long ageNanos, long nowNanos) {
        // An outage must not end an interval, or the ages before it would be compared with those after it.
        elapsedNanos += dispatchCount == 0 ? 0 : Math.min(nowNanos - lastDispatchNanos, QueueDelay.TARGET_NANOS);
        lastDispatchNanos = nowNanos;
        ageSumNanos += (double) ageNanos;
        dispatchCount++;
        if (elapsedNanos >= INTERVAL_NANOS) {
            double meanAgeNanos = ageSumNanos / dispatchCount;
            isShedding |= meanAgeNanos >= previousMeanAgeNanos;
            startInterval(meanAgeNanos);
        }
    }

    /** No large edit is queued. */
    void endBacklog() {
        isShedding = false;
        startInterval(Double.POSITIVE_INFINITY);
    }

    private void startInterval(double meanAgeNanos) {
        previousMeanAgeNanos = meanAgeNanos;
        elapsedNanos = 0;
        ageSumNanos = 0;
        dispatchCount = 0;
    }
}
