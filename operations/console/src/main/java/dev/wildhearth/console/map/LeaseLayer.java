package dev.wildhearth.console.map;

import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.LockAdminProtocol.AreaRate;
import dev.wildhearth.cluster.lock.LockAdminProtocol.LeaseDetails;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reports ownership and contention in as much detail as the size of a view allows. Any thread may call it. */
public final class LeaseLayer {
    /** A held lease. Here and in the other records, {@code x} and {@code z} are chunk coordinates. */
    public record ChunkLease(int x, int z, String worker, String token, int waiterCount) {}

    /** The worker that placement assigns to an area. */
    public record AreaOwner(int x, int z, String worker) {}

    /** An area's edits or lease revocations. */
    public record AreaActivity(int x, int z, long countPerSecond) {}

    /** {@code chunks} and {@code areas} are each empty if the view has too many. The other lists cover the world. */
    public record Leases(
            List<ChunkLease> chunks, List<AreaOwner> areas, List<AreaActivity> edits, List<AreaActivity> revocations) {}

    private static final int MAX_AREA_COUNT = 8192;
    private static final int BUSIEST_AREA_COUNT = 256;

    private final EventLoop loop;
    private final LockAdminClient lockService;
    private final PlacementView placement;

    public LeaseLayer(NodeContext context, PlacementView placement) {
        this.placement = placement;
        loop = context.loop();
        lockService = new LockAdminClient(context);
    }

    public CompletableFuture<Leases> fetchLeases(ChunkRectangle view) {
        var chunks = fetchChunkLeases(listCells(view, 1, LockAdminProtocol.MAX_INSPECTED_LEASES));
        var areas = CompletableFuture.supplyAsync(() -> listAreaOwners(view), loop::execute);
        return CompletableFuture.allOf(chunks, areas)
                .thenCombine(
                        lockService.listBusiestAreas(BUSIEST_AREA_COUNT),
                        (_, busiest) -> new Leases(
                                chunks.join(),
                                areas.join(),
                                toActivities(busiest.hottest()),
                                toActivities(busiest.mostContended())));
    }

    /** Returns the first chunk of each aligned square that overlaps {@code view}, or none beyond {@code maxCount}. */
    static List<ResourceId> listCells(ChunkRectangle view, int sideChunks, int maxCount) {
        int minX = view.minChunkX() / sideChunks;
        int minZ = view.minChunkZ() / sideChunks;
        int width = Math.ceilDiv(view.minChunkX() + view.widthChunks(), sideChunks) - minX;
        int depth = Math.ceilDiv(view.minChunkZ() + view.depthChunks(), sideChunks) - minZ;
        if ((long) width * depth > maxCount) {
            return List.of();
        }
        return IntStream.range(0, width * depth)
                .mapToObj(index ->
                        ResourceId.ofChunk((minX + index % width) * sideChunks, (minZ + index / width) * sideChunks))
                .toList();
    }

    private CompletableFuture<List<ChunkLease>> fetchChunkLeases(List<ResourceId> chunkIds) {
        if (chunkIds.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return lockService
                .inspectLeases(chunkIds)
                .thenApply(leases -> IntStream.range(0, chunkIds.size())
                        .mapToObj(index -> toChunkLease(chunkIds.get(index), leases.get(index)))
                        .flatMap(Optional::stream)
                        .toList());
    }

    private List<AreaOwner> listAreaOwners(ChunkRectangle view) {
        var owners = new ArrayList<AreaOwner>();
        for (ResourceId chunkId : listCells(view, AreaId.SIDE_CHUNKS, MAX_AREA_COUNT)) {
            placement
                    .findOwner(AreaId.ofChunk(chunkId))
                    .ifPresent(worker ->
                            owners.add(new AreaOwner(chunkId.getChunkX(), chunkId.getChunkZ(), worker.toString())));
        }
        return owners;
    }

    private static Optional<ChunkLease> toChunkLease(ResourceId chunkId, LeaseDetails lease) {
        return lease.holder()
                .map(holder -> new ChunkLease(
                        chunkId.getChunkX(),
                        chunkId.getChunkZ(),
                        holder.session().worker().toString(),
                        Long.toString(holder.token().value()),
                        lease.waiters().size()));
    }

    private static List<AreaActivity> toActivities(List<AreaRate> rates) {
        return rates.stream()
                .map(rate -> {
                    ResourceId chunkId = rate.areaId().getFirstChunk();
                    return new AreaActivity(chunkId.getChunkX(), chunkId.getChunkZ(), rate.countPerSecond());
                })
                .toList();
    }
}
