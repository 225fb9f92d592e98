package dev.wildhearth.gateway.view;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Machine;
import java.util.concurrent.TimeUnit;

/** The world time, from the latest reading that a worker has sent. It may step back, because that time stops in an outage. */
public final class WorldTimeEstimate {
    private final EventLoop loop;
    private boolean isSet;
    private long readingMillis;
    private long readingNanos;

    WorldTimeEstimate(EventLoop loop) {
        this.loop = loop;
    }

    public void recordReading(long worldMillis) {
        isSet = true;
        readingMillis = worldMillis;
        readingNanos = loop.getMonotonicNanos();
    }

    boolean isSet() {
        return isSet;
    }

    long getTick() {
        return getMillis() / Machine.Schedule.TICK_DURATION.toMillis();
    }

    /** Returns 0 unless {@link #isSet}. */
    long getMillis() {
        return isSet() ? readingMillis + TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - readingNanos) : 0;
    }
}
