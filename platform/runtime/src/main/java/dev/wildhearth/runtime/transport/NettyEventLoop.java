package dev.wildhearth.runtime.transport;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.os.AffinityGroup;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.os.NodeThreads;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.Closeable;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An event loop on the thread that also performs the node's socket I/O, so a message crosses no thread. */
public final class NettyEventLoop implements EventLoop, Closeable {
    /** Tasks yield to socket I/O and timers after this long. */
    private static final Duration TASK_QUANTUM = Duration.ofMillis(1);

    /** A busy loop runs this many timers in about a second. */
    private static final int LAG_SAMPLE_COUNT = 256;

    /** Bounds what one pause of the process adds to {@link #timerLagNanos}. */
    private static final long MAX_LAG_SAMPLE_NANOS = Duration.ofMillis(5).toNanos();

    private final AffinityGroup affinityGroup = new AffinityGroup();
    private final SingleThreadIoEventLoop nettyLoop;
    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
    private final Runnable drainTask = this::drainTasks;
    private final Queue<ExecutorService> threadPools = new ConcurrentLinkedQueue<>();
    private final long originNanos = System.nanoTime() - Duration.ofDays(365).toNanos();
    /** An exponentially weighted mean. */
    private long timerLagNanos;

    /** No callback runs once this is set, by a failure or by {@link #close}. */
    private volatile boolean isTerminated;

    /** {@code failureHandler} receives the first exception that escapes a callback. */
    public NettyEventLoop(String threadName, Consumer<Throwable> failureHandler) {
        this(threadName, Duration.ZERO, failureHandler);
    }

    /** While the loop is busy, its input waits for a timer or a task, or at most {@code readInterval}. */
    public NettyEventLoop(String threadName, Duration readInterval, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        nettyLoop = new SingleThreadIoEventLoop(
                null,
                affinityGroup.createThreadFactory(threadName),
                readInterval.isZero()
                        ? NativeTransport.createIoHandlerFactory()
                        : PacedIoHandler.createFactory(readInterval),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM.toMillis());
    }

    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long readStealNanos() {
        return StealTime.readNanosPerProcessor();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getTimerLagNanos() {
        return timerLagNanos;
    }

    @Override
    public void execute(Runnable task) {
        if (isTerminated) {
            return;
        }
        tasks.add(task);
        if (isDrainScheduled.compareAndSet(false, true)) {
            try {
                nettyLoop.execute(drainTask);
            } catch (RejectedExecutionException _) {
                // The loop was closed concurrently, which discards its tasks.
            }
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        var timer = new LoopTimer(0, task);
        timer.startDelay(delay.toNanos());
        return timer;
    }

    @Override
    public Timer scheduleRepeating(Duration period, Runnable task) {
        if (!period.isPositive()) {
            throw new IllegalArgumentException("period must be positive: period=" + period);
        }
        var timer = new LoopTimer(period.toNanos(), task);
        timer.startDelay(period.toNanos());
        return timer;
    }

    @Override
    public BlockingExecutor createBlockingExecutor(String name, int threadCount) {
        // A single thread, such as a log's writer, alternates with the loop. A pool is for work in parallel with it.
        return createExecutor(
                threadCount,
                threadCount == 1 ? affinityGroup.createThreadFactory(name) : NodeThreads.createFactory(name));
    }

    @Override
    public BlockingExecutor createBackgroundExecutor(String name) {
        return createExecutor(1, BackgroundThreads.createFactory(name));
    }

    private BlockingExecutor createExecutor(int threadCount, ThreadFactory threadFactory) {
        ExecutorService threadPool = Executors.newFixedThreadPool(threadCount, threadFactory);
        threadPools.add(threadPool);
        return new BlockingExecutor() {
            @Override
            public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
                threadPool.execute(() -> runCallback(() -> {
                    try {
                        T result = task.call();
                        execute(() -> onSuccess.accept(result));
                    } catch (Exception e) {
                        execute(() -> onFailure.accept(e));
                    }
                }));
            }
        };
    }

    /** Closes all sockets, and waits for the running callback and blocking tasks. Must not be called on the loop. */
    @Override
    public void close() {
        isTerminated = true;
        var _ = nettyLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        threadPools.forEach(ExecutorService::close);
    }

    /** Runs protocol logic. Netty would log an exception and continue, with the node's invariants broken. */
    void runCallback(Runnable callback) {
        if (isTerminated) {
            return;
        }
        try {
            callback.run();
        } catch (Throwable failure) {
            isTerminated = true;
            failureHandler.accept(failure);
        }
    }

    /** Runs {@code task} on the loop's thread while the loop closes. */
    void addShutdownHook(Runnable task) {
        nettyLoop.addShutdownHook(task);
    }

    /** Runs {@code task} after this iteration's input, timers and tasks, before the loop blocks. */
    void executeAfterIteration(Runnable task) {
        nettyLoop.executeAfterEventLoopIteration(() -> runCallback(task));
    }

    private void drainTasks() {
        long deadlineNanos = getMonotonicNanos() + TASK_QUANTUM.toNanos();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runCallback(task);
            if (!tasks.isEmpty() && getMonotonicNanos() > deadlineNanos) {
                // Unlike a submitted task, a scheduled one waits for the next iteration.
                var _ = nettyLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
                return;
            }
        }
        isDrainScheduled.set(false);
        if (!tasks.isEmpty() && isDrainScheduled.compareAndSet(false, true)) {
            nettyLoop.execute(drainTask);
        }
    }

    private final class LoopTimer implements Timer, Runnable {
        /** Zero for a timer that runs once. */
        private final long periodNanos;

        private final Runnable task;
        private @Nullable Future<?> nextRun;
        private long deadlineNanos;
        private boolean isCancelled;

        LoopTimer(long periodNanos, Runnable task) {
            this.periodNanos = periodNanos;
            this.task = task;
        }

        void startDelay(long delayNanos) {
            deadlineNanos = getMonotonicNanos() + delayNanos;
            nextRun = nettyLoop.schedule(this, delayNanos, TimeUnit.NANOSECONDS);
        }

        @Override
        public void run() {
            long lagNanos = Math.clamp(getMonotonicNanos() - deadlineNanos, 0, MAX_LAG_SAMPLE_NANOS);
            timerLagNanos += (lagNanos - timerLagNanos) / LAG_SAMPLE_COUNT;
            runCallback(task);
            if (periodNanos > 0 && !isCancelled) {
                // Counting from the deadline keeps the rate exact. After a missed run, the schedule restarts.
                long delayNanos = deadlineNanos + periodNanos - getMonotonicNanos();
                startDelay(delayNanos > 0 ? delayNanos : periodNanos);
            }
        }

        @Override
        public void cancel() {
            isCancelled = true;
            requireNonNull(nextRun).cancel(false);
        }
    }
}
