package dev.wildhearth.gateway;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.protocol.ChunkSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A cache without threads, for simulations. */
final class MemoryChunkCache implements ChunkCache {
    private record Key(ByteString worldId, Coordinates chunk) {}

    /** Decides when a load completes. */
    Consumer<Runnable> loadExecutor = Runnable::run;

    private final Map<Key, ChunkSnapshot> chunksByKey = new HashMap<>();

    void clear() {
        chunksByKey.clear();
    }

    @Override
    public CompletableFuture<List<ChunkSnapshot>> loadChunks(ByteString worldId, List<Coordinates> chunks) {
        return CompletableFuture.supplyAsync(
                () -> chunks.stream()
                        .map(chunk -> chunksByKey.get(new Key(worldId, chunk)))
                        .filter(Objects::nonNull)
                        .toList(),
                loadExecutor::accept);
    }

    @Override
    public void storeChunk(ByteString worldId, ChunkSnapshot chunk) {
        chunksByKey.put(new Key(worldId, new Coordinates(chunk.getChunkX(), chunk.getChunkZ())), chunk);
    }
}
