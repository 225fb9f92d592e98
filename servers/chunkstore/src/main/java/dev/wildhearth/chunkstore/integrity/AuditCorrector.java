package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.audit.AuditBlock;
import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Replaces unconfirmed audit records with a peer's. Their status stays the same, so they must be compared again. */
public final class AuditCorrector {
    /** How a correction ended. */
    enum Result {
        CHANGED,
        UNCHANGED,
        /** The source does not serve the partition, or the local copy is closed or superseded. */
        FAILED
    }

    /**
     * Selects the records of {@code table} at {@code positions} as {@code source} has them. Without any, the blocks up to {@code
     * endPosition} instead lose their records at {@code surplusPositions}, and the gaps that the source's chain does not have.
     */
    record Request(
            Partition partition,
            Table table,
            NodeId source,
            Set<Long> positions,
            Set<Long> surplusPositions,
            long endPosition) {}

    private final StoreContext context;
    private final PeerClient client;
    private final SnapshotRegistry snapshots;

    public AuditCorrector(StoreContext context, PeerClient client, SnapshotRegistry snapshots) {
        this.context = context;
        this.client = client;
        this.snapshots = snapshots;
    }

    /** Reads the source's chain from {@code afterPosition}, which precedes all of the request's positions. */
    void correctRecords(Request request, long afterPosition, Consumer<Result> callback) {
        fetchPage(request, afterPosition, Result.UNCHANGED, callback);
    }

    private void fetchPage(Request request, long afterPosition, Result previousResult, Consumer<Result> callback) {
        if (afterPosition >= request.endPosition()) {
            callback.accept(previousResult);
            return;
        }
        Partition partition = request.partition();
        var read = new PeerProtocol.ReadChain(partition.index, request.table(), afterPosition);
        client.sendRequest(request.source(), read, response -> {
            if (partition.isClosed() || partition.isSuperseded) {
                callback.accept(Result.FAILED);
            } else if (response instanceof PeerProtocol.Records page && page.endPosition() > afterPosition) {
                context.storage()
                        .submitWrite(
                                rows -> request.positions().isEmpty()
                                        ? rewriteBlocks(rows, request, afterPosition, page.records())
                                        : writeRecords(rows, request, afterPosition, page.records()),
                                isChanged -> {
                                    // An older snapshot would return the replaced records as confirmed ones.
                                    snapshots.releaseScanSnapshots(partition);
                                    Result result = isChanged.orElse(false) ? Result.CHANGED : previousResult;
                                    fetchPage(request, page.endPosition(), result, callback);
                                });
            } else if (response instanceof PeerProtocol.BrokenTrail(long missingPosition)
                    && missingPosition > afterPosition) {
                fetchPage(request, missingPosition, previousResult, callback);
            } else {
                callback.accept(Result.FAILED);
            }
        });
    }

    /** Blocks. {@code records} continue the source's chain after {@code afterPosition}. Returns whether a row changed. */
    private static boolean writeRecords(RowStore rows, Request request, long afterPosition, List<AuditRecord> records)
            throws IOException {
        int index = request.partition().index;
        var changes = new TreeMap<Long, AuditBlock>();
        long previousPosition = afterPosition;
        for (AuditRecord record : records) {
            long position = record.position();
            if (request.positions().contains(position)) {
                Optional<AuditBlock> block = rows.scanRows(request.table(), index, position, 1).stream()
                        .findFirst()
                        .flatMap(row ->
                                Optional.ofNullable(changes.get(row.key())).or(() -> AuditBlock.tryDecode(row)))
                        .filter(nextBlock -> nextBlock.previousPosition() < position);
                if (block.isEmpty()) {
                    // The position is in a gap.
                    changes.put(position, new AuditBlock(previousPosition, List.of(record)));
                } else if (block.get().isLinked() && !block.get().containsRecord(record)) {
                    changes.put(
                            block.get().records().getLast().position(),
                            block.get().withRecord(record));
                }
            }
            previousPosition = position;
        }
        return writeBlocks(rows, request, changes);
    }

    /** Like {@link #writeRecords}, for a request without positions. A block keeps its last record, which is its key. */
    private static boolean rewriteBlocks(RowStore rows, Request request, long afterPosition, List<AuditRecord> records)
            throws IOException {
        var changes = new TreeMap<Long, AuditBlock>();
        long previousPosition = afterPosition;
        long lastKey = afterPosition;
        for (AuditRecord record : records) {
            long position = record.position();
            if (position > lastKey && position <= request.endPosition()) {
                for (Row row : rows.scanRows(request.table(), request.partition().index, position, 1)) {
                    lastKey = row.key();
                    AuditBlock block = AuditBlock.tryDecode(row)
                            .filter(AuditBlock::isLinked)
                            .orElse(null);
                    if (block != null) {
                        List<AuditRecord> keptRecords = block.records().stream()
                                .filter(kept -> kept.position() == row.key()
                                        || !request.surplusPositions().contains(kept.position()))
                                .toList();
                        var newBlock = new AuditBlock(
                                keptRecords.getFirst().position() == position
                                        ? Math.min(block.previousPosition(), previousPosition)
                                        : block.previousPosition(),
                                keptRecords);
                        if (!newBlock.equals(block)) {
                            changes.put(row.key(), newBlock);
                        }
                    }
                }
            }
            previousPosition = position;
        }
        return writeBlocks(rows, request, changes);
    }

    private static boolean writeBlocks(RowStore rows, Request request, Map<Long, AuditBlock> changes)
            throws IOException {
        rows.writeChanges(changes.entrySet().stream()
                .<RowChange>map(entry -> new RowChange.Put(
                        request.table(),
                        request.partition().index,
                        entry.getKey(),
                        entry.getValue().encode()))
                .toList());
        return !changes.isEmpty();
    }
}
