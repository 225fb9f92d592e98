package dev.wildhearth.node.plugin;

import dev.wildhearth.runtime.config.HeapBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Decides whether the memory of a call that has exhausted the heap is free again, or its rule has retained it. */
final class HeapRecoveryCheck {
    enum Recovery {
        PENDING,
        /** The memory was free once the call had ended. */
        IMMEDIATE,
        /** The memory was released while the rule was suspended, by other code or by a timer of the rule. */
        DELAYED
    }

    /** Longer than the interval between a node's collections, so that a window has a sample with little garbage. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

    /** Allows for the worker's own growth, and is at most half of what a call may allocate. */
    private static final long MAX_GROWTH_BYTES = HeapBudget.limitBytes(128 << 20, 8);

    /** Leaves room for the largest allocation of another call, also if the rule has retained memory gradually. */
    private static final long MAX_USED_BYTES = Runtime.getRuntime().maxMemory() - RuleTimer.MAX_ALLOCATED_BYTES;

    /** New garbage hides a recovery soon after each collection, so a rule's own calls are too rare to notice it. */
    private final List<BooleanSupplier> pendingConditions = new CopyOnWriteArrayList<>();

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
        pendingConditions.removeIf(BooleanSupplier::getAsBoolean);
    }

    /**
     * Blocks for a collection, and returns whether and when the usage has been back at its minimum before the
     * fault. Usage is an upper bound of the live data, so no further collection is needed. The limit is fixed, because a
     * later baseline would include retained memory.
     *
     * @param onRecovered runs when the usage is first back
     */
    Supplier<Recovery> trackRecovery(Runnable onRecovered) {
        long limitBytes = Math.min(MAX_USED_BYTES - MAX_GROWTH_BYTES, getBaselineBytes()) + MAX_GROWTH_BYTES;
        var hasRecovered = new AtomicBoolean();
        BooleanSupplier condition = () -> {
            if (!hasRecovered.get() && getUsedBytes() <= limitBytes && !hasRecovered.getAndSet(true)) {
                onRecovered.run();
            }
            return hasRecovered.get();
        };
        System.gc();
        if (condition.getAsBoolean()) {
            return () -> Recovery.IMMEDIATE;
        }
        pendingConditions.add(condition);
        return () -> condition.getAsBoolean() ? Recovery.DELAYED : Recovery.PENDING;
    }

    private synchronized long getBaselineBytes() {
        return Math.min(minUsedBytes, previousMinUsedBytes);
    }

    private static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
