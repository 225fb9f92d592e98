package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;

/** Appends one partition's records to its chains. They are stored with the checkpoint that contains their effects. */
public final class AuditTrail {
    /** A delta of a record, and the end of its encoding in that record. */
    public interface EncodedDelta {
        ResourceDelta delta();

        int endOffset();
    }

    /**
     * What a partition's header records about its trail.
     *
     * @param breakPosition the last position whose changes are not in the trail, or 0
     */
    public record Summary(AuditChain.Summary playerChain, AuditChain.Summary machineChain, long breakPosition) {
        public static final Summary EMPTY = new Summary(AuditChain.Summary.EMPTY, AuditChain.Summary.EMPTY, 0);

        AuditChain.Summary getChain(Table table) {
            return table == Table.AUDIT ? playerChain : machineChain;
        }
    }

    final AuditChain playerChain;
    final AuditChain machineChain;
    private long breakPosition;

    public AuditTrail(int partition, Summary summary) {
        playerChain = new AuditChain(Table.AUDIT, partition, summary.playerChain());
        machineChain = new AuditChain(Table.MACHINE_AUDIT, partition, summary.machineChain());
        breakPosition = summary.breakPosition();
    }

    /** Prevents any replay across {@code position}, at which the partition changed without a record. */
    public void breakChain(long position) {
        breakPosition = position;
    }

    /** Returns the number of bytes appended. */
    public long appendRecord(AuditRecord record, List<? extends EncodedDelta> deltas) {
        long startBytes = getUnflushedBytes();
        RecordParts parts = RecordParts.splitDeltas(record.deltas(), deltas);
        appendPart(playerChain, record, parts.playerPart());
        appendPart(machineChain, record, parts.machinePart());
        return getUnflushedBytes() - startBytes;
    }

    /** Returns the position up to which the retention has deleted the records of {@code table}. */
    public long getTrimmedPosition(Table table) {
        return (table == Table.AUDIT ? playerChain : machineChain).getTrimmedPosition();
    }

    public long getUnflushedBytes() {
        return playerChain.getUnflushedBytes() + machineChain.getUnflushedBytes();
    }

    public boolean hasUnflushedChanges() {
        return playerChain.hasUnflushedChanges() || machineChain.hasUnflushedChanges();
    }

    /** Moves the unflushed blocks and deletions to {@code changes}, and returns the summary that holds after them. */
    public Summary drainChanges(List<RowChange> changes, long nowMillis) {
        return new Summary(
                playerChain.drainChanges(changes, nowMillis),
                machineChain.drainChanges(changes, nowMillis),
                breakPosition);
    }

    private static void appendPart(AuditChain chain, AuditRecord record, byte[] part) {
        if (part.length > 0) {
            chain.appendRecord(new AuditRecord(record.position(), record.wallClockMillis(), part));
        }
    }
}
