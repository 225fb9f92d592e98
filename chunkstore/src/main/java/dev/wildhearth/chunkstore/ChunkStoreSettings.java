package dev.wildhearth.chunkstore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A chunk store's limits.
 *
 * @param cacheBytes heap for cached resources, including those that are not flushed
 * @param databaseMemoryBytes native memory for the database's block cache and write buffers
 * @param flushIntervalMillis time between two flushes of a partition
 * @param compactionBlockCount number of changed blocks at which a chunk's terrain is rewritten
 * @param auditBytes uncompressed size of the audit trail, above which its oldest records are deleted
 * @param auditRetentionHours age at which audit records are deleted
 * @param copyBytesPerSecond rate at which this store copies partitions from peers
 * @param threadCount threads that generate terrain
 */
public record ChunkStoreSettings(
        long cacheBytes,
        long databaseMemoryBytes,
        int flushIntervalMillis,
        int compactionBlockCount,
        long auditBytes,
        int auditRetentionHours,
        long copyBytesPerSecond,
        int threadCount) {
    private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

    public ChunkStoreSettings {
        requirePositive("cache_bytes", cacheBytes);
        requirePositive("database_memory_bytes", databaseMemoryBytes);
        requirePositive("flush_interval_millis", flushIntervalMillis);
        requirePositive("compaction_block_count", compactionBlockCount);
        requirePositive("audit_bytes", auditBytes);
        requirePositive("audit_retention_hours", auditRetentionHours);
        requirePositive("copy_bytes_per_second", copyBytesPerSecond);
        requirePositive("thread_count", threadCount);
    }

    public static ChunkStoreSettings createDefaults(long heapBytes, long diskBytes, int coreCount) {
        int threadCount = Math.clamp(heapBytes / HEAP_BYTES_PER_THREAD, 1, coreCount);
        return new ChunkStoreSettings(
                heapBytes / 3, heapBytes / 4, 3000, 512, diskBytes / 10, 30 * 24, 64 << 20, threadCount);
    }

    /** Returns the defaults for this process and the volume of {@code directory}, which must exist. */
    public static ChunkStoreSettings detectDefaults(Path directory) throws IOException {
        Runtime runtime = Runtime.getRuntime();
        return createDefaults(
                runtime.maxMemory(), Files.getFileStore(directory).getTotalSpace(), runtime.availableProcessors());
    }

    private static void requirePositive(String field, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("%s must be positive: %s=%d".formatted(field, field, value));
        }
    }
}
