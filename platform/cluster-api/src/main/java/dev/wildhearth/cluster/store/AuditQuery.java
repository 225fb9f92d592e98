package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.ResourceDelta;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Selects the deltas that meet all conditions.
 *
 * @param afterPosition exclusive
 * @param endPosition inclusive, and awaited by the store; or {@link #LATEST_POSITION}
 * @param positions ascending; unless it is empty, only these match
 * @param startMillis inclusive
 * @param endMillis exclusive
 */
public record AuditQuery(
        long afterPosition, long endPosition, long[] positions, long startMillis, long endMillis, DeltaFilter filter) {
    /** Stands for the store's applied position when the query starts; in a majority read, for the highest of those. */
    public static final long LATEST_POSITION = Long.MAX_VALUE;

    public static final AuditQuery ALL = ofPositions(0, LATEST_POSITION);

    public static AuditQuery ofPositions(long afterPosition, long endPosition) {
        return new AuditQuery(afterPosition, endPosition, new long[0], Long.MIN_VALUE, Long.MAX_VALUE, DeltaFilter.ALL);
    }

    /** Selects the batches at {@code positions}, which is ascending and not empty. */
    public static AuditQuery ofBatches(long[] positions) {
        return new AuditQuery(
                positions[0] - 1,
                positions[positions.length - 1],
                positions,
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                DeltaFilter.ALL);
    }

    public AuditQuery withPositions(long newAfterPosition, long newEndPosition) {
        return new AuditQuery(newAfterPosition, newEndPosition, positions, startMillis, endMillis, filter);
    }

    public AuditQuery withTimeRange(long newStartMillis, long newEndMillis) {
        return new AuditQuery(afterPosition, endPosition, positions, newStartMillis, newEndMillis, filter);
    }

    public AuditQuery withFilter(DeltaFilter newFilter) {
        return new AuditQuery(afterPosition, endPosition, positions, startMillis, endMillis, newFilter);
    }

    /** A {@code playerId} of 0 matches everything. */
    public AuditQuery withPlayer(long playerId) {
        return withFilter(filter.withPlayers(playerId == 0 ? List.of() : List.of(playerId)));
    }

    public AuditQuery withRectangle(ChunkRectangle rectangle) {
        return withFilter(filter.withRectangle(rectangle));
    }

    /** Returns the position after which a scan starts. */
    public long findScanPosition() {
        int index = Arrays.binarySearch(positions, afterPosition);
        int nextIndex = index < 0 ? -index - 1 : index + 1;
        return nextIndex < positions.length ? positions[nextIndex] - 1 : afterPosition;
    }

    /** Returns {@code record} with its matching deltas only, unless it has none. */
    public Optional<AuditRecord> filterRecord(AuditRecord record) {
        if (record.position() <= afterPosition
                || record.position() > endPosition
                || record.wallClockMillis() < startMillis
                || record.wallClockMillis() >= endMillis
                || (positions.length > 0 && Arrays.binarySearch(positions, record.position()) < 0)) {
            return Optional.empty();
        }
        if (filter.matchesAll()) {
            return Optional.of(record);
        }
        var matches = new ByteWriter(0);
        var reader = new ByteReader(record.deltas());
        while (reader.hasRemaining()) {
            int offset = reader.getOffset();
            if (filter.matchesDelta(ResourceDelta.CODEC.read(reader))) {
                matches.writeRaw(record.deltas(), offset, reader.getOffset() - offset);
            }
        }
        return matches.size() == 0
                ? Optional.empty()
                : Optional.of(new AuditRecord(record.position(), record.wallClockMillis(), matches.toByteArray()));
    }
}
