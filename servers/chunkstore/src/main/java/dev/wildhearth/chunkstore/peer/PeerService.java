package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.chunkstore.audit.AuditDigests;
import dev.wildhearth.chunkstore.audit.AuditReader;
import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerProtocol.Response;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChecksums;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers {@link PeerProtocol} requests. */
public final class PeerService {
    private interface TrailScan {
        Response runOn(AuditReader reader) throws IOException;
    }

    private record CopyKey(NodeId peer, int partition) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerService.class);

    private final StoreContext context;
    private final SnapshotRegistry snapshots;
    private final BlockingExecutor executor;
    /** The snapshot with which each copy started. A later one at that position can divide a resource among its rows differently. */
    private final Map<CopyKey, Long> captureNumbers = new HashMap<>();

    public PeerService(StoreContext context, SnapshotRegistry snapshots) {
        this.context = context;
        this.snapshots = snapshots;
        executor = context.getLoop().createBackgroundExecutor("store-peer");
    }

    public void handleRequest(NodeId peer, PeerProtocol.Request request, Consumer<Response> responder) {
        if (request instanceof PeerProtocol.Ping) {
            responder.accept(new PeerProtocol.Pong());
            return;
        }
        // An audit trail holds the log's own records, whatever the state of the rows. A lagging copy that could decide
        // a stopped partition has no other source.
        Partition partition = request instanceof PeerProtocol.ReadRecords || request instanceof PeerProtocol.ReadDigests
                ? context.partitions().findOpen(request.partition())
                : context.partitions().findServed(request.partition());
        if (partition == null || !partition.isHistoryConfirmed()) {
            responder.accept(new PeerProtocol.Unavailable());
            return;
        }
        GenerationPlan plan = partition.generation.plan();
        CopyStatus status = partition.status.createForCopyFrom(context.node().nodeId());
        switch (request) {
            case PeerProtocol.Describe(int index) ->
                responder.accept(
                        partition.isVerified()
                                ? new PeerProtocol.Description(
                                        partition.flushedPosition, context.isAssigned(index, peer), plan)
                                : new PeerProtocol.Unavailable());
            case PeerProtocol.StartCopy(int index) -> {
                long position = snapshots.captureAtLeast(partition, partition.getPosition());
                captureNumbers.put(new CopyKey(peer, index), snapshots.getCaptureNumber(partition, position));
                scanSnapshot(
                        peer,
                        partition,
                        position,
                        responder,
                        rows -> new PeerProtocol.CopyStarted(
                                new PartitionScanner(rows, index).readHeader(), plan, status));
            }
            case PeerProtocol.ReadRows(int index, long position, Table table, long startKey, int maxBytes) ->
                scanSnapshot(
                        peer,
                        partition,
                        position,
                        responder,
                        rows -> createPage(
                                rows.scanRows(table, index, startKey, maxBytes), value -> value.length, maxBytes));
            case PeerProtocol.ReadChecksums(int index, long position, Table table, long startKey, int maxBytes) ->
                scanSnapshot(
                        peer,
                        partition,
                        position,
                        responder,
                        rows -> createPage(
                                rows.scanChecksums(table, index, startKey, maxBytes),
                                RowChecksums::getValueBytes,
                                maxBytes));
            case PeerProtocol.ReadValues read ->
                scanSnapshot(peer, partition, read.position(), responder, rows -> readValues(rows, read));
            case PeerProtocol.ReadRecords(int _, long afterPosition, int maxBytes) ->
                readAuditTrail(
                        partition,
                        responder,
                        reader -> reader.summary().breakPosition() > afterPosition
                                ? new PeerProtocol.BrokenTrail(reader.summary().breakPosition())
                                : toResponse(reader, afterPosition, reader.readRecords(afterPosition, maxBytes)));
            case PeerProtocol.ReadChain(int _, Table table, long afterPosition) ->
                readAuditTrail(
                        partition,
                        responder,
                        reader -> toResponse(reader, afterPosition, reader.readChain(table, afterPosition, 1)));
            case PeerProtocol.ReadDigests read ->
                context.storage()
                        .submitRead(
                                executor,
                                rows -> readDigests(context, rows, read),
                                response -> sendResponse(partition, responder, response));
            case PeerProtocol.Ping _ -> throw new IllegalStateException("a ping names no partition");
        }
    }

    /** Blocks. */
    public static Response readDigests(StoreContext context, RowReader rows, PeerProtocol.ReadDigests request)
            throws IOException {
        var hasher = new ResourceHasher(context.world(), context.settings().compactionBlockCount(), false);
        return scanTrail(
                rows,
                request.partition(),
                reader -> new PeerProtocol.Digests(
                        AuditDigests.readFrom(reader, request.table(), request.afterPosition(), hasher)));
    }

    private static Response readValues(RowReader rows, PeerProtocol.ReadValues request) throws IOException {
        var page = new ArrayList<Row>();
        for (long key : request.keys()) {
            page.add(new Row(key, rows.readValue(request.table(), request.partition(), key)));
        }
        return new PeerProtocol.Rows(page, true);
    }

    private static Response createPage(List<Row> page, ToIntFunction<byte[]> storedSize, int maxBytes) {
        long valueBytes = page.stream()
                .mapToLong(row -> storedSize.applyAsInt(row.value()))
                .sum();
        return new PeerProtocol.Rows(
                page,
                valueBytes < maxBytes || PartitionScanner.findNextKey(page).isEmpty());
    }

    private void readAuditTrail(Partition partition, Consumer<Response> responder, TrailScan scan) {
        context.storage()
                .submitRead(
                        executor,
                        rows -> scanTrail(rows, partition.index, scan),
                        response -> sendResponse(partition, responder, response));
    }

    private static Response scanTrail(RowReader rows, int partition, TrailScan scan) throws IOException {
        try {
            Optional<AuditReader> reader = new PartitionScanner(rows, partition).openAuditTrail();
            return reader.isPresent() ? scan.runOn(reader.get()) : new PeerProtocol.Unavailable();
        } catch (RuntimeException e) {
            LOGGER.error("An audit trail cannot be decoded: partition={}", partition, e);
            return new PeerProtocol.BrokenTrail(Long.MAX_VALUE);
        }
    }

    private static Response toResponse(AuditReader reader, long afterPosition, AuditReader.Page page) {
        return page.isUnbrokenAfter(afterPosition)
                ? new PeerProtocol.Records(
                        page.records(), page.endPosition(), page.endPosition() == reader.headerPosition())
                : new PeerProtocol.BrokenTrail(page.isLinked() ? page.missingPosition() : page.endPosition());
    }

    /**
     * A copy that was closed during the read may have lost rows. {@link PeerProtocol.BrokenTrail} makes the requester
     * give up its copy, so only a copy that could replace it may send that.
     */
    private static void sendResponse(Partition partition, Consumer<Response> responder, Optional<Response> response) {
        responder.accept(response.filter(value ->
                        value instanceof PeerProtocol.BrokenTrail ? partition.isServed() : !partition.isClosed())
                .orElse(new PeerProtocol.Unavailable()));
    }

    private void scanSnapshot(
            NodeId peer,
            Partition partition,
            long position,
            Consumer<Response> responder,
            SnapshotRegistry.Scan<Response> scan) {
        if (captureNumbers.getOrDefault(new CopyKey(peer, partition.index), 0L)
                != snapshots.getCaptureNumber(partition, position)) {
            responder.accept(new PeerProtocol.Unavailable());
            return;
        }
        snapshots.scanSnapshot(
                executor,
                partition,
                SnapshotRegistry.Kind.SCAN,
                position,
                scan,
                response -> sendResponse(partition, responder, response));
    }
}
