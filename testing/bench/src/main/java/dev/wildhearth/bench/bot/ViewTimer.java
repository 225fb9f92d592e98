package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.Rectangle;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.client.ChunkUpdate;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Times the arrival of the chunks in one bot's view. It keeps no chunk contents. */
final class ViewTimer {
    private static final long NOT_LOADING = Long.MIN_VALUE;

    private final ShardContext shard;
    private final Player player;
    private final Rectangle world;
    private final LongSet loadedChunkIds = new LongOpenHashSet();
    private final Long2LongOpenHashMap entryTimesByMissingChunk = new Long2LongOpenHashMap();
    private Rectangle view = new Rectangle(0, 0, 0, 0);
    private long viewLoadStartMicros = NOT_LOADING;

    ViewTimer(ShardContext shard, Player player) {
        this.shard = shard;
        this.player = player;
        int sideChunks = shard.population().getScenario().world().sideChunks();
        world = new Rectangle(0, 0, sideChunks, sideChunks);
    }

    boolean isComplete() {
        return entryTimesByMissingChunk.isEmpty();
    }

    /** Moves the view. A chunk that leaves it before it arrived is sampled with the time that it was missing. */
    void moveView(ChunkPoint center, int radiusChunks, boolean isTeleport) {
        Rectangle newView = world.cropAround(center, radiusChunks);
        if (newView.equals(view)) {
            return;
        }
        long nowMicros = shard.clock().getMicros();
        if (isTeleport) {
            finishViewLoad();
            viewLoadStartMicros = nowMicros;
        }
        Rectangle oldView = view;
        view = newView;
        for (long chunkId : entryTimesByMissingChunk.keySet().toLongArray()) {
            var chunk = new ResourceId(chunkId);
            if (!view.contains(chunk.getChunkX(), chunk.getChunkZ())) {
                finishChunkLoad(chunkId);
            }
        }
        for (int chunkIndex = 0; chunkIndex < view.getChunkCount(); chunkIndex++) {
            ChunkPoint chunk = view.getChunk(chunkIndex);
            if (!oldView.contains(chunk.x(), chunk.z())
                    && !loadedChunkIds.contains(chunk.getId().value())) {
                entryTimesByMissingChunk.put(chunk.getId().value(), nowMicros);
            }
        }
        if (isComplete()) {
            finishViewLoad();
        }
    }

    void applyFrame(ReceivedFrame frame, long nowMicros) {
        for (ChunkVersion chunk : frame.getOtherFields().getUnloadedChunksList()) {
            long chunkId =
                    ResourceId.ofChunk(chunk.getChunkX(), chunk.getChunkZ()).value();
            if (loadedChunkIds.remove(chunkId) && view.contains(chunk.getChunkX(), chunk.getChunkZ())) {
                entryTimesByMissingChunk.put(chunkId, nowMicros);
            }
        }
        for (ChunkUpdate snapshot : frame.getChunkSnapshots()) {
            addChunk(snapshot.getChunkX(), snapshot.getChunkZ(), nowMicros);
        }
        for (ChunkVersion chunk : frame.getOtherFields().getConfirmedChunksList()) {
            addChunk(chunk.getChunkX(), chunk.getChunkZ(), nowMicros);
        }
        if (viewLoadStartMicros != NOT_LOADING && isComplete()) {
            finishViewLoad();
        }
    }

    void recordUnfinishedLoads() {
        entryTimesByMissingChunk
                .values()
                .forEach((long entryMicros) ->
                        shard.recorder().recordUnfinishedInterval(Metric.Latency.CHUNK_LOAD, player, entryMicros));
        if (viewLoadStartMicros != NOT_LOADING) {
            shard.recorder().recordUnfinishedInterval(Metric.Latency.VIEW_LOAD, player, viewLoadStartMicros);
        }
    }

    private void addChunk(int chunkX, int chunkZ, long nowMicros) {
        long chunkId = ResourceId.ofChunk(chunkX, chunkZ).value();
        loadedChunkIds.add(chunkId);
        shard.recorder().recordChunkRead(chunkId, nowMicros);
        if (entryTimesByMissingChunk.containsKey(chunkId)) {
            finishChunkLoad(chunkId);
        }
    }

    private void finishChunkLoad(long chunkId) {
        shard.recorder().recordInterval(Metric.Latency.CHUNK_LOAD, player, entryTimesByMissingChunk.remove(chunkId));
    }

    private void finishViewLoad() {
        if (viewLoadStartMicros != NOT_LOADING) {
            shard.recorder().recordInterval(Metric.Latency.VIEW_LOAD, player, viewLoadStartMicros);
            viewLoadStartMicros = NOT_LOADING;
        }
    }
}
