package dev.wildhearth.client;

import java.time.Duration;
import org.slf4j.LoggerFactory;

/** The single thread that owns a client's state, and its clock. Many clients may share one. */
public interface Scheduler {
    /** Returns monotonic time with an arbitrary origin. */
    long getMonotonicNanos();

    /** Runs {@code task} after the current task. Thread-safe. */
    void execute(Runnable task);

    /** Returns whether the caller runs on this scheduler, or false if that is unknown. Thread-safe. */
    default boolean isCurrentThread() {
        return false;
    }

    void schedule(Duration delay, Runnable task);

    /** Receives what a listener or callback of the application has thrown. The client continues afterwards. */
    default void reportCallbackFailure(Throwable failure) {
        LoggerFactory.getLogger(WildhearthClient.class).error("a listener or callback failed", failure);
    }

    /**
     * Registers {@code task} to run before this scheduler stops, and returns the action that unregisters it.
     * Thread-safe. A scheduler that outlives its clients ignores this.
     */
    default Runnable registerShutdownTask(Runnable task) {
        return () -> {};
    }
}
