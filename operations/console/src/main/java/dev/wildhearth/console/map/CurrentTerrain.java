package dev.wildhearth.console.map;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Reads tiles of the edited terrain from chunk stores, at a bounded rate for all viewers together. A chunk's terrain is
 * transferred only when its block version has changed. The same reads yield its entities. Thread-safe.
 */
public final class CurrentTerrain {
    public static final int TILE_SIDE = 64;

    /** The one method of {@link ResourceReader} that tiles need. */
    public interface ChunkReader {
        void readResource(
                ResourceId chunkId, long minPosition, boolean includesTerrain, ResourceReader.Callback callback);
    }

    private record VersionedSurface(long blockVersion, Surface surface) {}

    private record ChunkSummary(Surface surface, EntityLayer.ChunkEntities entities) {}

    private static final int TILE_SIDE_CHUNKS = TILE_SIDE / BlockPosition.CHUNK_SIDE;
    private static final long CHUNK_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
    private static final int MAX_CACHED_CHUNKS = 32_768;
    private static final int MAX_PENDING_CHUNKS = 2048;

    private final WorldSettings world;
    private final TerrainGenerator generator;
    private final Executor readerExecutor;
    private final ChunkReader reader;
    private final Semaphore pendingChunkPermits = new Semaphore(MAX_PENDING_CHUNKS);
    private final Cache<ResourceId, VersionedSurface> surfaces =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_CHUNKS).build();
    private final AsyncCache<ResourceId, ChunkSummary> recentReads =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMillis(800)).buildAsync();
    private long nextReadNanos = System.nanoTime();

    /** {@code reader} is called only through {@code readerExecutor}. */
    public CurrentTerrain(WorldSettings world, Executor readerExecutor, ChunkReader reader) {
        this.world = world;
        this.readerExecutor = readerExecutor;
        this.reader = reader;
        generator = new TerrainGenerator(world);
    }

    /** Returns a {@link Surface} in which columns outside the world are air. */
    public CompletableFuture<byte[]> fetchTile(int tileX, int tileZ) {
        var tile = new Surface(TILE_SIDE);
        var copies = new ArrayList<CompletableFuture<?>>();
        for (int index = 0; index < TILE_SIDE_CHUNKS * TILE_SIDE_CHUNKS; index++) {
            int offsetX = index % TILE_SIDE_CHUNKS;
            int offsetZ = index / TILE_SIDE_CHUNKS;
            var chunkId = ResourceId.ofChunk(tileX * TILE_SIDE_CHUNKS + offsetX, tileZ * TILE_SIDE_CHUNKS + offsetZ);
            if (world.contains(chunkId)) {
                copies.add(fetchSummary(chunkId)
                        .thenApply(ChunkSummary::surface)
                        .thenAccept(surface ->
                                tile.copyColumns(surface, offsetX * surface.side(), offsetZ * surface.side())));
            }
        }
        return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> tile.bytes());
    }

    public CompletableFuture<EntityLayer.ChunkEntities> fetchEntities(ResourceId chunkId) {
        return fetchSummary(chunkId).thenApply(ChunkSummary::entities);
    }

    private CompletableFuture<ChunkSummary> fetchSummary(ResourceId chunkId) {
        return recentReads.get(chunkId, (_, _) -> readSummary(chunkId));
    }

    private CompletableFuture<ChunkSummary> readSummary(ResourceId chunkId) {
        if (!pendingChunkPermits.tryAcquire()) {
            throw new ClusterException("too many unanswered chunk reads: limit=" + MAX_PENDING_CHUNKS);
        }
        Executor pacedExecutor =
                CompletableFuture.delayedExecutor(reserveDelayNanos(), TimeUnit.NANOSECONDS, readerExecutor);
        return readChunk(chunkId, false, pacedExecutor)
                .thenCompose(state -> refreshSurface(state)
                        .thenApply(surface -> new ChunkSummary(surface, EntityLayer.ChunkEntities.of(state))))
                .whenComplete((_, _) -> pendingChunkPermits.release());
    }

    private CompletableFuture<Surface> refreshSurface(Chunk state) {
        VersionedSurface cached = surfaces.getIfPresent(state.getId());
        if (cached != null && cached.blockVersion() >= state.getBlockVersion()) {
            return CompletableFuture.completedFuture(cached.surface());
        }
        return state.getBlockVersion() == 0
                ? CompletableFuture.completedFuture(computeSurface(state))
                : readChunk(state.getId(), true, readerExecutor).thenApply(this::computeSurface);
    }

    private Surface computeSurface(Chunk chunk) {
        if (!chunk.hasTerrain()) {
            chunk.setTerrain(generator.generateTerrain(chunk.getId()));
        }
        Surface surface = Surface.ofChunk(chunk);
        surfaces.put(chunk.getId(), new VersionedSurface(chunk.getBlockVersion(), surface));
        return surface;
    }

    private CompletableFuture<Chunk> readChunk(ResourceId chunkId, boolean includesTerrain, Executor executor) {
        var result = new CompletableFuture<ResourceImage>();
        executor.execute(() -> reader.readResource(chunkId, 0, includesTerrain, (image, _) -> result.complete(image)));
        return result.thenApplyAsync(image -> (Chunk) image.toResource());
    }

    private synchronized long reserveDelayNanos() {
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(0, nextReadNanos - nowNanos);
        nextReadNanos = nowNanos + delayNanos + CHUNK_INTERVAL_NANOS;
        return delayNanos;
    }
}
