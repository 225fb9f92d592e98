package dev.wildhearth.worker.scheduling;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** Recognizes player edits that make many changes, such as explosions, and limits the uncommitted ones. */
public final class LargeEditLimiter {
    /** An action is large if its edits make this many mutations on average. */
    private static final int LARGE_MUTATION_COUNT = 64;

    /** Keeps the queue that large edits form in front of the commit log below about 1 MiB. */
    private static final int MAX_UNCOMMITTED_MUTATIONS = 128 << 10;

    private static final int SMOOTHING_DIVISOR = 8;

    /** Moving averages by action id. An action enters with its first large edit, so unknown ids never do. */
    private final Int2IntMap meanMutationCounts = new Int2IntOpenHashMap();

    private final LargeEditShedder shedder = new LargeEditShedder();
    private int uncommittedMutationCount;

    public LargeEditShedder getShedder() {
        return shedder;
    }

    public boolean isLargeAction(int actionId) {
        return meanMutationCounts.get(actionId) >= LARGE_MUTATION_COUNT;
    }

    /** Returns whether large edits must wait for earlier ones to commit. */
    boolean isWindowFull() {
        return uncommittedMutationCount >= MAX_UNCOMMITTED_MUTATIONS;
    }

    /** Records an edit that has run. {@link #onEditFinished} must follow. */
    public void onEditApplied(int actionId, int mutationCount) {
        boolean isLarge = mutationCount >= LARGE_MUTATION_COUNT;
        if (isLarge || meanMutationCounts.containsKey(actionId)) {
            int mean = meanMutationCounts.getOrDefault(actionId, mutationCount);
            meanMutationCounts.put(actionId, mean + (mutationCount - mean) / SMOOTHING_DIVISOR);
        }
        uncommittedMutationCount += isLarge ? mutationCount : 0;
    }

    /** The edit has been committed or aborted. */
    public void onEditFinished(int mutationCount) {
        uncommittedMutationCount -= mutationCount >= LARGE_MUTATION_COUNT ? mutationCount : 0;
    }
}
