package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.chunkstore.audit.AuditReader;
import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowCursor;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads pages of one partition from a snapshot. It blocks. */
public record PartitionScanner(RowReader rows, int partition) {
    static final int PAGE_BYTES = 1 << 20;

    private static final int STATE_PAGE_BYTES = 128 << 10;
    private static final byte[] ABSENT = new byte[0];

    public PartitionHeader readHeader() throws IOException {
        return PartitionHeader.CODEC.decode(rows.readValue(Table.HEADER, partition, 0));
    }

    public StoreAdminProtocol.CensusPage countItems(long startKey) throws IOException {
        var counter = new ItemCounter();
        var changes = new RowCursor(rows, Table.CHANGES, partition);
        List<Row> states = rows.scanRows(Table.STATE, partition, startKey, STATE_PAGE_BYTES);
        for (Row state : states) {
            counter.addResource(readImage(state, ABSENT, ABSENT, changes).toResource());
        }
        return new StoreAdminProtocol.CensusPage(counter.toSubtotal(), findNextKey(states));
    }

    public StoreAdminProtocol.ExportPage exportResources(long startKey) throws IOException {
        return exportResources(startKey, PAGE_BYTES);
    }

    /** The page ends with the resource that reaches {@code pageBytes}. */
    public StoreAdminProtocol.ExportPage exportResources(long startKey, int pageBytes) throws IOException {
        var images = new ArrayList<ResourceImage>();
        var states = new RowCursor(rows, Table.STATE, partition);
        var terrains = new RowCursor(rows, Table.EDITED_TERRAIN, partition);
        var customData = new RowCursor(rows, Table.CUSTOM_DATA, partition);
        var changes = new RowCursor(rows, Table.CHANGES, partition);
        Optional<Long> nextKey = Optional.of(startKey);
        long stateBytes = 0;
        long byteCount = 0;
        while (nextKey.isPresent() && stateBytes < STATE_PAGE_BYTES && byteCount < pageBytes) {
            Row state = states.findRow(nextKey.get());
            if (state == null) {
                return new StoreAdminProtocol.ExportPage(images, Optional.empty());
            }
            images.add(readImage(state, terrains.readValue(state.key()), customData.readValue(state.key()), changes));
            stateBytes += state.value().length;
            byteCount += images.getLast().getByteCount();
            nextKey = findNextKey(List.of(state));
        }
        return new StoreAdminProtocol.ExportPage(images, nextKey);
    }

    /** Requires rows that include the query's end position. */
    public StoreAdminProtocol.AuditPage readAuditTrail(AuditQuery query, List<AuditStatus.Range> omittedRanges)
            throws IOException {
        AuditReader reader = openAuditTrail(omittedRanges).orElseThrow();
        int maxBytes = query.afterPosition() >= query.endPosition() ? 1 : PAGE_BYTES;
        long afterPosition = query.findScanPosition();
        // The index of records from a peer is that peer's, so it has no vote while they have none.
        if (omittedRanges.isEmpty() && afterPosition < query.endPosition()) {
            afterPosition = Math.min(
                    query.endPosition(),
                    reader.summary().timeIndex().skipEarlierRecords(afterPosition, query.startMillis()));
        }
        AuditReader.Page page = query.filter().includesSteps()
                ? reader.readRecords(afterPosition, maxBytes)
                : reader.readChain(Table.AUDIT, afterPosition, maxBytes);
        return createAuditPage(reader, query, page, page.missingPosition());
    }

    /** Like {@link #readAuditTrail}, but reports as missing whatever a replay of the records could not reproduce. */
    public StoreAdminProtocol.AuditPage readChanges(
            AuditQuery query, long branchPosition, List<AuditStatus.Range> omittedRanges) throws IOException {
        AuditReader reader = openAuditTrail(omittedRanges).orElseThrow();
        AuditReader.Page page = reader.readRecords(query.afterPosition(), PAGE_BYTES);
        long breakPosition = Math.max(branchPosition, reader.summary().breakPosition());
        return createAuditPage(
                reader,
                query,
                page,
                Math.max(breakPosition, page.isLinked() ? page.missingPosition() : page.endPosition()));
    }

    private static StoreAdminProtocol.AuditPage createAuditPage(
            AuditReader reader, AuditQuery query, AuditReader.Page page, long missingPosition) {
        return new StoreAdminProtocol.AuditPage(
                page.records().stream()
                        .flatMap(record -> query.filterRecord(record).stream())
                        .toList(),
                Math.min(page.endPosition(), query.endPosition()),
                missingPosition,
                Optional.of(query.withPositions(page.endPosition(), query.endPosition()))
                        .filter(_ -> page.endPosition() < query.endPosition()
                                && page.endPosition() < reader.headerPosition()));
    }

    private static ResourceImage readImage(Row state, byte[] terrain, byte[] customData, RowCursor changes)
            throws IOException {
        return AppendedChanges.mergeImage(
                new ResourceImage(new ResourceId(state.key()), state.value(), terrain, customData),
                changes.readValue(state.key()));
    }

    /** Returns a reader of the flushed trail, unless the rows hold no complete copy. It needs no snapshot. */
    public Optional<AuditReader> openAuditTrail() throws IOException {
        return openAuditTrail(List.of());
    }

    private Optional<AuditReader> openAuditTrail(List<AuditStatus.Range> omittedRanges) throws IOException {
        return Optional.of(rows.readValue(Table.HEADER, partition, 0))
                .filter(value -> value.length > 0)
                .map(PartitionHeader.CODEC::decode)
                .map(header -> new AuditReader(rows, partition, header.position(), header.audit(), omittedRanges));
    }

    /** Returns the start of the page after {@code page}, unless the scan is complete. */
    public static Optional<Long> findNextKey(List<Row> page) {
        return page.isEmpty() || page.getLast().key() == Long.MAX_VALUE
                ? Optional.empty()
                : Optional.of(page.getLast().key() + 1);
    }
}
