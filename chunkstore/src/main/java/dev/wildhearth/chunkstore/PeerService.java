package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.PeerProtocol.Response;
import dev.wildhearth.chunkstore.audit.AuditReader;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.function.Consumer;

/** Answers {@link PeerProtocol} requests. */
final class PeerService {
    /** The requester applies a page in one step of its event loop. */
    private static final int RECORD_PAGE_BYTES = 128 << 10;

    private final StoreContext context;
    private final SnapshotRegistry snapshots;
    private final BlockingExecutor executor;

    PeerService(StoreContext context, SnapshotRegistry snapshots) {
        this.context = context;
        this.snapshots = snapshots;
        executor = context.getLoop().createBackgroundExecutor("store-peer");
    }

    void handleRequest(NodeId peer, PeerProtocol.Request request, Consumer<Response> responder) {
        Partition partition = context.partitions().findServed(request.partition());
        if (partition == null) {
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
            case PeerProtocol.StartCopy(int index) ->
                scanSnapshot(
                        partition,
                        snapshots.captureAtLeast(partition, partition.getPosition()),
                        responder,
                        rows -> new PeerProtocol.CopyStarted(
                                new PartitionScanner(rows, index).readHeader(), plan, status));
            case PeerProtocol.ReadRows(int index, long position, Table table, long startKey) ->
                scanSnapshot(
                        partition,
                        position,
                        responder,
                        rows -> new PeerProtocol.Rows(
                                rows.scanRows(table, index, startKey, PartitionScanner.PAGE_BYTES)));
            case PeerProtocol.ReadRecords(int index, long afterPosition) ->
                context.storage()
                        .submitRead(
                                executor,
                                rows -> readRecords(rows, index, afterPosition),
                                response -> responder.accept(response.filter(_ -> partition.isServed())
                                        .orElse(new PeerProtocol.Unavailable())));
        }
    }

    private static Response readRecords(RowReader rows, int index, long afterPosition) throws IOException {
        byte[] encodedHeader = rows.readValue(Table.HEADER, index, 0);
        if (encodedHeader.length == 0) {
            return new PeerProtocol.Unavailable();
        }
        PartitionHeader header = PartitionHeader.CODEC.decode(encodedHeader);
        var reader = new AuditReader(rows, index, header.position(), header.audit());
        AuditReader.Page page = reader.readRecords(afterPosition, RECORD_PAGE_BYTES);
        return page.isUnbrokenAfter(afterPosition) && reader.summary().breakPosition() <= afterPosition
                ? new PeerProtocol.Records(
                        page.records(), page.endPosition(), page.endPosition() == reader.headerPosition())
                : new PeerProtocol.BrokenTrail();
    }

    private void scanSnapshot(
            Partition partition, long position, Consumer<Response> responder, SnapshotRegistry.Scan<Response> scan) {
        snapshots.scanSnapshot(
                partition,
                SnapshotRegistry.Kind.SCAN,
                position,
                scan,
                response -> responder.accept(response.orElse(new PeerProtocol.Unavailable())));
    }
}
