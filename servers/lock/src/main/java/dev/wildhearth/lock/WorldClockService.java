package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.WorldClock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the {@linkplain WorldClock world time} for one leadership term. The replicated time lags, so a new leader continues
 * from the clock of a running worker, or else skips as far as the earlier leader's workers can have run past the record.
 * That distance is bounded because renewals wait while the record is overdue.
 */
final class WorldClockService implements LockState.Observer {
    private static final Duration RECORD_INTERVAL = Duration.ofSeconds(5);

    /** Covers the commit of a record, and its way to the commit log. */
    private static final Duration RECORD_DELAY = Duration.ofSeconds(1);

    private final ReplicaContext context;
    private final WorldClock clock;

    /** The latest clock of the workers that have asked for a session before {@link #clock} was set. */
    private final WorldClock sessionlessClock;

    private long maxWallClockMillis;
    private long proposedMillis;

    WorldClockService(ReplicaContext context) {
        this.context = context;
        clock = new WorldClock(context.node().loop());
        sessionlessClock = new WorldClock(context.node().loop());
    }

    /** Returns the time for a response to a worker whose request this term has handled. */
    long getNanos() {
        return clock.getNanos();
    }

    boolean isSet() {
        return clock.isSet();
    }

    /** Returns whether a worker that is renewed now stays within the time that a later leader would skip. */
    boolean isRecorded() {
        return clock.getMillis() - context.state().getWorldMillis()
                <= RECORD_INTERVAL.plus(RECORD_DELAY).toMillis();
    }

    /** Returns the time, or a lower bound until the clock is set. */
    long estimateMillis() {
        return Math.max(Math.max(clock.getMillis(), sessionlessClock.getMillis()), getRecordedMillis());
    }

    /** Handles the clock of a worker whose session is open. No leader has skipped any time since that session began. */
    void adoptWorkerTime(long worldNanos) {
        clock.advanceTo(Math.max(worldNanos, TimeUnit.MILLISECONDS.toNanos(estimateMillis())));
        recordTimeIfDue();
    }

    /** Handles the clocks of a worker that asks for a session. It may have missed a skip, so it cannot set the clock. */
    void recordSessionlessTime(long worldNanos, long wallClockMillis) {
        maxWallClockMillis = Math.max(maxWallClockMillis, wallClockMillis);
        if (worldNanos > 0) {
            (clock.isSet() ? clock : sessionlessClock).advanceTo(worldNanos);
            recordTimeIfDue();
        }
    }

    /**
     * Sets the clock once no open session's worker has one. A world without a time takes the later of two wall clocks,
     * because one that is behind would delay the timers that an earlier release has stored.
     */
    void startClock() {
        if (getRecordedMillis() > 0) {
            skipUnrecordedTime(getRecordedMillis());
        } else if (sessionlessClock.isSet()) {
            adoptWorkerTime(sessionlessClock.getNanos());
        } else {
            adoptWorkerTime(TimeUnit.MILLISECONDS.toNanos(
                    Math.max(maxWallClockMillis, context.node().loop().getWallClockMillis())));
        }
    }

    void recordTimeIfDue() {
        if (clock.isSet() && clock.getMillis() - proposedMillis >= RECORD_INTERVAL.toMillis()) {
            proposedMillis = clock.getMillis();
            context.proposeCommand(new LockCommand.RecordWorldTime(proposedMillis));
        }
    }

    @Override
    public void onWitnessRestored(LockWitness witness) {
        if (witness.worldMillis() > 0) {
            skipUnrecordedTime(witness.worldMillis());
        }
    }

    private void skipUnrecordedTime(long recordedMillis) {
        Duration maxLag =
                RECORD_INTERVAL.plus(RECORD_DELAY).plus(context.settings().sessionTerm());
        adoptWorkerTime(maxLag.plusMillis(recordedMillis).toNanos());
    }

    private long getRecordedMillis() {
        long worldMillis = context.state().getWorldMillis();
        return worldMillis > 0 ? worldMillis : context.settings().initialWorldTimeMillis();
    }
}
