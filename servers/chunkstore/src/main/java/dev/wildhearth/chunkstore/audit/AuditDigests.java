package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The hashes of one page of an audit chain, whatever the status of its records.
 *
 * @param positions ascending; one for each element of {@code hashes}
 * @param endPosition the position up to which the page has searched
 * @param missingPosition the end of the page's last gap, or else the position up to which the chain is trimmed
 * @param ranges the parts of the page that are not confirmed
 */
public record AuditDigests(
        long[] positions, long[] hashes, long endPosition, long missingPosition, List<AuditStatus.Range> ranges) {
    private static final int PAGE_BYTES = 512 << 10;

    /** Blocks. */
    public static AuditDigests readFrom(AuditReader reader, Table table, long afterPosition, ResourceHasher hasher)
            throws IOException {
        // A corrected record is confirmed after its write, so only an earlier read of the status covers its old
        // version.
        List<AuditStatus.Range> initialRanges =
                AuditStatus.readFrom(reader.rows(), reader.partition()).ranges();
        AuditReader.Page page = reader.readChain(table, afterPosition, PAGE_BYTES);
        // A fetched block is written together with its range, so a later read of the status cannot miss that range.
        List<AuditStatus.Range> ranges =
                AuditStatus.readFrom(reader.rows(), reader.partition()).ranges();
        return new AuditDigests(
                page.records().stream().mapToLong(AuditRecord::position).toArray(),
                page.records().stream()
                        .mapToLong(record -> hasher.hashRow(record.wallClockMillis(), record.deltas()))
                        .toArray(),
                page.endPosition(),
                page.missingPosition(),
                Stream.concat(ranges.stream(), initialRanges.stream())
                        .distinct()
                        .filter(range ->
                                range.table() == table && range.overlapsPositions(afterPosition, page.endPosition()))
                        .toList());
    }

    public AuditStatus.State getState(long position) {
        for (AuditStatus.Range range : ranges) {
            if (range.containsPosition(position)) {
                return range.state();
            }
        }
        return AuditStatus.State.CONFIRMED;
    }

    /** Returns the positions of the records, and the end of each disputed range, where a record may be missing. */
    public LongStream streamPositions() {
        return LongStream.concat(
                Arrays.stream(positions),
                ranges.stream()
                        .filter(range -> range.state() == AuditStatus.State.DISPUTED)
                        .mapToLong(AuditStatus.Range::endPosition));
    }

    public boolean containsRecord(long position) {
        return findHash(position).isPresent();
    }

    /** Returns whether both pages have the same record at {@code position}, or neither has one. */
    public boolean matchesAt(long position, AuditDigests other) {
        return findHash(position).equals(other.findHash(position));
    }

    private OptionalLong findHash(long position) {
        int index = Arrays.binarySearch(positions, position);
        return index < 0 ? OptionalLong.empty() : OptionalLong.of(hashes[index]);
    }
}
