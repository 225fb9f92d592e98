package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Drives the tick loop by the {@link WorldClock}, so that a machine keeps its phase on another worker. */
public final class TickClock {
    private final EventLoop loop;
    private final WorldClock worldClock;

    public TickClock(EventLoop loop, WorldClock worldClock) {
        this.loop = loop;
        this.worldClock = worldClock;
    }

    public long getCurrentTick() {
        return worldClock.getTick();
    }

    /** Returns the monotonic time at which {@code tick} starts. */
    long getStartNanos(long tick) {
        return worldClock.getTickStartNanos(tick);
    }

    /** Calls {@code onTick} at the start of each tick. Ticks that pass during a pause, or that the clock skips, are omitted. */
    public void startTicking(LongConsumer onTick) {
        scheduleTick(getCurrentTick() + 1, onTick);
    }

    private void scheduleTick(long dueTick, LongConsumer onTick) {
        loop.schedule(Duration.ofNanos(Math.max(0, getStartNanos(dueTick) - loop.getMonotonicNanos())), () -> {
            long tick = Math.max(dueTick, getCurrentTick());
            onTick.accept(tick);
            scheduleTick(tick + 1, onTick);
        });
    }
}
