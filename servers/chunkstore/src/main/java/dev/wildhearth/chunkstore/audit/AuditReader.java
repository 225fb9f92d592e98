package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Reads pages of one partition's trail, and checks its links. It blocks.
 *
 * @param rows may have changed since the header was read; a deletion then appears as missing records
 * @param headerPosition the position of the header that contains {@code summary}
 * @param omittedRanges their records are reported as missing
 */
public record AuditReader(
        RowReader rows,
        int partition,
        long headerPosition,
        AuditTrail.Summary summary,
        List<AuditStatus.Range> omittedRanges) {
    /**
     * The records after the requested position, up to {@code endPosition}.
     *
     * @param missingPosition records up to this position may be missing, through retention or damage
     * @param isLinked whether every block names its predecessor; otherwise a loss may go unnoticed
     */
    public record Page(List<AuditRecord> records, long endPosition, long missingPosition, boolean isLinked) {
        public boolean isUnbrokenAfter(long position) {
            return isLinked && missingPosition <= position;
        }
    }

    /** The chain lacks its records after {@code afterPosition}, up to and including {@code endPosition}. */
    public record Gap(long afterPosition, long endPosition) {}

    private static final int SEARCH_PAGE_BYTES = 256 << 10;

    /** Reads records as the commit log delivered them. {@code maxBytes} applies to each chain. */
    public Page readRecords(long afterPosition, int maxBytes) throws IOException {
        Page players = readChain(Table.AUDIT, afterPosition, maxBytes);
        Page machines = readChain(Table.MACHINE_AUDIT, afterPosition, maxBytes);
        long endPosition = Math.min(players.endPosition(), machines.endPosition());
        var records = new TreeMap<Long, AuditRecord>();
        players.records().forEach(record -> records.put(record.position(), record));
        for (AuditRecord record : machines.records()) {
            AuditRecord playerRecord = records.get(record.position());
            var parts = new RecordParts(
                    playerRecord == null ? RecordParts.EMPTY_PART : playerRecord.deltas(), record.deltas());
            records.put(
                    record.position(),
                    new AuditRecord(record.position(), record.wallClockMillis(), parts.joinDeltas()));
        }
        return new Page(
                List.copyOf(records.headMap(endPosition, true).values()),
                endPosition,
                Math.max(players.missingPosition(), machines.missingPosition()),
                players.isLinked() && machines.isLinked());
    }

    /** Reads records as {@code table} stores them. Those of {@link Table#AUDIT} are valid without the other chain. */
    public Page readChain(Table table, long afterPosition, int maxBytes) throws IOException {
        AuditChain.Summary chain = summary.getChain(table);
        long missingPosition = chain.trimmedPosition();
        long position = Math.max(afterPosition, missingPosition);
        boolean isLinked = true;
        var records = new ArrayList<AuditRecord>();
        if (position < chain.getLastPosition()) {
            List<Row> blocks = rows.scanRows(table, partition, position + 1, maxBytes);
            if (blocks.isEmpty()) {
                missingPosition = chain.getLastPosition();
                position = missingPosition;
            }
            for (Row row : blocks) {
                AuditBlock block = decodeBlock(row);
                isLinked &= block.previousPosition() != AuditBlock.UNLINKED;
                if (block.previousPosition() > position) {
                    missingPosition = block.previousPosition();
                }
                records.addAll(block.records());
                position = row.key();
            }
        }
        records.removeIf(record -> record.position() <= afterPosition || record.position() > headerPosition);
        long endPosition = position < chain.getLastPosition() ? position : headerPosition;
        for (AuditStatus.Range range : omittedRanges) {
            if (range.table() == table && range.overlapsPositions(afterPosition, endPosition)) {
                records.removeIf(record -> range.containsPosition(record.position()));
                missingPosition = Math.max(missingPosition, range.endPosition());
            }
        }
        return new Page(records, endPosition, missingPosition, isLinked);
    }

    /**
     * Returns the first gap from {@code afterPosition}, which is 0 or a block's key, provided that only blocks with keys
     * from {@code firstKey} to {@code lastKey} are missing.
     */
    public Optional<Gap> findGap(Table table, long afterPosition, long firstKey, long lastKey) throws IOException {
        AuditChain.Summary chain = summary.getChain(table);
        long position = Math.max(afterPosition, chain.trimmedPosition());
        for (AuditChain.Segment segment : chain.segments()) {
            if (segment.lastPosition() < firstKey) {
                position = Math.max(position, segment.lastPosition());
            }
        }
        while (position < Math.min(lastKey, chain.getLastPosition())) {
            List<Row> blocks = rows.scanRows(table, partition, position + 1, SEARCH_PAGE_BYTES);
            if (blocks.isEmpty()) {
                return Optional.of(new Gap(position, chain.getLastPosition()));
            }
            for (Row row : blocks) {
                long previousPosition = decodeBlock(row).previousPosition();
                if (previousPosition > position) {
                    return Optional.of(new Gap(position, previousPosition));
                }
                position = row.key();
            }
        }
        return Optional.empty();
    }

    /** A malformed block is equivalent to a gap that ends at its key. */
    private static AuditBlock decodeBlock(Row row) {
        return AuditBlock.tryDecode(row).orElseGet(() -> new AuditBlock(row.key(), List.of()));
    }
}
