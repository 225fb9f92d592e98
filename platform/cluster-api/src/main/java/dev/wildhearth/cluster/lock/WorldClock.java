package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Machine;

/**
 * One node's estimate of the world time, which starts at a world's creation from the Unix time and then counts how long the
 * world has run. It never decreases.
 */
public final class WorldClock extends SharedClock {
    private static final long TICK_NANOS = Machine.Schedule.TICK_DURATION.toNanos();

    public WorldClock(EventLoop loop) {
        super(loop);
    }

    public long getTick() {
        return getNanos() / TICK_NANOS;
    }

    /** Returns the monotonic time at which {@code tick} starts. */
    public long getTickStartNanos(long tick) {
        return tick * TICK_NANOS - offsetNanos;
    }
}
