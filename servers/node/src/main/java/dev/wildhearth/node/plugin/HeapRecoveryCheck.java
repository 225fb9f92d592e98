package dev.wildhearth.node.plugin;

import dev.wildhearth.runtime.config.HeapBudget;
import java.time.Duration;

/** Decides whether the memory of a call that has exhausted the heap is free again, or its rule has retained it. */
final class HeapRecoveryCheck {
    /** Longer than the interval between a node's collections, so that a window has a sample with little garbage. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

    /** Allows for the worker's own growth, and is at most half of what a call may allocate. */
    private static final long MAX_GROWTH_BYTES = HeapBudget.limitBytes(128 << 20, 8);

    /** Leaves room for the largest allocation of another call, also if the rule has retained memory gradually. */
    private static final long MAX_USED_BYTES = Runtime.getRuntime().maxMemory() - RuleTimer.MAX_ALLOCATED_BYTES;

    private long windowStartNanos = System.nanoTime();
    private long minUsedBytes = Long.MAX_VALUE;
    private long previousMinUsedBytes = Long.MAX_VALUE;

    /** Must be called before the first call of a rule, and then several times a second. */
    synchronized void sampleUsage() {
        long nowNanos = System.nanoTime();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            previousMinUsedBytes = minUsedBytes;
            minUsedBytes = Long.MAX_VALUE;
        }
        minUsedBytes = Math.min(minUsedBytes, getUsedBytes());
    }

    /** Blocks for a collection, and returns whether the usage is then back at its recent minimum. */
    boolean verifyRecovery() {
        long baselineBytes = getBaselineBytes();
        System.gc();
        long usedBytes = getUsedBytes();
        return usedBytes <= MAX_USED_BYTES && usedBytes - baselineBytes <= MAX_GROWTH_BYTES;
    }

    private synchronized long getBaselineBytes() {
        return Math.min(minUsedBytes, previousMinUsedBytes);
    }

    private static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
