package dev.wildhearth.undo;

/** The counts are of edits while reverting, and otherwise of the partitions in the current scan. */
public record UndoProgress(Phase phase, long completedCount, long totalCount) {
    /** The phases repeat for each pass of an undo. */
    public enum Phase {
        /** Reading the selected edits. */
        SEARCHING,
        /** Reading what other edits have done to their results. */
        TRACING,
        REVERTING
    }
}
