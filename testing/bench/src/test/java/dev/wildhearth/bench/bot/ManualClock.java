package dev.wildhearth.bench.bot;

import dev.wildhearth.client.Scheduler;
import java.time.Duration;

/** An event loop that runs no task. A test advances it and calls {@link BotScheduler#runDueTasks}. */
final class ManualClock implements Scheduler {
    long millis;

    @Override
    public long getMonotonicNanos() {
        return millis * 1_000_000;
    }

    @Override
    public void execute(Runnable task) {}

    @Override
    public void schedule(Duration delay, Runnable task) {}
}
