package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.compare.load.ExpectedWorld;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads the chunks that each store holds at one log position. Thread-safe. */
final class ChunkExporter {
    private final StoreAdminClient stores;

    /** By partition. */
    private final List<List<NodeId>> servingStores;

    private final long markerPosition;
    private final Map<ResourceId, Integer> indexesByChunkId = new HashMap<>();

    ChunkExporter(Cluster cluster, Workload workload) {
        NodeContext context = cluster.getAdminContext();
        WorldSettings world = cluster.getWorldSettings();
        var assignment = new CompletableFuture<List<List<NodeId>>>();
        var marker = new CompletableFuture<Long>();
        stores = cluster.getAdminRuntime()
                .submitTask(() -> {
                    new LogAdminClient(context).appendMarker(marker::complete);
                    var view = new PartitionViewClient(context);
                    view.addListener(() -> assignment.complete(IntStream.range(0, world.partitionCount())
                            .mapToObj(view::getServingStores)
                            .toList()));
                    return new StoreAdminClient(context, world, view);
                })
                .join();
        markerPosition = marker.join();
        servingStores = assignment.join();
        for (int index = 0; index < workload.getChunkCount(); index++) {
            indexesByChunkId.put(ChunkLayout.getChunkId(workload, index), index);
        }
    }

    /** Exports each partition from the store at {@code copyIndex} among those that serve it. */
    List<ExpectedWorld.StoredChunk> exportChunks(int copyIndex) {
        var chunks = new ArrayList<ExpectedWorld.StoredChunk>();
        IntStream.range(0, servingStores.size())
                .forEach(partition -> exportPartition(
                                servingStores.get(partition).get(copyIndex), partition)
                        .stream()
                        .filter(image -> image.resourceId().isChunk())
                        .forEach(image -> chunks.add(convertChunk(image.toResource()))));
        return chunks;
    }

    /** A store refuses the export until it has applied the log up to the marker. */
    private List<ResourceImage> exportPartition(NodeId store, int partition) {
        var images = new ArrayList<ResourceImage>();
        Polling.waitUntil(
                () -> {
                    images.clear();
                    return stores.exportPartition(store, partition, markerPosition, images::add)
                            .handle((_, failure) -> failure == null)
                            .join();
                },
                TrialContext.START_TIMEOUT,
                () -> "cannot export: store=%s partition=%d".formatted(store, partition));
        return images;
    }

    private ExpectedWorld.StoredChunk convertChunk(Resource chunk) {
        Container container = chunk.getContainer(ComparePlugin.CONTAINER_BLOCK_INDEX);
        return new ExpectedWorld.StoredChunk(
                indexesByChunkId.getOrDefault(chunk.getId(), -1),
                chunk.getVersion(),
                container == null ? 0 : container.getSlot(0).count(),
                chunk.getCustomData().getOrDefault(ComparePlugin.DATA_KEY, new byte[0]).length);
    }
}
