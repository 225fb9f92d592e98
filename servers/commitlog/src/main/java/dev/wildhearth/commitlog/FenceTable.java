package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.consensus.LongTable;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Replicated: each recently leased resource's highest token, version and last write position.
 *
 * <p>Invariant: for a resource without an entry, its floor is at least every token that was fenced on it and every
 * position at which it was written.
 */
final class FenceTable {
    static final int BUCKET_COUNT = 8192;

    /** So many floors that an eviction rarely raises the floor of a fence that is in flight. */
    private static final int FLOOR_COUNT = 1 << 16;

    private static final int TOKEN_COLUMN = 0;
    private static final int WRITE_POSITION_COLUMN = 1;
    private static final int VERSION_COLUMN = 2;
    private static final int SESSION_COLUMN = 3;
    private static final long UNKNOWN_VERSION = -1;

    private final long initialCounter;
    private final LongTable entries = new LongTable(4, BUCKET_COUNT);

    /** Has the token and write position columns. An absent floor excludes only earlier generations. */
    private final LongTable floors = new LongTable(2, 256);

    FenceTable(long initialCounter) {
        this.initialCounter = initialCounter;
    }

    int getEntryCount() {
        return entries.getRowCount();
    }

    /** Loads the entries of {@code fences} into the CPU cache. */
    void prefetchEntries(List<CommitRequest.Fence> fences) {
        long[] keys = new long[fences.size()];
        Arrays.setAll(keys, index -> fences.get(index).resourceId().value());
        entries.prefetchRows(keys);
    }

    /** Returns the minimum read position, or {@link LeaderMessage.FenceResults#REFUSED}. */
    long applyFence(SessionId sessionId, CommitRequest.Fence fence) {
        long key = fence.resourceId().value();
        long token = fence.token().value();
        long row = entries.findRow(key);
        if (row == LongTable.NO_ROW) {
            long floorRow = floors.findRow(getFloorKey(key));
            boolean hasFloor = floorRow != LongTable.NO_ROW;
            if (token < initialCounter || (hasFloor && token <= floors.getValue(floorRow, TOKEN_COLUMN))) {
                return LeaderMessage.FenceResults.REFUSED;
            }
            long writePosition = hasFloor ? floors.getValue(floorRow, WRITE_POSITION_COLUMN) : initialCounter;
            row = entries.insertRow(key);
            entries.setValue(row, WRITE_POSITION_COLUMN, writePosition);
            entries.setValue(row, VERSION_COLUMN, UNKNOWN_VERSION);
        } else if (token < entries.getValue(row, TOKEN_COLUMN)) {
            return LeaderMessage.FenceResults.REFUSED;
        }
        entries.setValue(row, TOKEN_COLUMN, token);
        entries.setValue(row, SESSION_COLUMN, sessionId.value());
        return entries.getValue(row, WRITE_POSITION_COLUMN);
    }

    /**
     * Applies the fence only if the entry has the previous token, or the new one after a resend. No other lease can then
     * have written the resource, and no eviction has declared the previous holder's copy invalid.
     */
    long applyTransfer(SessionId sessionId, CommitRequest.Transfer transfer) {
        CommitRequest.Fence fence = transfer.fence();
        long row = entries.findRow(fence.resourceId().value());
        if (row == LongTable.NO_ROW) {
            return LeaderMessage.FenceResults.REFUSED;
        }
        long token = entries.getValue(row, TOKEN_COLUMN);
        return token == transfer.previousToken().value()
                        || token == fence.token().value()
                ? applyFence(sessionId, fence)
                : LeaderMessage.FenceResults.REFUSED;
    }

    /** Returns each guard's row or {@link LongTable#NO_ROW}. Rows are valid until an entry is added or evicted. */
    long[] findRows(Submission.Guards guards) {
        return entries.findRows(guards.resourceIds());
    }

    GuardPolicy.Decision checkGuard(long row, Submission.Guards guards, int index) {
        if (row == LongTable.NO_ROW) {
            return GuardPolicy.Decision.NO_FENCE_ENTRY;
        }
        if (entries.getValue(row, TOKEN_COLUMN) != guards.tokens()[index]) {
            return GuardPolicy.Decision.TOKEN_MISMATCH;
        }
        long version = entries.getValue(row, VERSION_COLUMN);
        return version == UNKNOWN_VERSION || version == guards.expectedVersions()[index]
                ? GuardPolicy.Decision.CURRENT
                : GuardPolicy.Decision.VERSION_MISMATCH;
    }

    /** Records a guard of the batch accepted at {@code position}. */
    void applyGuard(long row, Submission.Guards guards, int index, long position) {
        if (row == LongTable.NO_ROW) {
            return;
        }
        entries.setValue(row, VERSION_COLUMN, guards.expectedVersions()[index] + guards.writeCounts()[index]);
        if (guards.writeCounts()[index] > 0) {
            entries.setValue(row, WRITE_POSITION_COLUMN, position);
        }
    }

    /** Evicts the resource's entry, unless a later lease has fenced it. */
    void retireFence(CommitRequest.Fence fence) {
        long key = fence.resourceId().value();
        long row = entries.findRow(key);
        if (row != LongTable.NO_ROW
                && entries.getValue(row, TOKEN_COLUMN) <= fence.token().value()) {
            evictEntry(key, row);
        }
    }

    /** Evicts one bucket's entries of ended sessions, and returns the number of entries examined. */
    int sweepBucket(int bucketIndex, Predicate<SessionId> hasSessionEnded) {
        long[] keys = entries.getKeys(bucketIndex);
        for (long key : keys) {
            long row = entries.findRow(key);
            if (hasSessionEnded.test(new SessionId(entries.getValue(row, SESSION_COLUMN)))) {
                evictEntry(key, row);
            }
        }
        return keys.length;
    }

    /** Evicts every entry whose resource {@code isSelected}, so that its holder must fence and read it again. */
    void evictEntries(Predicate<ResourceId> isSelected) {
        for (int bucketIndex = 0; bucketIndex < BUCKET_COUNT; bucketIndex++) {
            for (long key : entries.getKeys(bucketIndex)) {
                if (isSelected.test(new ResourceId(key))) {
                    evictEntry(key, entries.findRow(key));
                }
            }
        }
    }

    /** Treats every resource without an entry as written at {@code position}, the log's last. */
    void raiseWritePositions(long position) {
        for (int floorKey = 0; floorKey < FLOOR_COUNT; floorKey++) {
            floors.setValue(floors.insertRow(floorKey), WRITE_POSITION_COLUMN, position);
        }
    }

    void prepareSnapshot(double progress) {
        entries.prepareSnapshot(progress);
    }

    List<Supplier<byte[]>> captureEntries() {
        return entries.takeSnapshot();
    }

    List<Supplier<byte[]>> captureFloors() {
        return floors.takeSnapshot();
    }

    void restoreSnapshot(List<byte[]> entryParts, List<byte[]> floorParts) {
        entries.restoreSnapshot(entryParts);
        floors.restoreSnapshot(floorParts);
    }

    private void evictEntry(long key, long row) {
        long floorRow = floors.insertRow(getFloorKey(key));
        for (int column = TOKEN_COLUMN; column <= WRITE_POSITION_COLUMN; column++) {
            floors.setValue(
                    floorRow, column, Math.max(floors.getValue(floorRow, column), entries.getValue(row, column)));
        }
        entries.removeRow(key);
    }

    private static long getFloorKey(long key) {
        return HashCommon.murmurHash3(key) & (FLOOR_COUNT - 1);
    }
}
