package dev.wildhearth.consensus.storage;

import dev.wildhearth.consensus.storage.LogRecord.Checkpoint;
import dev.wildhearth.consensus.storage.LogRecord.TermVote;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop's non-blocking view of a replica's disk. Writes become durable in call order: those that arrive during
 * one fsync share the next. A failed write, as on a full disk, is retried until it succeeds, and later writes wait.
 */
public final class ReplicaStore {
    /** A store, and the state that it held when it was opened. */
    public record Opened(ReplicaStore store, StoredState state) {}

    /** Writes that share an fsync. Once submitted, only {@code callbacks} changes, and the writer never reads that. */
    private static final class Batch {
        final List<Snapshot> installedSnapshots = new ArrayList<>();
        final List<LogRecord> records = new ArrayList<>();
        final List<Runnable> callbacks = new ArrayList<>();
        long entryBytes;
        /** The snapshot index of the last checkpoint in {@code records}, or 0. */
        long checkpointIndex;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final EventLoop loop;
    private final Disk disk;
    private final GroupIdentity identity;
    private final WriteAheadLog log;
    private final BlockingExecutor logExecutor;
    private final BlockingExecutor snapshotExecutor;
    private final Metrics.Histogram syncDuration;
    private final Metrics.Counter writtenBytes;
    private final Metrics.Counter writeFailures;

    private Batch openBatch = new Batch();
    private @Nullable Batch submittedBatch;
    /** When {@code submittedBatch} was first submitted. */
    private long submissionNanos;
    /** The error of the latest attempt to write the log, if it failed. */
    private @Nullable String writeFailure;

    private long commitIndex;
    private long savedCommitIndex;
    private TermVote termVote;
    /** The snapshot index of the last checkpoint that was queued. It never decreases. */
    private long checkpointIndex;

    private long snapshotBytes;
    private boolean isWritingSnapshot;
    private @Nullable Snapshot waitingSnapshot;

    private ReplicaStore(NodeContext context, GroupIdentity identity, WriteAheadLog log, StoredState state) {
        this.loop = context.loop();
        this.disk = context.disk();
        this.identity = identity;
        this.log = log;
        termVote = state.termVote();
        commitIndex = state.commitIndex();
        savedCommitIndex = commitIndex;
        logExecutor = loop.createBlockingExecutor("raft-log", 1);
        snapshotExecutor = loop.createBackgroundExecutor("raft-snapshot");
        Metrics metrics = context.metrics();
        syncDuration = metrics.getHistogram("raft_fsync_seconds", "Time to write and sync one batch of log records");
        writtenBytes = metrics.getCounter("raft_log_written_bytes_total", "Bytes written to the write-ahead log");
        writeFailures = metrics.getCounter("raft_write_failures_total", "Failed writes of the log or of a snapshot");
    }

    /** Reads the disk of {@code context}, blocking until done. */
    public static Opened open(NodeContext context, GroupIdentity identity, int segmentBytes) throws IOException {
        Metrics.Counter corruptions =
                context.metrics().getCounter("raft_corrupt_disks_total", "Starts that found corrupt replica files");
        var recovery = ReplicaDirectory.recoverState(context.disk(), identity, segmentBytes, corruptions::increment);
        return new Opened(new ReplicaStore(context, identity, recovery.log(), recovery.state()), recovery.state());
    }

    public void appendEntries(List<LogRecord.Entry> entries) {
        for (LogRecord.Entry entry : entries) {
            openBatch.records.add(entry);
            openBatch.entryBytes += entry.operation().getSizeBytes();
        }
        submitOpenBatch();
    }

    public void saveTermVote(TermVote newTermVote) {
        termVote = newTermVote;
        openBatch.records.add(newTermVote);
        // A vote usually follows a new term at once, and then shares its fsync.
        loop.execute(this::submitOpenBatch);
    }

    /** Notes that the entries up to {@code index} are committed. The note is written with the next other record. */
    public void recordCommit(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Writes the commit index without waiting for another record. */
    public void saveCommitIndex() {
        appendCommitIndex();
        submitOpenBatch();
    }

    /** Returns the last index that this process or, as far as the disk shows, an earlier one knew to be committed. */
    public long getCommitIndex() {
        return commitIndex;
    }

    /** Replaces the whole log with a leader's {@code snapshot}. Later writes wait until it is durable. */
    public void installSnapshot(Snapshot snapshot) {
        openBatch.installedSnapshots.add(snapshot);
        commitIndex = snapshot.metadata().index();
        savedCommitIndex = commitIndex;
        appendCheckpoint(snapshot, true);
    }

    /**
     * Writes a local {@code snapshot} in the background, then truncates the log. If that fails, or a newer snapshot
     * supersedes this one, the log stays until the next snapshot.
     */
    public void saveSnapshot(Snapshot snapshot) {
        if (isWritingSnapshot) {
            waitingSnapshot = snapshot;
            return;
        }
        isWritingSnapshot = true;
        long snapshotIndex = snapshot.metadata().index();
        snapshotExecutor.submit(
                () -> SnapshotFiles.writeSnapshot(disk, identity, snapshot),
                fileBytes -> {
                    snapshotBytes = fileBytes;
                    if (snapshotIndex > checkpointIndex) {
                        appendCheckpoint(snapshot, false);
                    }
                    saveWaitingSnapshot();
                },
                failure -> {
                    reportFailure(failure);
                    deleteSnapshots(snapshotIndex, snapshotIndex);
                    saveWaitingSnapshot();
                });
    }

    /** Runs {@code callback} once every earlier write is durable, which may be at once. */
    public void runWhenDurable(Runnable callback) {
        if (!openBatch.records.isEmpty()) {
            openBatch.callbacks.add(callback);
        } else if (submittedBatch != null) {
            submittedBatch.callbacks.add(callback);
        } else {
            callback.run();
        }
    }

    public boolean isWritingSnapshot() {
        return isWritingSnapshot;
    }

    public boolean hasPendingWrites() {
        return submittedBatch != null || !openBatch.records.isEmpty();
    }

    /** Returns the size of the entries that are not yet durable. */
    public long getPendingBytes() {
        return openBatch.entryBytes + (submittedBatch == null ? 0 : submittedBatch.entryBytes);
    }

    /** Returns whether the latest attempt to write the log failed. */
    public boolean isFailing() {
        return writeFailure != null;
    }

    public Optional<String> getWriteFailure() {
        return Optional.ofNullable(writeFailure);
    }

    /** Returns how long the oldest write of the log that is not yet durable has been in progress, or zero. */
    public Duration getOldestWriteAge() {
        return submittedBatch == null ? Duration.ZERO : Duration.ofNanos(loop.getMonotonicNanos() - submissionNanos);
    }

    /** Returns the size of the last snapshot that {@link #saveSnapshot} wrote, or 0. */
    public long getSnapshotBytes() {
        return snapshotBytes;
    }

    private void saveWaitingSnapshot() {
        Snapshot snapshot = waitingSnapshot;
        waitingSnapshot = null;
        isWritingSnapshot = false;
        if (snapshot != null) {
            saveSnapshot(snapshot);
        }
    }

    private void appendCheckpoint(Snapshot snapshot, boolean replacesLog) {
        checkpointIndex = snapshot.metadata().index();
        openBatch.checkpointIndex = checkpointIndex;
        openBatch.records.add(new Checkpoint(snapshot.metadata(), termVote, replacesLog));
        submitOpenBatch();
    }

    private void appendCommitIndex() {
        if (commitIndex > savedCommitIndex) {
            savedCommitIndex = commitIndex;
            openBatch.records.add(new LogRecord.Commit(commitIndex));
        }
    }

    private void submitOpenBatch() {
        if (submittedBatch == null && !openBatch.records.isEmpty()) {
            appendCommitIndex();
            submissionNanos = loop.getMonotonicNanos();
            Batch batch = openBatch;
            submittedBatch = batch;
            openBatch = new Batch();
            submitBatch(batch);
        }
    }

    private void submitBatch(Batch batch) {
        long startNanos = loop.getMonotonicNanos();
        logExecutor.submit(
                () -> writeBatch(batch),
                byteCount -> {
                    syncDuration.recordNanos(loop.getMonotonicNanos() - startNanos);
                    writtenBytes.add(byteCount);
                    completeBatch(batch);
                },
                failure -> {
                    reportFailure(failure);
                    writeFailure = failure.toString();
                    loop.schedule(RETRY_DELAY, () -> submitBatch(batch));
                });
    }

    /** Runs on the log's thread. */
    private int writeBatch(Batch batch) throws IOException {
        for (Snapshot snapshot : batch.installedSnapshots) {
            SnapshotFiles.writeSnapshot(disk, identity, snapshot);
        }
        int byteCount = log.appendRecords(batch.records);
        if (batch.checkpointIndex > 0) {
            log.recycleSegments(batch.checkpointIndex);
        }
        return byteCount;
    }

    private void completeBatch(Batch batch) {
        writeFailure = null;
        submittedBatch = null;
        submitOpenBatch();
        if (batch.checkpointIndex > 0) {
            deleteSnapshots(0, batch.checkpointIndex - 1);
        }
        batch.callbacks.forEach(Runnable::run);
    }

    private void deleteSnapshots(long firstIndex, long lastIndex) {
        snapshotExecutor.submit(
                () -> {
                    SnapshotFiles.deleteSnapshots(disk, index -> index >= firstIndex && index <= lastIndex);
                    return true;
                },
                _ -> {},
                this::reportFailure);
    }

    private void reportFailure(Exception failure) {
        if (!(failure instanceof IOException)) {
            throw new IllegalStateException("storage task failed", failure);
        }
        writeFailures.increment();
        if (!isFailing()) {
            LOGGER.warn("Cannot write to the data directory, and will retry: error={}", failure.toString());
        }
    }
}
