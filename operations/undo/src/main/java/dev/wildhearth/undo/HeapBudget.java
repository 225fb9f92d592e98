package dev.wildhearth.undo;

import dev.wildhearth.world.ResourceDelta;

/** Counts the changes that one part of an undo keeps in memory, and fails before they exhaust the heap. */
final class HeapBudget {
    /** A generous estimate of the heap that a mutation and its share of a plan occupy. */
    private static final long HEAP_BYTES_PER_CHANGE = 1024;

    static final long MAX_CHANGE_COUNT = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CHANGE;

    private final String message;
    private long changeCount;

    HeapBudget(String message) {
        this.message = message;
    }

    static HeapBudget createForLaterChanges() {
        return new HeapBudget(
                "the later changes of the selected edits do not fit the heap; run the undo command with a larger heap");
    }

    void addDelta(ResourceDelta delta) {
        addChanges(delta.mutations().size() + ResourceDelta.CODEC.encode(delta).length * 4L / HEAP_BYTES_PER_CHANGE);
    }

    void addChanges(long count) {
        changeCount += count;
        if (changeCount > MAX_CHANGE_COUNT) {
            throw new UndoException(message + ": max_change_count=" + MAX_CHANGE_COUNT);
        }
    }
}
