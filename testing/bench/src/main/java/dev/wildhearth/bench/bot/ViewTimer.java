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

/** Times one bot's wait in the login queue, and the arrival of the chunks in its view. It keeps no chunk contents. */
final class ViewTimer {
    private static final long NOT_LOADING = Long.MIN_VALUE;

    private final ShardContext shard;
    private final Player player;
    private final Rectangle world;
    private final LongSet loadedChunkIds = new LongOpenHashSet();
    private final Long2LongOpenHashMap entryTimesByMissingChunk = new Long2LongOpenHashMap();
    private Rectangle view = new Rectangle(0, 0, 0, 0);
    private long viewLoadStartMicros = NOT_LOADING;
    private boolean isQueued;

    ViewTimer(ShardContext shard, Player player) {
        this.shard = shard;
        this.player = player;
        int sideChunks = shard.population().getScenario().world().sideChunks();
        world = new Rectangle(0, 0, sideChunks, sideChunks);
    }

    boolean isComplete() {
        return entryTimesByMissingChunk.isEmpty();
    }

    /** Returns whether the first login has had a queue position, and no admission yet. */
    boolean isQueued() {
        return isQueued;
    }

    /** Call it only before the first login. The time since the login request then counts as {@code login_wait}. */
    void enterLoginQueue() {
        isQueued = true;
    }

    /** Restarts the loads of a player who has waited in the login queue. */
    void handleAdmission() {
        if (isQueued) {
            isQueued = false;
            shard.recorder().recordInterval(Metric.Latency.LOGIN_WAIT, player, getLoginMicros());
            long nowMicros = shard.clock().getMicros();
            viewLoadStartMicros = nowMicros;
            entryTimesByMissingChunk.long2LongEntrySet().forEach(entry -> entry.setValue(nowMicros));
        }
    }

    /** Moves the view. A chunk that leaves it before it arrived is sampled with the time that it was missing. */
    void moveView(ChunkPoint center, int radiusChunks, boolean isTeleport) {
        Rectangle newView = world.cropAround(center, radiusChunks);
        if (newView.equals(view)) {
            return;
        }
        long nowMicros = shard.clock().getMicros();
        if (isTeleport && !isQueued) {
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
        if (isQueued) {
            shard.recorder().recordUnfinishedInterval(Metric.Latency.LOGIN_WAIT, player, getLoginMicros());
            return;
        }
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
        long entryMicros = entryTimesByMissingChunk.remove(chunkId);
        if (!isQueued) {
            shard.recorder().recordInterval(Metric.Latency.CHUNK_LOAD, player, entryMicros);
        }
    }

    private long getLoginMicros() {
        return (long) (player.loginSeconds() * 1e6);
    }

    private void finishViewLoad() {
        if (viewLoadStartMicros != NOT_LOADING) {
            shard.recorder().recordInterval(Metric.Latency.VIEW_LOAD, player, viewLoadStartMicros);
            viewLoadStartMicros = NOT_LOADING;
        }
    }
}
