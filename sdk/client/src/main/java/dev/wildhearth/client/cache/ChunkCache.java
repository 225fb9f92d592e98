package dev.wildhearth.client.cache;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.ChunkSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Storage for chunks. It may forget any chunk, but must return only what was stored, unchanged and for the same world.
 * Its methods are called on a client's scheduler, and must not block.
 */
public interface ChunkCache {
    record Coordinates(int chunkX, int chunkZ) {}

    /** Returns those of {@code chunks} that are stored. */
    CompletableFuture<List<ChunkSnapshot>> loadChunks(ByteString worldId, List<Coordinates> chunks);

    /** Replaces the stored copy. */
    void storeChunk(ByteString worldId, ChunkSnapshot chunk);
}
