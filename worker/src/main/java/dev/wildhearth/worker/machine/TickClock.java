package dev.wildhearth.worker.machine;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Machine;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Numbers ticks from the Unix epoch, so that a machine keeps its phase on another worker. The wall clock is read once;
 * after that only monotonic time counts, and a clock step neither repeats nor skips ticks.
 */
public final class TickClock {
    private static final long TICK_NANOS = Machine.Schedule.TICK_DURATION.toNanos();

    private final EventLoop loop;
    private final long epochOffsetNanos;

    public TickClock(EventLoop loop) {
        this.loop = loop;
        epochOffsetNanos = TimeUnit.MILLISECONDS.toNanos(loop.getWallClockMillis()) - loop.getMonotonicNanos();
    }

    public long getCurrentTick() {
        return Math.floorDiv(loop.getMonotonicNanos() + epochOffsetNanos, TICK_NANOS);
    }

    /** Returns the monotonic time at which {@code tick} starts. */
    long getStartNanos(long tick) {
        return tick * TICK_NANOS - epochOffsetNanos;
    }

    /** Calls {@code onTick} at the start of each tick. Ticks that pass during a pause are omitted. */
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
