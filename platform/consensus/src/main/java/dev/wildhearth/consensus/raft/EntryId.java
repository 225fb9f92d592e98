package dev.wildhearth.consensus.raft;

/** Identifies a log entry. */
record EntryId(long index, int term) {
    /** Returns whether a log that ends here is at least as up to date as one that ends at {@code other}. */
    boolean isAtLeast(EntryId other) {
        return term > other.term || (term == other.term && index >= other.index);
    }
}
