package dev.wildhearth.backup;

/** Receives the progress of a backup, verification or restore on the calling thread. */
public interface ProgressListener {
    /** {@code EXPORTING} and {@code VERIFYING} count partitions; {@code RESTORING} counts partition copies. */
    enum Phase {
        EXPORTING,
        VERIFYING,
        RESTORING
    }

    void onProgress(Phase phase, int completedCount, int totalCount);
}
