package dev.wildhearth.client;

import java.time.Duration;

/** The single thread that owns a client's state, and its clock. Many clients may share one. */
public interface Scheduler {
    /** Returns monotonic time with an arbitrary origin. */
    long getMonotonicNanos();

    /** Runs {@code task} after the current task. Only this method is thread-safe. */
    void execute(Runnable task);

    void schedule(Duration delay, Runnable task);
}
