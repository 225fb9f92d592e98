package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Machine;
import java.util.concurrent.TimeUnit;

/**
 * One node's estimate of the world time, which starts at a world's creation from the Unix time and then counts how long the
 * world has run. It advances by monotonic time, and to any later reading of another node, so it never decreases.
 */
public final class WorldClock {
    private static final long TICK_NANOS = Machine.Schedule.TICK_DURATION.toNanos();

    private final EventLoop loop;
    private boolean isSet;

    /** This clock less the monotonic clock. */
    private long offsetNanos;

    public WorldClock(EventLoop loop) {
        this.loop = loop;
        offsetNanos = -loop.getMonotonicNanos();
    }

    /** Adopts {@code readingNanos}, a past reading of another clock, if it is later than this one's. */
    public void advanceTo(long readingNanos) {
        offsetNanos += Math.max(0, readingNanos - getNanos());
        isSet = true;
    }

    /** Until this holds, the clock counts from 0, and no rule may run. */
    public boolean isSet() {
        return isSet;
    }

    public long getNanos() {
        return loop.getMonotonicNanos() + offsetNanos;
    }

    public long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(getNanos());
    }

    public long getTick() {
        return getNanos() / TICK_NANOS;
    }

    /** Returns the monotonic time at which {@code tick} starts. */
    public long getTickStartNanos(long tick) {
        return tick * TICK_NANOS - offsetNanos;
    }
}
