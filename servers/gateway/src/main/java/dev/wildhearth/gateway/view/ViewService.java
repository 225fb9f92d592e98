package dev.wildhearth.gateway.view;

import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.cluster.store.DeltaValidator;
import dev.wildhearth.cluster.store.StoreReachability;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.protocol.EarlyEffect;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The subscriptions, cache and budget that all {@link Viewer}s of a gateway share. */
public final class ViewService {
    private final ViewSettings settings;
    private final WorldSettings world;
    private final EditSequencer sequencer;
    private final ViewSource source;
    private final ChunkCache chunkCache;
    private final ViewHistory viewHistory;
    private final CommitClock commitClock;
    private final ViewMetrics metrics;
    private final WorldTimeEstimate worldTime;
    private final SnapshotBudget.Shared snapshotBudget;
    private final LoadScheduler loadScheduler;
    private final FrameBuilder changeEncoder = new FrameBuilder();
    private final Long2ObjectMap<PlayerEntry> playersById = new Long2ObjectOpenHashMap<>();
    private final Map<Integer, List<ChunkSquare.Offset>> loadOrdersByRadius = new HashMap<>();
    private final EventLoop loop;
    private boolean loadsDistantChunks = true;

    public ViewService(
            NodeContext context,
            ViewSettings settings,
            WorldSettings world,
            CommitClock commitClock,
            Function<ViewSource.Listener, ViewSource> sourceFactory) {
        this.commitClock = commitClock;
        this.settings = settings;
        this.world = world;
        sequencer = new EditSequencer(context, world, sourceFactory, new EventDispatcher(), playersById::containsKey);
        source = sequencer.getSource();
        viewHistory = new ViewHistory(world, source);
        chunkCache = new ChunkCache(context, settings, world, sequencer, viewHistory);
        loop = context.loop();
        worldTime = new WorldTimeEstimate(context.loop());
        metrics = ViewMetrics.register(context.metrics());
        snapshotBudget = new SnapshotBudget.Shared((double) settings.totalSnapshotBytesPerSecond());
        loadScheduler = new LoadScheduler(context.loop());
    }

    /** Subscribes to a player record. {@code listener} runs after each snapshot, change of the epoch and teleport. */
    public PlayerEntry subscribePlayer(long playerId, Runnable listener) {
        PlayerEntry entry = playersById.get(playerId);
        if (entry == null) {
            entry = new PlayerEntry(ResourceId.ofPlayer(playerId), changeEncoder);
            playersById.put(playerId, entry);
            // An old copy is harmless: nothing is shown before the record has the connection's own epoch.
            source.subscribe(entry.resourceId, 0);
        }
        entry.listeners =
                Stream.concat(entry.listeners.stream(), Stream.of(listener)).toList();
        return entry;
    }

    public void unsubscribePlayer(PlayerEntry entry, Runnable listener) {
        entry.listeners = entry.listeners.stream()
                .filter(other -> !other.equals(listener))
                .toList();
        if (entry.listeners.isEmpty()) {
            playersById.remove(entry.resourceId.getPlayerId());
            sequencer.unsubscribe(entry.resourceId);
        }
    }

    /** Applies an edit's {@code deltas} if they continue this gateway's copies, without waiting for the stores. */
    public void offerDeltas(List<CommittedDelta> deltas, long position, long nowNanos) {
        sequencer.offerEdit(deltas, position);
        commitClock.recordReply(position, nowNanos);
    }

    /** Loads the subscriptions and entries of {@code deltas} into the processor's cache. The result is meaningless. */
    public long prefetchEntries(List<CommittedDelta> deltas) {
        long sum = 0;
        for (CommittedDelta committed : deltas) {
            ResourceId id = committed.delta().resourceId();
            sum += source.getWatermark(id);
            if (id.isChunk()) {
                ChunkEntry entry = chunkCache.findEntry(id);
                sum += entry == null ? 0 : entry.getVersion();
            } else {
                PlayerEntry entry = playersById.get(id.getPlayerId());
                sum += entry == null ? 0 : entry.getPosition();
            }
        }
        return sum;
    }

    /** Continues the chains of references that {@link #prefetchEntries} has loaded. */
    public long prefetchLogs(List<CommittedDelta> deltas) {
        long sum = 0;
        for (CommittedDelta committed : deltas) {
            ResourceId id = committed.delta().resourceId();
            if (id.isChunk()) {
                ChunkEntry entry = chunkCache.findEntry(id);
                sum += entry == null ? 0 : entry.prefetchLog();
            } else {
                PlayerEntry entry = playersById.get(id.getPlayerId());
                sum += entry == null ? 0 : entry.prefetchLog();
            }
        }
        return sum;
    }

    /** Starts reporting the effects of {@code player}'s edits, until the {@link Viewer} that gets the result is closed. */
    public EffectReporter startEffectReports(PlayerEntry player, Consumer<EarlyEffect> earlyEffectSink) {
        player.effectReporter = new EffectReporter(sequencer, player, earlyEffectSink);
        return player.effectReporter;
    }

    /** The caller must close the result. */
    public NearbyBlocks createNearbyBlocks(ViewAllowance allowance) {
        return new NearbyBlocks(this, allowance);
    }

    public long getCacheFootprintBytes() {
        return chunkCache.getContentCache().getFootprintBytes();
    }

    public long getCacheLimitBytes() {
        return chunkCache.getContentCache().getMaxBytes();
    }

    /** Sets the cache's limit to {@code maxBytes}, within the smallest valid setting and the configured one. */
    public void limitCache(long maxBytes) {
        chunkCache
                .getContentCache()
                .setMaxBytes(Math.clamp(maxBytes, ViewSettings.MIN_CACHE_BYTES, settings.cacheBytes()));
    }

    /** While {@code isEnabled} is false, views keep their chunks, but add only their nearest ones. */
    public void setLoadsDistantChunks(boolean isEnabled) {
        loadsDistantChunks = isEnabled;
    }

    EventLoop getLoop() {
        return loop;
    }

    boolean loadsDistantChunks() {
        return loadsDistantChunks;
    }

    public StoreReachability computeReachability() {
        return source.computeReachability();
    }

    public PartitionHistory getHistory(ResourceId resourceId) {
        return source.getHistory(resourceId);
    }

    public WorldTimeEstimate getWorldTime() {
        return worldTime;
    }

    public ViewHistory getViewHistory() {
        return viewHistory;
    }

    EditSequencer getSequencer() {
        return sequencer;
    }

    ChunkCache getChunkCache() {
        return chunkCache;
    }

    LoadScheduler getLoadScheduler() {
        return loadScheduler;
    }

    ViewMetrics getMetrics() {
        return metrics;
    }

    List<ChunkSquare.Offset> getLoadOrder(int radiusChunks) {
        return loadOrdersByRadius.computeIfAbsent(radiusChunks, ChunkSquare::computeLoadOrder);
    }

    ChunkSquare createSquare(ResourceId center, int radiusChunks) {
        return new ChunkSquare(center.getChunkX(), center.getChunkZ(), radiusChunks, world.sideChunks());
    }

    SnapshotBudget createBudget() {
        return new SnapshotBudget(settings, snapshotBudget);
    }

    private final class EventDispatcher implements ViewSource.Listener {
        @Override
        public void onSnapshot(ResourceImage image, long position) {
            if (image.resourceId().isChunk()) {
                chunkCache.applySnapshot(image, position);
            } else {
                PlayerEntry entry = playersById.get(image.resourceId().getPlayerId());
                entry.settlePosition = sequencer.getFrontier().recordPosition(position);
                entry.applySnapshot((PlayerRecord) image.toResource(), position);
            }
        }

        @Override
        public void onDecision(int partition, long position) {
            viewHistory.recordDecision(partition, position);
        }

        @Override
        public void onBranchChosen(ResourceId resourceId) {
            if (resourceId.isChunk()) {
                chunkCache.discardVersions(resourceId);
            } else {
                playersById.get(resourceId.getPlayerId()).log.invalidate();
            }
        }

        @Override
        public boolean canApplyDelta(ResourceDelta delta) {
            ResourceId id = delta.resourceId();
            Resource resource = id.isChunk()
                    ? chunkCache.findChunk(id)
                    : playersById.get(id.getPlayerId()).findRecord();
            return resource == null || DeltaValidator.canApply(resource, delta);
        }

        @Override
        public void onDelta(ResourceDelta delta, long position) {
            commitClock.startDelta(position);
            if (delta.resourceId().isChunk()) {
                chunkCache.applyDelta(delta, position);
                reportEffect(delta);
            } else {
                playersById.get(delta.resourceId().getPlayerId()).applyDelta(delta, position);
            }
            commitClock.finishDelta();
        }

        private void reportEffect(ResourceDelta delta) {
            PlayerEntry sender = playersById.get(delta.cause().playerId());
            if (sender != null && sender.effectReporter != null) {
                sender.effectReporter.reportDelta(delta);
            }
        }

        @Override
        public void onWatermarkAdvanced() {
            // A viewer that waits for a watermark already has a flush scheduled, which reads it.
        }
    }
}
