package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.PeerProtocol.Response;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.NodeId;
import java.util.function.Consumer;

/** Answers {@link PeerProtocol} requests. */
record PeerService(StoreContext context, SnapshotRegistry snapshots) {
    void handleRequest(NodeId peer, PeerProtocol.Request request, Consumer<Response> responder) {
        Partition partition = context.partitions().findServed(request.partition());
        if (partition == null) {
            responder.accept(new PeerProtocol.Unavailable());
            return;
        }
        GenerationPlan plan = partition.generation.plan();
        switch (request) {
            case PeerProtocol.Describe(int index) ->
                responder.accept(
                        new PeerProtocol.Description(partition.flushedPosition, context.isAssigned(index, peer), plan));
            case PeerProtocol.StartCopy(int index) ->
                scanSnapshot(
                        partition,
                        snapshots.captureAtLeast(partition, partition.getPosition()),
                        responder,
                        rows -> new PeerProtocol.CopyStarted(new PartitionScanner(rows, index).readHeader(), plan));
            case PeerProtocol.ReadRows(int index, long position, Table table, long startKey) ->
                scanSnapshot(
                        partition,
                        position,
                        responder,
                        rows -> new PeerProtocol.Rows(
                                rows.scanRows(table, index, startKey, PartitionScanner.PAGE_BYTES)));
        }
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
