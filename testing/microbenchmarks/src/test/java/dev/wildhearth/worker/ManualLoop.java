package dev.wildhearth.worker;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;

/** An event loop on the calling thread, whose timers have no delay. */
final class ManualLoop implements EventLoop {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public Timer scheduleRepeating(Duration period, Runnable task) {
        throw new UnsupportedOperationException("scheduleRepeating");
    }

    @Override
    public BlockingExecutor createBlockingExecutor(String name, int threadCount) {
        throw new UnsupportedOperationException("createBlockingExecutor");
    }
}
