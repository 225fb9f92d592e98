package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** One node's estimate of a time that nodes exchange. It advances by monotonic time, and to any later reading of another node. */
public abstract sealed class SharedClock permits WorldClock, DeadlineClock {
    private final EventLoop loop;
    private boolean isSet;

    /** This clock less the monotonic clock. */
    long offsetNanos;

    SharedClock(EventLoop loop) {
        this.loop = loop;
        offsetNanos = -loop.getMonotonicNanos();
    }

    /** Adopts {@code readingNanos}, a past reading of another clock, if it is later than this one's. */
    public final void advanceTo(long readingNanos) {
        offsetNanos += Math.max(0, readingNanos - getNanos());
        isSet = true;
    }

    /** Until this holds, the clock counts from 0, and no rule may run. */
    public final boolean isSet() {
        return isSet;
    }

    public final long getNanos() {
        return loop.getMonotonicNanos() + offsetNanos;
    }

    public final long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(getNanos());
    }
}
