package dev.wildhearth.backup;

import java.util.concurrent.atomic.AtomicInteger;

/** Receives the progress of a backup, verification or restore, one call at a time. */
public interface ProgressListener {
    /** {@code EXPORTING} and {@code VERIFYING} count partitions; {@code RESTORING} counts partition copies. */
    enum Phase {
        EXPORTING,
        VERIFYING,
        RESTORING
    }

    void onProgress(Phase phase, int completedCount, int totalCount);

    /** Returns an action that any thread runs for each completed unit of {@code phase}. */
    default Runnable startPhase(Phase phase, int totalCount) {
        var completedCount = new AtomicInteger();
        return () -> {
            synchronized (this) {
                onProgress(phase, completedCount.incrementAndGet(), totalCount);
            }
        };
    }
}
