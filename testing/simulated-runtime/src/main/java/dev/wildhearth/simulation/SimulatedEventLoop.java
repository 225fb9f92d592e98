package dev.wildhearth.simulation;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event loop of one process. Callbacks take no virtual time. */
final class SimulatedEventLoop implements EventLoop {
    /** After a pause, each source keeps its own order, but timers and input race. */
    private enum Source {
        TASK,
        TIMER,
        INPUT
    }

    private record DeferredEvent(Source source, Runnable task) {}

    private static final long MAX_RESUME_DELAY_NANOS = 200_000;
    private static final long MIN_RECHECK_NANOS = 20_000_000;

    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private final List<DeferredEvent> deferredEvents = new ArrayList<>();
    private final List<SimulatedExecutor> executors = new ArrayList<>();
    private boolean isPaused;
    private boolean isTerminated;

    SimulatedEventLoop(Scheduler scheduler, SimulatedNode node, RandomGenerator random) {
        this.scheduler = scheduler;
        this.node = node;
        this.random = random;
    }

    @Override
    public long getMonotonicNanos() {
        return node.getClock().getMonotonicNanos();
    }

    @Override
    public long getWallClockMillis() {
        return node.getClock().getWallClockMillis();
    }

    @Override
    public void execute(Runnable task) {
        enqueueEvent(Source.TASK, 0, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return new SimulatedTimer(0, task).startDelay(delay.toNanos());
    }

    @Override
    public Timer scheduleRepeating(Duration period, Runnable task) {
        if (!period.isPositive()) {
            throw new IllegalArgumentException("period must be positive: period=" + period);
        }
        return new SimulatedTimer(period.toNanos(), task).startDelay(period.toNanos());
    }

    @Override
    public BlockingExecutor createBlockingExecutor(String name, int threadCount) {
        var executor = new SimulatedExecutor(this, node.getDisk(), random, threadCount);
        executors.add(executor);
        return executor;
    }

    /** Schedules a network or disk event after {@code trueDelayNanos}. */
    void scheduleInput(long trueDelayNanos, Runnable task) {
        enqueueEvent(Source.INPUT, trueDelayNanos, task);
    }

    boolean isPaused() {
        return isPaused;
    }

    boolean isTerminated() {
        return isTerminated;
    }

    void pause() {
        isPaused = true;
    }

    void resume() {
        isPaused = false;
        long timerDelayNanos = random.nextLong(MAX_RESUME_DELAY_NANOS);
        for (DeferredEvent event : deferredEvents) {
            long delayNanos = switch (event.source()) {
                case TASK -> 0;
                case TIMER -> timerDelayNanos;
                case INPUT -> random.nextLong(MAX_RESUME_DELAY_NANOS);
            };
            enqueueEvent(event.source(), delayNanos, event.task());
        }
        deferredEvents.clear();
    }

    void terminate() {
        isTerminated = true;
        deferredEvents.clear();
        executors.forEach(SimulatedExecutor::interruptTasks);
    }

    private void enqueueEvent(Source source, long trueDelayNanos, Runnable task) {
        scheduler.schedule(trueDelayNanos, () -> runEvent(source, task));
    }

    private void runEvent(Source source, Runnable task) {
        if (isTerminated) {
            return;
        }
        if (isPaused) {
            deferredEvents.add(new DeferredEvent(source, task));
            return;
        }
        try {
            task.run();
        } catch (RuntimeException e) {
            node.handleFailure(e);
        }
    }

    private final class SimulatedTimer implements Timer, Runnable {
        /** Zero for a timer that runs once. */
        private final long periodNanos;

        private @Nullable Runnable task;
        private long deadlineNanos;

        SimulatedTimer(long periodNanos, Runnable task) {
            this.periodNanos = periodNanos;
            this.task = task;
        }

        Timer startDelay(long delayNanos) {
            deadlineNanos = getMonotonicNanos() + delayNanos;
            // A slow clock may return to its normal rate, so the timer checks it again before the projected time.
            long recheckNanos = Math.max(delayNanos + 1, MIN_RECHECK_NANOS);
            enqueueEvent(
                    Source.TIMER, Math.min(node.getClock().computeTrueDelayNanos(deadlineNanos), recheckNanos), this);
            return this;
        }

        @Override
        public void run() {
            if (task == null) {
                return;
            }
            long remainingNanos = deadlineNanos - getMonotonicNanos();
            if (remainingNanos > 0) {
                // The clock slowed down after the timer started.
                startDelay(remainingNanos);
                return;
            }
            task.run();
            if (periodNanos > 0) {
                startDelay(periodNanos);
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
