package dev.wildhearth.worker.scheduling;

/** Controls and observes the slices in which edits run. */
public interface SliceListener {
    /** Returns whether no edit may run now. {@link EditScheduler#resumeExecution} ends a pause. */
    boolean isPaused();

    /** Returns whether commits have stopped, so that a backlog is due to a failure. */
    boolean isStalled(long nowNanos);

    /** A slice yields to the event loop. {@code isDrained} is whether no further edit can run. */
    void onSliceEnded(boolean isDrained);
}
