package dev.wildhearth.worker.machine;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.Machine;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Numbers ticks from the Unix epoch, so that a machine keeps its phase on another worker. The wall clocks are read once;
 * after that only monotonic time counts, and a clock step neither repeats nor skips ticks.
 */
public final class TickClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(TickClock.class);
    private static final long TICK_NANOS = Machine.Schedule.TICK_DURATION.toNanos();
    private static final long MAX_CLOCK_ERROR_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;
    private long epochOffsetNanos;
    private boolean isSynchronized;

    public TickClock(EventLoop loop) {
        this.loop = loop;
        epochOffsetNanos = TimeUnit.MILLISECONDS.toNanos(loop.getWallClockMillis()) - loop.getMonotonicNanos();
    }

    /** Adopts the median of the worker's and the lock replicas' clocks if its own is wrong, because ticks are stored. */
    public void synchronizeClock(NodeContext context, Runnable onSynchronized) {
        new ClockComparison(context, () -> loop.getMonotonicNanos() + epochOffsetNanos, offsetNanos -> {
                    if (Math.abs(offsetNanos) > MAX_CLOCK_ERROR_NANOS) {
                        LOGGER.warn(
                                "this host's wall clock differs from the lock replicas', so ticks follow theirs: offsetMillis={}",
                                TimeUnit.NANOSECONDS.toMillis(offsetNanos));
                        epochOffsetNanos += offsetNanos;
                    }
                    isSynchronized = true;
                    onSynchronized.run();
                })
                .sendProbes();
    }

    /** No rule may run before this holds. */
    public boolean isSynchronized() {
        return isSynchronized;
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
