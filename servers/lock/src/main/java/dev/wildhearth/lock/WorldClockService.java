package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.WorldClock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the {@linkplain WorldClock world time} for one leadership term. The replicated time lags, so a new leader continues
 * from the clock of a running worker, or else skips as far as the earlier leader's workers can have run past the record.
 */
final class WorldClockService implements LockState.Observer {
    private static final Duration RECORD_INTERVAL = Duration.ofSeconds(5);

    /** Covers the commit of a record, and its way to the commit log. */
    private static final Duration RECORD_DELAY = Duration.ofSeconds(1);

    private final ReplicaContext context;
    private final WorldClock clock;
    private long proposedMillis;

    WorldClockService(ReplicaContext context) {
        this.context = context;
        clock = new WorldClock(context.node().loop());
    }

    /** Returns the time for a response to a worker whose request this term has handled. */
    long getNanos() {
        return clock.getNanos();
    }

    /** Returns the time, or the last recorded one if no worker has contacted this leader. */
    long estimateMillis() {
        return Math.max(clock.getMillis(), getRecordedMillis());
    }

    /** Handles the clock of a worker that has had a session. */
    void adoptWorkerTime(long worldNanos) {
        clock.advanceTo(Math.max(worldNanos, TimeUnit.MILLISECONDS.toNanos(getRecordedMillis())));
        recordTimeIfDue();
    }

    /**
     * Sets the clock for a worker that has none. A world without a time takes the later of two wall clocks, because one
     * that is behind would delay the timers that an earlier release has stored.
     */
    void startClock(long workerWallClockMillis) {
        if (clock.isSet()) {
            return;
        }
        if (getRecordedMillis() > 0) {
            skipUnrecordedTime(getRecordedMillis());
        } else {
            clock.advanceTo(TimeUnit.MILLISECONDS.toNanos(
                    Math.max(workerWallClockMillis, context.node().loop().getWallClockMillis())));
            recordTimeIfDue();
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
        clock.advanceTo(maxLag.plusMillis(recordedMillis).toNanos());
        recordTimeIfDue();
    }

    private long getRecordedMillis() {
        long worldMillis = context.state().getWorldMillis();
        return worldMillis > 0 ? worldMillis : context.settings().initialWorldTimeMillis();
    }
}
