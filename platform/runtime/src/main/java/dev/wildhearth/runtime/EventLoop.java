package dev.wildhearth.runtime;

import java.time.Duration;

/**
 * The one thread that owns a node's protocol state, and that node's clocks. All callbacks run on it. An exception that
 * escapes a callback is an invariant violation and terminates the node.
 */
public interface EventLoop {
    /** A scheduled task. */
    interface Timer {
        /** Prevents any further run. */
        void cancel();
    }

    /** Returns monotonic time, which is positive and has an arbitrary origin. Blocking tasks may call it too. */
    long getMonotonicNanos();

    /** Returns Unix time, which may step. No safety decision may depend on it. */
    long getWallClockMillis();

    /** Returns the time that this machine's hypervisor has given to others, per processor, from an arbitrary origin. */
    default long readStealNanos() {
        return 0;
    }

    /** Returns how late recent timers have run on average. It rises when the loop or its processor is busy. */
    default long getTimerLagNanos() {
        return 0;
    }

    /** Runs {@code task} after the input that is already being processed. Only this method is thread-safe. */
    void execute(Runnable task);

    Timer schedule(Duration delay, Runnable task);

    /** Runs {@code task} repeatedly, with {@code period} between runs. Runs missed in a pause are skipped. */
    Timer scheduleRepeating(Duration period, Runnable task);

    /** Creates an executor for blocking work. With {@code threadCount == 1}, tasks run and complete in order. */
    BlockingExecutor createBlockingExecutor(String name, int threadCount);

    /** Creates a one-thread executor for work that no request waits for. Event loops preempt it. */
    default BlockingExecutor createBackgroundExecutor(String name) {
        return createBlockingExecutor(name, 1);
    }
}
