package dev.wildhearth.chunkstore;

import dev.wildhearth.runtime.config.Ranges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A chunk store's limits.
 *
 * @param cacheBytes heap for cached resources, including those that are not flushed
 * @param databaseMemoryBytes native memory for the database's block cache and write buffers
 * @param flushInterval time between two flushes of a partition
 * @param compactionBlockCount number of changed blocks at which a chunk's terrain is rewritten
 * @param auditBytes uncompressed size of the audit trail, above which its oldest records are deleted
 * @param auditRetention age at which audit records are deleted, in running time of the store
 * @param copyBytesPerSecond limit on the rate of copying from peers, which otherwise adapts to the load
 * @param threadCount threads that generate terrain or replay audit trails
 */
public record ChunkStoreSettings(
        long cacheBytes,
        long databaseMemoryBytes,
        Duration flushInterval,
        int compactionBlockCount,
        long auditBytes,
        Duration auditRetention,
        long copyBytesPerSecond,
        int threadCount) {
    private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

    /** A pool starts a thread for each task until it has this many, so a larger limit could exhaust the machine's. */
    private static final int MAX_THREAD_COUNT = 1024;

    public ChunkStoreSettings {
        Ranges.requireAtLeast("cache_bytes", cacheBytes, 1);
        Ranges.requireAtLeast("database_memory_bytes", databaseMemoryBytes, 1);
        Ranges.requireAtLeast("flush_interval", flushInterval, Duration.ofMillis(1));
        Ranges.requireAtLeast("compaction_block_count", compactionBlockCount, 1);
        Ranges.requireAtLeast("audit_bytes", auditBytes, 1);
        Ranges.requireAtLeast("audit_retention", auditRetention, Duration.ofHours(1));
        Ranges.requireAtLeast("copy_bytes_per_second", copyBytesPerSecond, 1);
        Ranges.requireRange("thread_count", threadCount, 1, MAX_THREAD_COUNT);
    }

    public static ChunkStoreSettings createDefaults(long heapBytes, long diskBytes, int coreCount) {
        int threadCount = Math.clamp(heapBytes / HEAP_BYTES_PER_THREAD, 1, Math.min(coreCount, MAX_THREAD_COUNT));
        return new ChunkStoreSettings(
                heapBytes / 3,
                heapBytes / 4,
                Duration.ofSeconds(8),
                512,
                diskBytes / 10,
                Duration.ofDays(30),
                1 << 30,
                threadCount);
    }

    /** Returns the defaults for this process and the volume of {@code directory}, which must exist. */
    public static ChunkStoreSettings detectDefaults(Path directory) throws IOException {
        Runtime runtime = Runtime.getRuntime();
        return createDefaults(
                runtime.maxMemory(), Files.getFileStore(directory).getTotalSpace(), runtime.availableProcessors());
    }
}
