package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Decides when the leader records its time in the {@link ArrivalTable}. */
final class ArrivalClock {
    private final EventLoop loop;
    private final long initialClockId;
    private long lastEpoch = -1;
    private long lastMillis;

    /** The wall clock less the monotonic clock, as of the last step. */
    private long clockId;

    ArrivalClock(EventLoop loop) {
        this.loop = loop;
        initialClockId = readClockId();
    }

    /** Returns the command that must precede a batch that arrives now. The command of an earlier {@code epoch} may have been dropped. */
    Optional<LogCommand> createCommand(long epoch) {
        long millis = loop.getWallClockMillis();
        if (epoch == lastEpoch && millis >= lastMillis && millis < lastMillis + ArrivalTime.PERIOD_MILLIS) {
            return Optional.empty();
        }
        lastEpoch = epoch;
        lastMillis = millis;
        long currentClockId = readClockId();
        boolean hasStepped = Math.abs(currentClockId - initialClockId) > ArrivalTime.PERIOD_MILLIS;
        return Optional.of(new LogCommand.RecordArrival(millis, currentClockId, hasStepped));
    }

    long readClockId() {
        long offsetMillis = loop.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos());
        if (Math.abs(offsetMillis - clockId) > ArrivalTime.PERIOD_MILLIS) {
            clockId = offsetMillis;
        }
        return clockId;
    }
}
