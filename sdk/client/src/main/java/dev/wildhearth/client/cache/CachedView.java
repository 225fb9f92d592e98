package dev.wildhearth.client.cache;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Scheduler;
import dev.wildhearth.client.cache.ChunkCache.Coordinates;
import dev.wildhearth.protocol.CachedChunks;
import dev.wildhearth.protocol.ChunkChecksums;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.ViewArea;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.world.Terrain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one client to a {@link ChunkCache}; for the SDK's own use. It offers cached chunks to the gateway, and turns
 * each confirmation of one into a snapshot, so that listeners need no knowledge of the cache. An offered chunk stays in
 * memory until the gateway has confirmed, replaced or unloaded it, so nothing that happens to the cache can lose it.
 */
public final class CachedView {
    /** The gateway waits for the offer, so a cache that takes longer counts as empty. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(2);

    /** The lookup for one {@link ViewArea}. */
    private record Lookup(List<Coordinates> chunks) {}

    private final ChunkCache cache;
    private final Scheduler scheduler;
    private final Consumer<ClientFrame> frameSender;
    private final Map<Coordinates, HeldChunk> heldChunks = new LinkedHashMap<>();
    private final Map<Coordinates, ChunkSnapshot> offeredChunks = new HashMap<>();

    /** Empty until a gateway has accepted the feature. */
    private ByteString worldId = ByteString.EMPTY;

    private int worldSideChunks;
    private @Nullable ViewArea area;
    private @Nullable Lookup pendingLookup;

    public CachedView(ChunkCache cache, Scheduler scheduler, Consumer<ClientFrame> frameSender) {
        this.cache = cache;
        this.scheduler = scheduler;
        this.frameSender = frameSender;
    }

    /** Returns {@code frame} as a gateway would have sent it to a client without a cache. */
    public ServerFrame applyFrame(ServerFrame frame) {
        if (frame.hasWelcome()) {
            applyWelcome(frame.getWelcome());
        }
        ServerFrame.Builder shownFrame = frame.toBuilder().clearUnloadedChunks().clearConfirmedChunks();
        for (ChunkVersion chunk : frame.getUnloadedChunksList()) {
            var coordinates = new Coordinates(chunk.getChunkX(), chunk.getChunkZ());
            if (offeredChunks.remove(coordinates) == null) {
                storeIfChanged(heldChunks.remove(coordinates));
                shownFrame.addUnloadedChunks(chunk);
            }
        }
        for (ChunkSnapshot snapshot : frame.getChunkSnapshotsList()) {
            holdChunk(snapshot);
            storeChunk(snapshot);
        }
        for (ChunkVersion chunk : frame.getConfirmedChunksList()) {
            ChunkSnapshot snapshot = offeredChunks.get(new Coordinates(chunk.getChunkX(), chunk.getChunkZ()));
            if (snapshot == null) {
                shownFrame.addConfirmedChunks(chunk);
            } else {
                holdChunk(snapshot);
                shownFrame.addChunkSnapshots(snapshot);
            }
        }
        for (ChunkDelta delta : frame.getChunkDeltasList()) {
            HeldChunk chunk = heldChunks.get(new Coordinates(delta.getChunkX(), delta.getChunkZ()));
            if (chunk != null) {
                chunk.applyDelta(delta);
            }
        }
        if (frame.hasViewArea() && !worldId.isEmpty()) {
            startLookup(frame.getViewArea());
        }
        return shownFrame.build();
    }

    /** The next gateway knows none of the offers. */
    public void endConnection() {
        offeredChunks.clear();
        area = null;
        pendingLookup = null;
    }

    /** Stores the chunks that have changed since their snapshots. */
    public void close() {
        endConnection();
        heldChunks.values().forEach(this::storeIfChanged);
        heldChunks.clear();
    }

    private void applyWelcome(Welcome welcome) {
        worldSideChunks = welcome.getWorldSideChunks();
        worldId = welcome.getFeaturesList().contains(Feature.CHUNK_CACHE) ? welcome.getWorldId() : ByteString.EMPTY;
    }

    private void holdChunk(ChunkSnapshot snapshot) {
        var coordinates = new Coordinates(snapshot.getChunkX(), snapshot.getChunkZ());
        offeredChunks.remove(coordinates);
        heldChunks.put(coordinates, new HeldChunk(snapshot));
    }

    private void storeIfChanged(@Nullable HeldChunk chunk) {
        if (chunk != null && chunk.isChanged()) {
            storeChunk(chunk.createSnapshot());
        }
    }

    private void storeChunk(ChunkSnapshot snapshot) {
        try {
            if (!worldId.isEmpty()) {
                cache.storeChunk(worldId, snapshot);
            }
        } catch (RuntimeException failure) {
            scheduler.reportCallbackFailure(failure);
        }
    }

    private void startLookup(ViewArea newArea) {
        var lookup = new Lookup(listEnteringChunks(newArea));
        area = newArea;
        pendingLookup = lookup;
        scheduler.schedule(LOAD_TIMEOUT, () -> offerChunks(lookup, List.of()));
        try {
            var _ = cache.loadChunks(worldId, lookup.chunks())
                    .whenComplete((chunks, failure) ->
                            scheduler.execute(() -> offerChunks(lookup, failure == null ? chunks : List.of())));
        } catch (RuntimeException failure) {
            scheduler.reportCallbackFailure(failure);
            offerChunks(lookup, List.of());
        }
    }

    /** Returns the chunks that are retained in {@code newArea} but were not before, and that the client does not hold. */
    private List<Coordinates> listEnteringChunks(ViewArea newArea) {
        int radius = getRetainedRadius(newArea);
        int maxX = Math.min(worldSideChunks - 1, newArea.getCenterX() + radius);
        int maxZ = Math.min(worldSideChunks - 1, newArea.getCenterZ() + radius);
        var chunks = new ArrayList<Coordinates>();
        for (int chunkZ = Math.max(0, newArea.getCenterZ() - radius); chunkZ <= maxZ; chunkZ++) {
            for (int chunkX = Math.max(0, newArea.getCenterX() - radius); chunkX <= maxX; chunkX++) {
                var coordinates = new Coordinates(chunkX, chunkZ);
                boolean wasRetained = area != null
                        && Math.max(Math.abs(chunkX - area.getCenterX()), Math.abs(chunkZ - area.getCenterZ()))
                                <= getRetainedRadius(area);
                if (!wasRetained && !heldChunks.containsKey(coordinates)) {
                    chunks.add(coordinates);
                }
            }
        }
        return chunks;
    }

    @SuppressWarnings("ReferenceEquality") // Two lookups can have the same chunks.
    private void offerChunks(Lookup lookup, List<ChunkSnapshot> chunks) {
        if (lookup != pendingLookup) {
            return;
        }
        pendingLookup = null;
        CachedChunks.Builder offer = CachedChunks.newBuilder();
        for (ChunkSnapshot chunk : chunks) {
            offeredChunks.put(new Coordinates(chunk.getChunkX(), chunk.getChunkZ()), chunk);
            offer.addChunkXs(chunk.getChunkX())
                    .addChunkZs(chunk.getChunkZ())
                    .addVersions(chunk.getVersion())
                    .addChecksums(ChunkChecksums.computeChecksum(chunk))
                    .addBlockChecksums(chunk.getVersion() == 0 ? 0 : computeBlockChecksum(chunk));
        }
        frameSender.accept(ClientFrame.newBuilder().setCachedChunks(offer).build());
    }

    private static int computeBlockChecksum(ChunkSnapshot chunk) {
        return Terrain.wrap(chunk.getTerrain().toByteArray())
                .computeBlockChecksum(chunk.getBlockChangesList().stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
    }

    private static int getRetainedRadius(ViewArea area) {
        return area.getRadiusChunks() + RequestLimits.VIEW_MARGIN_CHUNKS;
    }
}
