package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.chunkstore.storage.CheckedRowCodec;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.Optional;

/**
 * How far one copy of a partition is trusted. It is stored beside the copy's header.
 *
 * @param isMigrated whether the copy predates comparisons, and may have lost rows silently; it is not served
 * @param origin present until the copy has matched one that does not derive from this store's; it is served, but not counted
 * @param isSuspect whether the copy differed from the others in its last comparison; it is not served
 * @param branchPosition the last choice of a branch that the copy reflects, 0, or {@link #UNKNOWN_BRANCH_POSITION}
 * @param comparedPosition the marker of the last comparison that the copy passed, or 0
 * @param comparedMillis the wall-clock time from which the interval until the next comparison counts, or 0
 */
public record CopyStatus(
        boolean isMigrated,
        Optional<NodeId> origin,
        boolean isSuspect,
        long branchPosition,
        long comparedPosition,
        long comparedMillis) {
    /** The status of a copy that derives from no other store: it is new, restored or replayed from the log's start. */
    public static final CopyStatus INITIAL = new CopyStatus(false, Optional.empty(), false, 0, 0, 0);

    /** The status of a copy without a status row. */
    public static final CopyStatus MIGRATED = new CopyStatus(true, Optional.empty(), false, 0, 0, 0);

    /**
     * Marks a copy that may have edits which a rollback has discarded. It precedes every branch, so the copy is not served and
     * has no vote until it has matched a copy of the current one.
     */
    public static final long UNKNOWN_BRANCH_POSITION = -1;

    /** The key in {@link Table#HEADER}. Higher keys belong to {@link ConflictSet}. */
    public static final long ROW_KEY = 1;

    private static final CheckedRowCodec<CopyStatus> CODEC = new CheckedRowCodec<>(Codecs.derive(CopyStatus.class));

    public static CopyStatus readFrom(RowReader rows, int partition) throws IOException {
        byte[] value = rows.readValue(Table.HEADER, partition, ROW_KEY);
        return value.length == 0 ? MIGRATED : CODEC.decode(value);
    }

    public static CopyStatus createVerified(long branchPosition, long comparedPosition, long comparedMillis) {
        return new CopyStatus(false, Optional.empty(), false, branchPosition, comparedPosition, comparedMillis);
    }

    /** Returns the status of a new copy of this one, which is on {@code source}. */
    public CopyStatus createForCopyFrom(NodeId source) {
        return new CopyStatus(isMigrated, Optional.of(origin.orElse(source)), isSuspect, branchPosition, 0, 0);
    }

    public CopyStatus withSuspicion(boolean newIsSuspect) {
        return new CopyStatus(isMigrated, origin, newIsSuspect, branchPosition, comparedPosition, comparedMillis);
    }

    public CopyStatus withUnknownBranch() {
        return new CopyStatus(isMigrated, origin, isSuspect, UNKNOWN_BRANCH_POSITION, comparedPosition, comparedMillis);
    }

    public CopyStatus withComparison(long markerPosition, long wallClockMillis) {
        return new CopyStatus(isMigrated, origin, isSuspect, branchPosition, markerPosition, wallClockMillis);
    }

    public boolean isServable() {
        return !isMigrated && !isSuspect;
    }

    public boolean isVerified() {
        return isServable() && origin.isEmpty();
    }

    public RowChange toChange(int partition) {
        return new RowChange.Put(Table.HEADER, partition, ROW_KEY, CODEC.encode(this));
    }
}
