package dev.wildhearth.simulation;

import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event loop of one process. While its CPU is busy, events wait in the order of their due times. */
final class SimulatedEventLoop implements EventLoop {
    /** After a pause, each source keeps its own order, but timers and input race. */
    private enum Source {
        TASK,
        TIMER,
        INPUT
    }

    private record DeferredEvent(Source source, Runnable task) {}

    private record WaitingEvent(long dueNanos, long sequence, Source source, Runnable task) {}

    private static final long MAX_RESUME_DELAY_NANOS = 200_000;
    private static final long MIN_RECHECK_NANOS = 20_000_000;

    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final SimulatedCpu cpu;
    private final RandomGenerator random;
    private final VersionGate.Policy gatePolicy;

    /** While it has events, a call of {@link #runWaitingEvent} is scheduled. */
    private final Queue<WaitingEvent> waitingEvents = new PriorityQueue<>(
            Comparator.comparingLong(WaitingEvent::dueNanos).thenComparingLong(WaitingEvent::sequence));

    private final List<DeferredEvent> deferredEvents = new ArrayList<>();
    private final List<SimulatedExecutor> executors = new ArrayList<>();
    private long nextSequence;
    private boolean isPaused;
    private boolean isTerminated;

    SimulatedEventLoop(Scheduler scheduler, SimulatedNode node, RandomGenerator random, VersionGate.Policy gatePolicy) {
        this.scheduler = scheduler;
        this.node = node;
        cpu = node.getCpu();
        this.random = random;
        this.gatePolicy = gatePolicy;
    }

    @Override
    public long readStealNanos() {
        return node.getStealNanos();
    }

    @Override
    public long getMonotonicNanos() {
        cpu.chargeClockRead();
        return node.getClock().getMonotonicNanos();
    }

    @Override
    public long getWallClockMillis() {
        return node.getClock().getWallClockMillis();
    }

    @Override
    public void execute(Runnable task) {
        enqueueEvent(Source.TASK, cpu.getRemainingNanos(), task);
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

    /** Schedules a network or disk event after {@code trueDelayNanos}, which is negative if it is already due. */
    void scheduleInput(long trueDelayNanos, Runnable task) {
        enqueueEvent(Source.INPUT, trueDelayNanos, task);
    }

    SimulatedCpu getCpu() {
        return cpu;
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
        long dueNanos = scheduler.getNowNanos() + trueDelayNanos;
        scheduler.schedule(trueDelayNanos, () -> {
            if (waitingEvents.isEmpty() && cpu.getRemainingNanos() == 0) {
                runEvent(source, task);
                return;
            }
            if (waitingEvents.isEmpty()) {
                scheduler.schedule(cpu.getRemainingNanos(), this::runWaitingEvent);
            }
            waitingEvents.add(new WaitingEvent(dueNanos, nextSequence++, source, task));
        });
    }

    private void runWaitingEvent() {
        WaitingEvent event = waitingEvents.remove();
        runEvent(event.source(), event.task());
        if (!waitingEvents.isEmpty()) {
            scheduler.schedule(cpu.getRemainingNanos(), this::runWaitingEvent);
        }
    }

    private void runEvent(Source source, Runnable task) {
        if (isTerminated) {
            return;
        }
        if (isPaused) {
            deferredEvents.add(new DeferredEvent(source, task));
            return;
        }
        VersionGate.setThreadPolicy(gatePolicy);
        try {
            cpu.runCallback(task);
        } catch (RuntimeException e) {
            node.handleFailure(e);
        } finally {
            VersionGate.setThreadPolicy(null);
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
            deadlineNanos = node.getClock().getMonotonicNanos() + delayNanos;
            // A slow clock may return to its normal rate, so the timer checks it again before the projected time.
            long recheckNanos = cpu.getRemainingNanos() + Math.max(delayNanos + 1, MIN_RECHECK_NANOS);
            enqueueEvent(
                    Source.TIMER, Math.min(node.getClock().computeTrueDelayNanos(deadlineNanos), recheckNanos), this);
            return this;
        }

        @Override
        public void run() {
            if (task == null) {
                return;
            }
            long remainingNanos = deadlineNanos - node.getClock().getMonotonicNanos();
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
