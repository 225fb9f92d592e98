package dev.wildhearth.worker.scheduling;

import dev.wildhearth.runtime.QueueDelay;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;

/**
 * Decides when a backlog of large edits is shed: once their median age at dispatch has not fallen from one interval to the next.
 * After an outage the ages start high and fall, while under overload or behind a slow log they rise or stay. Small edits are
 * never shed, because recording that one has expired costs as much as running it. Clients
 * report a part of each age, so one of them could set a mean. See journal/bugs/hang-30.md.
 */
public final class LargeEditShedder {
    /** The length of an interval, and the wait at this worker after which an edit is shed. */
    private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final LongArrayList agesNanos = new LongArrayList();
    private long lastDispatchNanos;
    private long elapsedNanos;
    private long previousMedianAgeNanos = Long.MAX_VALUE;
    private boolean isShedding;

    /** Returns whether the large edit that is being dispatched, which arrived at {@code arrivalNanos}, is to be shed. */
    public boolean isOverdue(long arrivalNanos) {
        return isShedding && lastDispatchNanos - arrivalNanos > INTERVAL_NANOS;
    }

    /** A large edit leaves the run queue {@code ageNanos} after its submission. */
    void recordDispatch(long ageNanos, long nowNanos) {
        // An outage must not end an interval, or the ages before it would be compared with those after it.
        elapsedNanos += agesNanos.isEmpty() ? 0 : Math.min(nowNanos - lastDispatchNanos, QueueDelay.TARGET_NANOS);
        lastDispatchNanos = nowNanos;
        agesNanos.add(ageNanos);
        if (elapsedNanos >= INTERVAL_NANOS) {
            agesNanos.sort(null);
            long medianAgeNanos = agesNanos.getLong(agesNanos.size() / 2);
            isShedding |= medianAgeNanos >= previousMedianAgeNanos;
            startInterval(medianAgeNanos);
        }
    }

    /** No large edit is queued. */
    void endBacklog() {
        isShedding = false;
        startInterval(Long.MAX_VALUE);
    }

    private void startInterval(long medianAgeNanos) {
        previousMedianAgeNanos = medianAgeNanos;
        elapsedNanos = 0;
        agesNanos.clear();
    }
}
