package dev.wildhearth.runtime.config;

/** Sizes buffers by this process's heap, which also limits its direct memory. */
public final class HeapBudget {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private HeapBudget() {}

    /** Returns {@code maxBytes}, or the heap divided by {@code heapDivisor} if that is less. */
    public static long limitBytes(long maxBytes, int heapDivisor) {
        return Math.min(maxBytes, HEAP_BYTES / heapDivisor);
    }

    /** Refuses a setting that would leave too little of the heap for everything else. */
    public static void requireFit(String field, long byteCount, int maxHeapPercent, long heapBytes) {
        if (byteCount > heapBytes / 100 * maxHeapPercent) {
            throw new ConfigurationException(
                    "%s exceeds %d%% of the heap; lower it or raise jvm.memory_limit_bytes: %s=%d heap_bytes=%d"
                            .formatted(field, maxHeapPercent, field, byteCount, heapBytes));
        }
    }
}
