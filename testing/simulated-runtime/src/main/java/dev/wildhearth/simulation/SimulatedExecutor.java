package dev.wildhearth.simulation;

import dev.wildhearth.runtime.BlockingExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs each task atomically at a later virtual time. A crash runs the tasks in progress up to a random disk operation,
 * so that it can fall between a write and its sync.
 */
final class SimulatedExecutor implements BlockingExecutor {
    private static final long MIN_TASK_NANOS = 10_000;
    private static final long MAX_TASK_NANOS = 300_000;

    private final SimulatedEventLoop loop;
    private final SimulatedDisk disk;
    private final RandomGenerator random;
    /** Each task returns its callback. */
    private final Queue<Supplier<Runnable>> queuedTasks = new ArrayDeque<>();

    private final List<Supplier<Runnable>> startedTasks = new ArrayList<>();
    private int idleThreadCount;
    /** The previous task's sync time elapses before the next task runs, so that data becomes durable late. */
    private long expectedSyncNanos;

    SimulatedExecutor(SimulatedEventLoop loop, SimulatedDisk disk, RandomGenerator random, int threadCount) {
        this.loop = loop;
        this.disk = disk;
        this.random = random;
        idleThreadCount = threadCount;
    }

    @Override
    public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        queuedTasks.add(() -> {
            try {
                T result = task.call();
                return () -> onSuccess.accept(result);
            } catch (Exception e) {
                return () -> onFailure.accept(e);
            }
        });
        startNextTask();
    }

    void interruptTasks() {
        List.copyOf(startedTasks).forEach(disk::runUntilKilled);
    }

    private void startNextTask() {
        if (idleThreadCount == 0 || queuedTasks.isEmpty()) {
            return;
        }
        idleThreadCount--;
        Supplier<Runnable> task = queuedTasks.remove();
        startedTasks.add(task);
        long elapsedSyncNanos = Math.min(expectedSyncNanos, disk.getSyncDelayNanos());
        loop.scheduleInput(
                loop.getCpu().getRemainingNanos() + elapsedSyncNanos + random.nextLong(MIN_TASK_NANOS, MAX_TASK_NANOS),
                () -> runTask(task, elapsedSyncNanos));
    }

    private void runTask(Supplier<Runnable> task, long elapsedSyncNanos) {
        startedTasks.remove(task);
        long initialSyncCount = disk.getSyncCount();
        Runnable callback = task.get();
        expectedSyncNanos = (disk.getSyncCount() - initialSyncCount) * disk.getSyncDelayNanos();
        loop.scheduleInput(Math.max(MIN_TASK_NANOS, expectedSyncNanos - elapsedSyncNanos), () -> {
            idleThreadCount++;
            startNextTask();
            callback.run();
        });
    }
}
