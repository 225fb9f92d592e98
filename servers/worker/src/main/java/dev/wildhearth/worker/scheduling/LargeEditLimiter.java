package dev.wildhearth.worker.scheduling;

import dev.wildhearth.worker.routing.LoadTracker;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;

/**
 * Limits player edits that make many changes, such as explosions. Only these are ever shed, because recording that a
 * small edit has expired costs as much as running it. See journal/design/overload.md.
 */
public final class LargeEditLimiter {
    /** An action is large if its edits make this many mutations on average. */
    private static final int LARGE_MUTATION_COUNT = 64;

    /** Keeps the queue that large edits form in front of the commit log below about 1 MiB. */
    private static final int MAX_UNCOMMITTED_MUTATIONS = 128 << 10;

    private static final int SMOOTHING_DIVISOR = 8;

    /** A shorter burst is queued and loses nothing. */
    private static final int MIN_OVERLOAD_TICKS = 20;

    private static final int MAX_OVERLOAD_TICKS = 30;
    private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    /** Moving averages by action id. An action enters with its first large edit, so unknown ids never do. */
    private final Int2IntMap meanMutationCounts = new Int2IntOpenHashMap();

    private int uncommittedMutationCount;

    /** In the current tick, the cost of large edits less that of small ones. */
    private long excessLargeCost;

    /** Rises in each tick in which large edits cause a backlog, and falls in each other. */
    private int overloadTickCount;

    public boolean isLargeAction(int actionId) {
        return meanMutationCounts.get(actionId) >= LARGE_MUTATION_COUNT;
    }

    /** Returns whether large edits must wait for earlier ones to commit. */
    boolean isWindowFull() {
        return uncommittedMutationCount >= MAX_UNCOMMITTED_MUTATIONS;
    }

    public boolean isOverloaded() {
        return overloadTickCount >= MIN_OVERLOAD_TICKS;
    }

    /** Returns whether an overloaded worker sheds an edit that arrived {@code queueDelayNanos} ago. */
    public boolean isSheddable(int actionId, long queueDelayNanos) {
        return queueDelayNanos > MAX_QUEUE_DELAY_NANOS && isLargeAction(actionId);
    }

    /** Records an edit that has run. {@link #onEditFinished} must follow. */
    public void onEditApplied(int actionId, int mutationCount) {
        boolean isLarge = mutationCount >= LARGE_MUTATION_COUNT;
        if (isLarge || meanMutationCounts.containsKey(actionId)) {
            int mean = meanMutationCounts.getOrDefault(actionId, mutationCount);
            meanMutationCounts.put(actionId, mean + (mutationCount - mean) / SMOOTHING_DIVISOR);
        }
        uncommittedMutationCount += isLarge ? mutationCount : 0;
        excessLargeCost += (isLarge ? 1L : -1L) * LoadTracker.computeCost(mutationCount);
    }

    /** The edit has been committed or aborted. */
    public void onEditFinished(int mutationCount) {
        uncommittedMutationCount -= mutationCount >= LARGE_MUTATION_COUNT ? mutationCount : 0;
    }

    /** {@code hasBacklog} is whether edits are ready to run. A backlog of which nothing ran is an outage or a slow log. */
    public void finishTick(boolean hasBacklog) {
        int step = hasBacklog ? Long.signum(excessLargeCost) : -1;
        overloadTickCount = Math.clamp((long) overloadTickCount + step, 0, MAX_OVERLOAD_TICKS);
        excessLargeCost = 0;
    }
}
