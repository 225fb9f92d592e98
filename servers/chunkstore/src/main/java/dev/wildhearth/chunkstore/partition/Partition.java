package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.comparison.ConflictSet;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.log.PartitionHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/** This store's complete copy of one partition. A copy that is lost or replaced is closed and never reused. */
public final class Partition {
    /** A task that waits for a position. */
    public record Waiter(long position, long sequenceNumber, Runnable task) {}

    public final int index;
    public final AuditTrail auditTrail;
    public final PartitionMachines machines = new PartitionMachines();

    /** The cache entries that changed after {@link #checkpointPosition}. */
    public final List<CacheEntry> dirtyEntries = new ArrayList<>();

    /** Invariant: {@code flushedPosition <= checkpointPosition <= position}. */
    public long flushedPosition;

    public long checkpointPosition;
    public GenerationState generation;
    public AuditStatus auditStatus = AuditStatus.CONFIRMED;

    /** Whether {@link AuditConfirmer} has timed out on the next pending records, because a peer is down or lags. */
    public boolean isAuditComparisonStalled;

    /** The position before the marker of a routine comparison, until {@link AuditConfirmer} starts to check the trail up to it; or 0. */
    public long auditCheckPosition;

    /** The results of {@link AuditConfirmer} that are in {@link #auditStatus}, but not durable yet. */
    public int auditStatusWriteCount;

    /** These three decide {@link #isServed}, so they change through {@link PartitionTable#applyChange}. */
    public CopyStatus status = CopyStatus.INITIAL;

    public final ConflictSet conflicts;
    public PartitionHistory history = PartitionHistory.INITIAL;

    /** The last choice of a branch that the feed has reported. {@link #history} has another connection, which may lag. */
    public long feedBranchPosition;

    /** Whether the copy has matched its source while no independent copy was reachable. */
    public boolean isProvisional;

    /** Whether the copy has reached the end of the log since it was opened. */
    public boolean isCaughtUp;

    /** Whether the feed has continued from the copy's position since it was opened. */
    public boolean hasWatermark;

    public boolean isAssigned;

    /** Whether the log lacks the next records. {@link AuditReplayer} then obtains them from a peer. */
    public boolean isTruncated;

    /** Whether a {@link RowReplay} owns the rows. This object is then outdated, and its checkpoints are discarded. */
    public boolean isSuperseded;

    private final TreeSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::position).thenComparingLong(Waiter::sequenceNumber));

    /** The cache and the database together reflect exactly the log up to this position. */
    private long position;

    /** No waiter has a lower position. It saves two CPU cache misses per watermark. */
    private long minAwaitedPosition = Long.MAX_VALUE;

    private long waiterCount;
    private boolean isClosed;

    public Partition(int index, PartitionHeader header, GenerationState generation) {
        this.index = index;
        this.generation = generation;
        conflicts = new ConflictSet(index);
        auditTrail = new AuditTrail(index, header.audit());
        position = header.position();
        flushedPosition = position;
        checkpointPosition = position;
    }

    /** Reads a partition, unless the database has no complete copy of it. */
    public static Optional<Partition> readFrom(RowReader rows, int index) throws IOException {
        byte[] header = rows.readValue(Table.HEADER, index, 0);
        if (header.length == 0) {
            return Optional.empty();
        }
        byte[] generation = rows.readValue(Table.GENERATION, index, 0);
        var partition = new Partition(
                index,
                PartitionHeader.CODEC.decode(header),
                generation.length == 0 ? GenerationState.NONE : GenerationState.CODEC.decode(generation));
        rows.scanRows(Table.MACHINES, index, 0, Integer.MAX_VALUE).forEach(partition.machines::restoreRow);
        partition.status = CopyStatus.readFrom(rows, index);
        partition.auditStatus = AuditStatus.readFrom(rows, index);
        partition.conflicts.restoreRows(rows, partition.flushedPosition);
        return Optional.of(partition);
    }

    /** Deletes a partition's rows. The header goes first, so that a crash leaves no partial copy. */
    public static void deleteFrom(RowStore rows, int index) throws IOException {
        deleteTables(rows, index, _ -> true);
    }

    /** Like {@link #deleteFrom}, but leaves the content for a {@link TablePatcher}. Without a header, it is never served. */
    public static void deleteAllButContent(RowStore rows, int index) throws IOException {
        deleteTables(rows, index, table -> !table.isContent());
    }

    private static void deleteTables(RowStore rows, int index, Predicate<Table> filter) throws IOException {
        for (Table table : EnumSet.complementOf(EnumSet.of(Table.IDENTITY, Table.DAMAGE))) {
            if (filter.test(table)) {
                rows.deleteRows(table, index);
            }
        }
    }

    public long getPosition() {
        return position;
    }

    public boolean isServed() {
        return isCaughtUp && isAssigned && !isClosed && isTrusted();
    }

    /** Returns whether the copy is no longer assigned, but may be needed to decide a dispute or to repair its losers. */
    public boolean isFormerHolder() {
        return !isAssigned && history.decisionPosition() > 0;
    }

    /** Returns whether the copy keeps up with the log in order to take part in comparisons. */
    public boolean hasVote() {
        return isAssigned || isFormerHolder();
    }

    /** Returns whether nothing suggests that the copy's content is wrong. */
    public boolean isTrusted() {
        return status.isServable()
                && conflicts.isEmpty()
                && !history.isStopped()
                && status.branchPosition() >= Math.max(history.branchPosition(), feedBranchPosition);
    }

    /** Returns whether the copy may justify the deletion of another. */
    public boolean isVerified() {
        return isTrusted() && status.isVerified();
    }

    /**
     * Returns whether the copy confirms records to the log. A provisional one does, or the loss of a disk would block
     * edits for as long as the third store is down. So does a stopped one, whose branch is durable and gets no edits.
     */
    public boolean isCounted() {
        return isVerified() || (isTrusted() && isProvisional) || history.isStopped();
    }

    /** Returns whether the log has checked the copy's position, and no rollback can have discarded its records. */
    public boolean isHistoryConfirmed() {
        return (hasWatermark || isTruncated) && status.branchPosition() != CopyStatus.UNKNOWN_BRANCH_POSITION;
    }

    public boolean hasPendingAuditRecords() {
        return auditStatus.hasPendingRecords(0, Long.MAX_VALUE);
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void advancePosition(long newPosition) {
        position = Math.max(position, newPosition);
        if (position >= minAwaitedPosition) {
            runWaiters(position);
        }
    }

    /** Runs {@code task}, possibly at once, when {@code minPosition} is applied or the copy is no longer served. */
    public Waiter awaitPosition(long minPosition, Runnable task) {
        var waiter = new Waiter(minPosition, waiterCount++, task);
        if (minPosition <= position) {
            task.run();
        } else {
            waiters.add(waiter);
            minAwaitedPosition = Math.min(minAwaitedPosition, minPosition);
        }
        return waiter;
    }

    public void cancelWaiter(Waiter waiter) {
        waiters.remove(waiter);
    }

    void runWaiters(long maxPosition) {
        while (!waiters.isEmpty() && waiters.first().position() <= maxPosition) {
            waiters.removeFirst().task().run();
        }
        minAwaitedPosition =
                waiters.isEmpty() ? Long.MAX_VALUE : waiters.first().position();
    }

    void close() {
        isClosed = true;
    }
}
