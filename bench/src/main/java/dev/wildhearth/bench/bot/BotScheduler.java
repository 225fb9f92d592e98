package dev.wildhearth.bench.bot;

import dev.wildhearth.client.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The timers of all bots on one event loop. The loop itself runs timers only after it has read every ready socket,
 * which takes milliseconds in a crowd, so {@link #runDueTasks} is also called after each frame. Not thread-safe.
 */
final class BotScheduler implements Scheduler {
    /** Timers that are not measured share wake-ups at multiples of this period. */
    private static final long COARSE_PERIOD_NANOS = 5_000_000;

    private record Timer(long deadlineNanos, long sequenceNumber, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return deadlineNanos == other.deadlineNanos
                    ? Long.compare(sequenceNumber, other.sequenceNumber)
                    : Long.compare(deadlineNanos, other.deadlineNanos);
        }
    }

    private final Scheduler loop;
    private final Consumer<RuntimeException> failureHandler;
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private final ArrayDeque<Runnable> immediateTasks = new ArrayDeque<>();
    private final TreeSet<Long> wakeUpDeadlines = new TreeSet<>();
    private long timerCount;
    private boolean isRunning;

    BotScheduler(Scheduler loop, Consumer<RuntimeException> failureHandler) {
        this.loop = loop;
        this.failureHandler = failureHandler;
    }

    @Override
    public long getMonotonicNanos() {
        return loop.getMonotonicNanos();
    }

    @Override
    public void execute(Runnable task) {
        if (!isRunning && immediateTasks.isEmpty()) {
            loop.execute(this::runDueTasks);
        }
        immediateTasks.add(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        scheduleExactly(
                Math.ceilDiv(getMonotonicNanos() + delay.toNanos(), COARSE_PERIOD_NANOS) * COARSE_PERIOD_NANOS, task);
    }

    /** Tasks with equal deadlines run in the order of these calls. */
    void scheduleExactly(long deadlineNanos, Runnable task) {
        timers.add(new Timer(deadlineNanos, timerCount++, task));
        requestWakeUp();
    }

    void runDueTasks() {
        if (isRunning) {
            return;
        }
        isRunning = true;
        long nowNanos = getMonotonicNanos();
        while (!immediateTasks.isEmpty()
                || (!timers.isEmpty() && timers.element().deadlineNanos() <= nowNanos)) {
            runTask(immediateTasks.isEmpty() ? timers.remove().task() : immediateTasks.remove());
        }
        isRunning = false;
        requestWakeUp();
    }

    void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            failureHandler.accept(exception);
        }
    }

    private void requestWakeUp() {
        if (isRunning || timers.isEmpty()) {
            return;
        }
        long deadlineNanos = timers.element().deadlineNanos();
        if (wakeUpDeadlines.isEmpty() || deadlineNanos < wakeUpDeadlines.first()) {
            wakeUpDeadlines.add(deadlineNanos);
            loop.schedule(Duration.ofNanos(Math.max(0, deadlineNanos - getMonotonicNanos())), () -> {
                wakeUpDeadlines.remove(deadlineNanos);
                runDueTasks();
            });
        }
    }
}
