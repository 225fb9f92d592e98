package dev.wildhearth.simulator.workload;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.protocol.ChunkSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The chunk cache of a simulation, which has one world. Clients that share it get each other's older and newer copies. */
public final class SimulatedChunkCache implements ChunkCache {
    private final Map<Coordinates, ChunkSnapshot> storedChunks = new HashMap<>();

    @Override
    public CompletableFuture<List<ChunkSnapshot>> loadChunks(ByteString worldId, List<Coordinates> chunks) {
        return CompletableFuture.completedFuture(chunks.stream()
                .filter(storedChunks::containsKey)
                .map(storedChunks::get)
                .toList());
    }

    @Override
    public void storeChunk(ByteString worldId, ChunkSnapshot chunk) {
        storedChunks.put(new Coordinates(chunk.getChunkX(), chunk.getChunkZ()), chunk);
    }
}
