package dev.wildhearth.bench.bot;

import dev.wildhearth.client.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The timers of all bots on one event loop, which it also paces. The thread sleeps until the next tick instead of waiting
 * for its sockets, because a wake-up costs more than a frame. The loop runs tasks only after it has read every ready
 * socket, so {@link #runDueTasks} is also called after each frame. Not thread-safe.
 */
final class BotScheduler implements Scheduler {
    /** Sends and receipts are each late by half of this on average, which the measured latencies include. */
    private static final long TICK_NANOS = 1_000_000;

    private final Scheduler loop;
    /** Keeps the shards of one machine from all needing a core at the same instant. */
    private final long phaseNanos;

    private final Consumer<RuntimeException> failureHandler;
    /** Every key exceeds {@link #currentTick}. */
    private final Long2ObjectMap<List<Runnable>> tasksByTick = new Long2ObjectOpenHashMap<>();

    private final ArrayDeque<Runnable> immediateTasks = new ArrayDeque<>();
    private final List<Runnable> tasksBeforePoll = new ArrayList<>();
    private final List<Runnable> tasksAfterPoll = new ArrayList<>();
    private long currentTick;
    private boolean isRunning;

    BotScheduler(Scheduler loop, ShardId shard, Consumer<RuntimeException> failureHandler) {
        phaseNanos = TICK_NANOS * shard.index() / shard.count();
        this.loop = loop;
        this.failureHandler = failureHandler;
        currentTick = Math.floorDiv(loop.getMonotonicNanos() - phaseNanos, TICK_NANOS);
        loop.execute(this::runNextTick);
    }

    @Override
    public long getMonotonicNanos() {
        return loop.getMonotonicNanos();
    }

    @Override
    public void execute(Runnable task) {
        immediateTasks.add(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        scheduleAt(getMonotonicNanos() + delay.toNanos(), task);
    }

    @Override
    public void reportCallbackFailure(Throwable failure) {
        failureHandler.accept(
                failure instanceof RuntimeException exception ? exception : new IllegalStateException(failure));
    }

    /** Runs {@code task} in the first tick from {@code deadlineNanos}. Tasks of one tick run in the order of these calls. */
    void scheduleAt(long deadlineNanos, Runnable task) {
        long tick = Math.ceilDiv(deadlineNanos - phaseNanos, TICK_NANOS);
        if (tick <= currentTick) {
            execute(task);
        } else {
            tasksByTick.computeIfAbsent(tick, (long _) -> new ArrayList<>()).add(task);
        }
    }

    /** Runs {@code task} once the loop has read every socket that is ready now. */
    void runAfterPoll(Runnable task) {
        tasksBeforePoll.add(task);
    }

    void runDueTasks() {
        if (isRunning) {
            return;
        }
        isRunning = true;
        runImmediateTasks();
        long dueTick = Math.floorDiv(getMonotonicNanos() - phaseNanos, TICK_NANOS);
        while (currentTick < dueTick) {
            currentTick++;
            for (Runnable task : Objects.requireNonNullElse(tasksByTick.remove(currentTick), List.<Runnable>of())) {
                runTask(task);
                runImmediateTasks();
            }
        }
        isRunning = false;
    }

    void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            failureHandler.accept(exception);
        }
    }

    private void runImmediateTasks() {
        while (!immediateTasks.isEmpty()) {
            runTask(immediateTasks.remove());
        }
    }

    private void runNextTick() {
        tasksAfterPoll.forEach(this::runTask);
        tasksAfterPoll.clear();
        LockSupport.parkNanos((currentTick + 1) * TICK_NANOS + phaseNanos - getMonotonicNanos());
        runDueTasks();
        tasksAfterPoll.addAll(tasksBeforePoll);
        tasksBeforePoll.clear();
        // Unlike execute, schedule lets the loop read its sockets first.
        loop.schedule(Duration.ZERO, this::runNextTick);
    }
}
