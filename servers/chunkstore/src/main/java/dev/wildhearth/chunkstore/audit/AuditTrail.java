package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.world.DeltaOutline;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends one partition's records to its chains. They are stored with the checkpoint that contains their effects.
 *
 * <p>Records age by the trail's retention clock, which counts the monotonic time for which a store has had the trail open.
 * It is stored and copied with the trail, so no wall clock decides a deletion.
 */
public final class AuditTrail {
    /**
     * What a partition's header records about its trail.
     *
     * @param breakPosition the last position whose changes are not in the trail, or 0
     * @param clockMillis the retention clock
     * @param timeIndex may end before the chains, if an earlier format has written them
     */
    public record Summary(
            AuditChain.Summary playerChain,
            AuditChain.Summary machineChain,
            long breakPosition,
            long clockMillis,
            TimeIndex timeIndex) {
        public static final Summary EMPTY =
                new Summary(AuditChain.Summary.EMPTY, AuditChain.Summary.EMPTY, 0, 0, TimeIndex.EMPTY);

        /**
         * Converts a summary of store format 3 or earlier, whose segments have Unix times. The clock continues from the
         * earlier of the chains' last writes, so no segment gains age.
         */
        public static Summary createFromUnixTimes(
                AuditChain.Summary playerChain, AuditChain.Summary machineChain, long breakPosition) {
            long clockMillis = Stream.of(playerChain.segments(), machineChain.segments())
                    .filter(segments -> !segments.isEmpty())
                    .mapToLong(segments -> segments.getLast().lastMillis())
                    .min()
                    .orElse(0);
            return new Summary(playerChain, machineChain, breakPosition, clockMillis, TimeIndex.EMPTY);
        }

        AuditChain.Summary getChain(Table table) {
            return table == Table.AUDIT ? playerChain : machineChain;
        }
    }

    /** Bounds the age that an idle trail loses in a restart. */
    private static final long MAX_UNFLUSHED_CLOCK_MILLIS =
            Duration.ofMinutes(10).toMillis();

    final AuditChain playerChain;
    final AuditChain machineChain;
    private long breakPosition;
    private long unflushedClockMillis;
    private TimeIndex timeIndex;

    /** The latest time of the records that {@link #timeIndex} lacks. */
    private long unindexedMaxMillis = Long.MIN_VALUE;

    private long lastRecordPosition;

    public AuditTrail(int partition, Summary summary) {
        playerChain = new AuditChain(Table.AUDIT, partition, summary.playerChain(), summary.clockMillis());
        machineChain = new AuditChain(Table.MACHINE_AUDIT, partition, summary.machineChain(), summary.clockMillis());
        breakPosition = summary.breakPosition();
        lastRecordPosition = Math.max(
                summary.playerChain().getLastPosition(), summary.machineChain().getLastPosition());
        timeIndex = summary.timeIndex().withRange(lastRecordPosition, TimeIndex.UNKNOWN_MILLIS);
    }

    /** Prevents any replay across {@code position}, at which the partition changed without a record. */
    public void breakChain(long position) {
        breakPosition = position;
    }

    /** Returns the number of bytes appended. */
    public long appendRecord(AuditRecord record, List<DeltaOutline> deltas) {
        lastRecordPosition = record.position();
        unindexedMaxMillis = Math.max(unindexedMaxMillis, record.wallClockMillis());
        RecordParts parts = RecordParts.splitDeltas(record.deltas(), deltas);
        return appendPart(playerChain, record, parts.playerPart())
                + appendPart(machineChain, record, parts.machinePart());
    }

    /** Loads what a record that starts with {@code delta} is appended to into the CPU cache. The result has no meaning. */
    public int prefetchBlockEnd(DeltaOutline delta) {
        return (delta.isInMachineChain() ? machineChain : playerChain).prefetchBlockEnd();
    }

    /** Returns the position up to which the retention has deleted the records of {@code table}. */
    public long getTrimmedPosition(Table table) {
        return (table == Table.AUDIT ? playerChain : machineChain).getTrimmedPosition();
    }

    public long getUnflushedBytes() {
        return playerChain.getUnflushedBytes() + machineChain.getUnflushedBytes();
    }

    public boolean hasUnflushedChanges() {
        return playerChain.hasUnflushedChanges()
                || machineChain.hasUnflushedChanges()
                || unflushedClockMillis >= MAX_UNFLUSHED_CLOCK_MILLIS;
    }

    /** Ages the records by {@code elapsedMillis} of monotonic time. */
    public void advanceClock(long elapsedMillis) {
        if (playerChain.hasSegments() || machineChain.hasSegments()) {
            playerChain.advanceClock(elapsedMillis);
            machineChain.advanceClock(elapsedMillis);
            unflushedClockMillis += elapsedMillis;
        }
    }

    /** Moves the unflushed blocks and deletions to {@code changes}, and returns the summary that holds after them. */
    public Summary drainChanges(List<RowChange> changes) {
        unflushedClockMillis = 0;
        timeIndex = timeIndex.withRange(lastRecordPosition, unindexedMaxMillis);
        unindexedMaxMillis = Long.MIN_VALUE;
        return new Summary(
                playerChain.drainChanges(changes),
                machineChain.drainChanges(changes),
                breakPosition,
                playerChain.getClockMillis(),
                timeIndex);
    }

    private static long appendPart(AuditChain chain, AuditRecord record, byte[] part) {
        return part.length == 0
                ? 0
                : chain.appendRecord(new AuditRecord(record.position(), record.wallClockMillis(), part));
    }
}
