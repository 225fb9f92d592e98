package dev.wildhearth.gateway.websocket;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;

/** Passes tasks between one I/O thread and the gateway's event loop, in order and in batches. */
final class ThreadBridge {
    private final Executor ioThread;
    private final EventLoop logicLoop;
    private final long readIntervalNanos;

    /** Confined to the I/O thread, like {@code lastResumeNanos}. */
    private List<Runnable> logicTasks = new ArrayList<>();

    private long lastResumeNanos = System.nanoTime();

    /** Confined to the event loop. */
    private List<Runnable> ioTasks = new ArrayList<>();

    ThreadBridge(Executor ioThread, EventLoop logicLoop, Duration readInterval) {
        this.ioThread = ioThread;
        this.logicLoop = logicLoop;
        this.readIntervalNanos = readInterval.toNanos();
    }

    /** Called on the I/O thread. */
    void submitToLogicLoop(Runnable task) {
        if (logicTasks.isEmpty()) {
            ioThread.execute(this::transferLogicTasks);
        }
        logicTasks.add(task);
    }

    /** Called on the event loop. */
    void submitToIoThread(Runnable task) {
        if (ioTasks.isEmpty()) {
            logicLoop.execute(this::transferIoTasks);
        }
        ioTasks.add(task);
    }

    private void transferLogicTasks() {
        List<Runnable> tasks = logicTasks;
        logicTasks = new ArrayList<>();
        logicLoop.execute(() -> tasks.forEach(Runnable::run));
        waitForReadInterval();
    }

    private void transferIoTasks() {
        List<Runnable> tasks = ioTasks;
        ioTasks = new ArrayList<>();
        try {
            ioThread.execute(() -> tasks.forEach(Runnable::run));
        } catch (RejectedExecutionException _) {
            // The server has been closed, and with it the sockets that the tasks are for.
        }
    }

    /**
     * Sleeps for the rest of the interval, so that the thread wakes once for many frames instead of once for each. A
     * thread that is idle or saturated has already used up the interval, and does not sleep.
     */
    private void waitForReadInterval() {
        LockSupport.parkNanos(lastResumeNanos + readIntervalNanos - System.nanoTime());
        lastResumeNanos = System.nanoTime();
    }
}
