package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.storage.CheckedRowCodec;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The parts of one copy's audit chains that came from a peer and are not confirmed. They may repeat that peer's wrong
 * records, so they have no vote in reads.
 *
 * @param ranges disjoint within each table
 */
public record AuditStatus(List<Range> ranges) {
    /** How far the records of a range are trusted. */
    public enum State {
        /** They came from the commit log, or the peers agree with them. */
        CONFIRMED,
        /** They have not been compared yet. */
        PENDING,
        /** A peer contradicts or lacks them, and no two confirm them. */
        DISPUTED
    }

    /** The records of {@code table} after {@code afterPosition}, up to and including {@code endPosition}. */
    public record Range(Table table, long afterPosition, long endPosition, State state) {
        public Range withPositions(long newAfterPosition, long newEndPosition) {
            return new Range(table, newAfterPosition, newEndPosition, state);
        }

        public boolean containsPosition(long position) {
            return position > afterPosition && position <= endPosition;
        }

        public boolean overlapsPositions(long otherAfterPosition, long otherEndPosition) {
            return Math.max(afterPosition, otherAfterPosition) < Math.min(endPosition, otherEndPosition);
        }
    }

    public static final AuditStatus CONFIRMED = new AuditStatus(List.of());

    private static final int FORMAT_VERSION = 1;
    private static final Codec<AuditStatus> FIELDS_CODEC = Codecs.derive(AuditStatus.class);
    private static final CheckedRowCodec<AuditStatus> CODEC =
            new CheckedRowCodec<>(Codec.of(AuditStatus::writeFields, AuditStatus::readFields));

    public static AuditStatus readFrom(RowReader rows, int partition) throws IOException {
        byte[] value = rows.readValue(Table.AUDIT_STATUS, partition, 0);
        return value.length == 0 ? CONFIRMED : CODEC.decode(value);
    }

    public RowChange toChange(int partition) {
        return new RowChange.Put(Table.AUDIT_STATUS, partition, 0, ranges.isEmpty() ? new byte[0] : CODEC.encode(this));
    }

    public List<Range> listRanges(State state) {
        return ranges.stream().filter(range -> range.state == state).toList();
    }

    /** Returns whether either chain has a pending record after {@code afterPosition}, up to {@code endPosition}. */
    public boolean hasPendingRecords(long afterPosition, long endPosition) {
        return listRanges(State.PENDING).stream()
                .anyMatch(range -> range.overlapsPositions(afterPosition, endPosition));
    }

    /** Returns the status after a peer has supplied the records of both chains between the given positions. */
    public AuditStatus withPendingRecords(long afterPosition, long endPosition) {
        return withRange(new Range(Table.AUDIT, afterPosition, endPosition, State.PENDING))
                .withRange(new Range(Table.MACHINE_AUDIT, afterPosition, endPosition, State.PENDING));
    }

    /** Returns the status in which the positions of {@code newRange} have its state. */
    public AuditStatus withRange(Range newRange) {
        if (newRange.afterPosition >= newRange.endPosition) {
            return this;
        }
        var parts = new ArrayList<>(List.of(newRange));
        for (Range range : ranges) {
            if (range.table == newRange.table) {
                parts.add(
                        range.withPositions(range.afterPosition, Math.min(range.endPosition, newRange.afterPosition)));
                parts.add(range.withPositions(Math.max(range.afterPosition, newRange.endPosition), range.endPosition));
            } else {
                parts.add(range);
            }
        }
        parts.removeIf(range -> range.state == State.CONFIRMED || range.afterPosition >= range.endPosition);
        parts.sort(Comparator.comparing(Range::table).thenComparingLong(Range::afterPosition));
        return new AuditStatus(mergeAdjacentRanges(parts));
    }

    private static void writeFields(ByteWriter writer, AuditStatus status) {
        writer.writeInt(FORMAT_VERSION);
        FIELDS_CODEC.write(writer, status);
    }

    private static AuditStatus readFields(ByteReader reader) {
        int formatVersion = reader.readInt();
        if (formatVersion != FORMAT_VERSION) {
            throw new DecodingException("unsupported audit status: formatVersion=" + formatVersion);
        }
        return FIELDS_CODEC.read(reader);
    }

    private static List<Range> mergeAdjacentRanges(List<Range> sortedRanges) {
        var mergedRanges = new ArrayList<Range>();
        for (Range range : sortedRanges) {
            Range previous = mergedRanges.isEmpty() ? null : mergedRanges.getLast();
            if (previous != null
                    && previous.table == range.table
                    && previous.state == range.state
                    && previous.endPosition == range.afterPosition) {
                mergedRanges.add(range.withPositions(mergedRanges.removeLast().afterPosition, range.endPosition));
            } else {
                mergedRanges.add(range);
            }
        }
        return List.copyOf(mergedRanges);
    }
}
