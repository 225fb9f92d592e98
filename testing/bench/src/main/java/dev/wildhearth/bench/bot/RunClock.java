package dev.wildhearth.bench.bot;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Time since the start of the first phase. It is negative until then, and until the start is known. */
final class RunClock {
    private final BotScheduler scheduler;
    private long startNanos;

    RunClock(BotScheduler scheduler) {
        this.scheduler = scheduler;
        startNanos = scheduler.getMonotonicNanos() + TimeUnit.DAYS.toNanos(1);
    }

    void setStartNanos(long newStartNanos) {
        startNanos = newStartNanos;
    }

    long getMicros() {
        return Math.floorDiv(scheduler.getMonotonicNanos() - startNanos, 1000);
    }

    double getSeconds() {
        return getMicros() / 1e6;
    }

    /** Runs {@code task} at {@code timeSeconds}, and passes it that time in microseconds. */
    void scheduleAt(double timeSeconds, LongConsumer task) {
        long timeMicros = (long) (timeSeconds * 1e6);
        scheduler.scheduleAt(startNanos + timeMicros * 1000, () -> task.accept(timeMicros));
    }
}
