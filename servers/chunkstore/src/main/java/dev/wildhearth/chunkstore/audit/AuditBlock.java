package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.DecodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One row of an audit table. Its key is the position of its last record.
 *
 * @param previousPosition the chain has no record between this position and the block's first, or {@link #UNLINKED}
 */
public record AuditBlock(long previousPosition, List<AuditRecord> records) {
    /** A block of format 1 consists of records only, and includes those of machine steps. */
    static final long UNLINKED = -1;

    /** Begins a block of a later format. No record has this position. */
    private static final long HEADER_TAG = 0;

    private static final int FORMAT_VERSION = 2;

    public static AuditBlock decode(byte[] value) {
        var reader = new ByteReader(value);
        long previousPosition = UNLINKED;
        if (reader.readLong() == HEADER_TAG) {
            int formatVersion = reader.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new DecodingException("unsupported audit block: formatVersion=" + formatVersion);
            }
            previousPosition = reader.readLong();
        } else {
            reader = new ByteReader(value);
        }
        var records = new ArrayList<AuditRecord>();
        while (reader.hasRemaining()) {
            records.add(AuditRecord.CODEC.read(reader));
        }
        return new AuditBlock(previousPosition, records);
    }

    /** Returns nothing if {@code row} is malformed or lacks its last records. Readers treat such a block as missing. */
    public static Optional<AuditBlock> tryDecode(Row row) {
        try {
            return Optional.of(decode(row.value()))
                    .filter(block -> block.previousPosition == UNLINKED
                            || (!block.records.isEmpty()
                                    && block.records.getLast().position() == row.key()));
        } catch (DecodingException _) {
            return Optional.empty();
        }
    }

    public boolean isLinked() {
        return previousPosition != UNLINKED;
    }

    public boolean containsRecord(AuditRecord record) {
        return records.stream()
                .anyMatch(other -> other.position() == record.position()
                        && other.wallClockMillis() == record.wallClockMillis()
                        && Arrays.equals(other.deltas(), record.deltas()));
    }

    /** Returns a block that has {@code record} instead of any other at its position. */
    public AuditBlock withRecord(AuditRecord record) {
        var newRecords = new ArrayList<>(records);
        newRecords.removeIf(other -> other.position() == record.position());
        newRecords.add(record);
        newRecords.sort(Comparator.comparingLong(AuditRecord::position));
        return new AuditBlock(previousPosition, newRecords);
    }

    public byte[] encode() {
        var writer = new ByteWriter();
        writeHeader(writer, previousPosition);
        records.forEach(record -> AuditRecord.CODEC.write(writer, record));
        return writer.toByteArray();
    }

    static void writeHeader(ByteWriter writer, long previousPosition) {
        writer.writeLong(HEADER_TAG);
        writer.writeInt(FORMAT_VERSION);
        writer.writeLong(previousPosition);
    }
}
