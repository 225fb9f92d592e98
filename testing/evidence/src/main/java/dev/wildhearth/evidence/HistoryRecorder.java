package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.BlockChanges;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.EvidenceWriter;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.client.ChunkUpdate;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Writes the history of all clients of one shard. Thread-safe. */
public final class HistoryRecorder implements AutoCloseable {
    private static final int CACHE_ENTRIES_PER_PLAYER = 256;
    private static final int MAX_CACHE_ENTRIES = 1 << 22;

    private static final int MAX_QUEUED_BYTES = 64 << 20;

    private final LongSupplier clockMillis;
    private final BlockDigester blockDigester;
    /** A direct-mapped cache of recorded observations. An eviction only causes one to be recorded again. */
    private final AtomicLongArray fingerprints;

    private final Set<PlayerRecorder> activeRecorders = new LinkedHashSet<>();
    private final EvidenceWriter<HistoryRecord> writer;
    private final TaskBatcher writeTasks;
    private boolean isClosed;

    /**
     * Creates the shard's file in {@code directory}.
     *
     * @param playerCount approximate number of players in this shard, which sizes the caches
     * @param clockMillis the clock of the fault timeline
     */
    public HistoryRecorder(Path directory, int shardIndex, int shardCount, int playerCount, LongSupplier clockMillis) {
        this(directory, shardIndex, shardCount, playerCount, clockMillis, Optional.empty(), Runnable::run);
    }

    /**
     * Creates a recorder for clients whose timing matters.
     *
     * @param sharedDigests lets the shards of one machine decode each distinct terrain once between them
     * @param executor computes digests and writes the file
     */
    public HistoryRecorder(
            Path directory,
            int shardIndex,
            int shardCount,
            int playerCount,
            LongSupplier clockMillis,
            Optional<DigestCache> sharedDigests,
            Executor executor) {
        writeTasks = new TaskBatcher(executor, MAX_QUEUED_BYTES);
        this.clockMillis = clockMillis;
        int cacheSize =
                Math.clamp((long) playerCount * CACHE_ENTRIES_PER_PLAYER, CACHE_ENTRIES_PER_PLAYER, MAX_CACHE_ENTRIES);
        blockDigester = new BlockDigester(sharedDigests.orElseGet(() -> DigestCache.allocateEntries(cacheSize)));
        fingerprints = new AtomicLongArray(Integer.highestOneBit(cacheSize));
        writer = new EvidenceWriter<>(
                directory.resolve("shard-" + shardIndex + EvidenceFiles.HISTORY_SUFFIX), HistoryRecord.class);
        writer.appendRecord(new HistoryRecord.Shard(shardIndex, shardCount));
    }

    /** Returns the listener for one client instance, whose token has {@code permissions}. */
    public synchronized PlayerRecorder createListener(long playerId, List<String> permissions) {
        var recorder = new PlayerRecorder(this, playerId, Permissions.ofNames(permissions));
        activeRecorders.add(recorder);
        return recorder;
    }

    public void recordPluginRule(HistoryRecord.PluginRule rule) {
        appendRecord(rule);
    }

    /** Completes the file. Every client must be closed, or its scheduler must have stopped. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            List.copyOf(activeRecorders).forEach(PlayerRecorder::abandonClient);
            isClosed = true;
            try (writer) {
                writeTasks.submitBatch().join();
            }
        }
    }

    void appendRecord(HistoryRecord record) {
        appendDeferredRecord(0, () -> record);
    }

    void appendSnapshot(long chunkId, ChunkUpdate snapshot) {
        long version = snapshot.getVersion();
        int[] changes = snapshot.copyBlockChanges();
        byte[] terrain = new byte[snapshot.getTerrain().remaining()];
        snapshot.getTerrain().get(terrain);
        appendDeferredRecord(
                terrain.length + changes.length * Integer.BYTES,
                () -> new HistoryRecord.SnapshotView(
                        chunkId, version, blockDigester.computeDigest(chunkId, terrain, changes)));
    }

    void appendDelta(long chunkId, long versionIncrease, ChunkUpdate delta) {
        int[] mergedChanges = BlockChanges.mergeChanges(delta.copyBlockChanges());
        int digest = 0;
        for (int change : mergedChanges) {
            digest += Digests.digestBlockChange(change);
        }
        appendRecord(new HistoryRecord.DeltaView(
                chunkId, delta.getVersion(), versionIncrease, mergedChanges.length, digest));
    }

    private synchronized void appendDeferredRecord(int inputBytes, Supplier<HistoryRecord> record) {
        if (!isClosed) {
            writeTasks.addTask(inputBytes, () -> writer.appendRecord(record.get()));
        }
    }

    synchronized void removeListener(PlayerRecorder recorder) {
        activeRecorders.remove(recorder);
    }

    /** Returns whether the caller must record the observation with this 64-bit hash. */
    boolean claimObservation(long fingerprint) {
        int cacheIndex = (int) fingerprint & (fingerprints.length() - 1);
        if (fingerprints.getOpaque(cacheIndex) == fingerprint) {
            return false;
        }
        fingerprints.setOpaque(cacheIndex, fingerprint);
        return true;
    }

    long getClockMillis() {
        return clockMillis.getAsLong();
    }
}
