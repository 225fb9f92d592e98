package dev.wildhearth.worker.scheduling;

/** Controls the slices in which edits run. */
public interface SliceListener {
    /** Returns whether no edit may run now. {@link EditScheduler#resumeExecution} ends a pause. */
    boolean isPaused();

    /** Returns whether commits have stopped, so that a backlog is due to a failure. */
    boolean isStalled(long nowNanos);
}
