package dev.wildhearth.worker.scheduling;

/** Controls and observes the slices in which edits run. */
public interface SliceListener {
    /** Returns whether no edit may run now. {@link EditScheduler#resumeExecution} ends a pause. */
    boolean isPaused();

    /** A slice yields to the event loop. {@code isDrained} is whether no further edit can run. */
    void onSliceEnded(boolean isDrained);
}
