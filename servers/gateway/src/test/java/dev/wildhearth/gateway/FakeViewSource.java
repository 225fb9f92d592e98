package dev.wildhearth.gateway;

import dev.wildhearth.cluster.log.LogHistory;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/** Serves a {@link FakeLog}. It can lag as far as the contract of {@link ViewSource} allows. */
final class FakeViewSource implements ViewSource {
    /** Nothing after this position is delivered, except in a snapshot whose {@code minPosition} requires it. */
    long maxPosition = Long.MAX_VALUE;

    /** Like {@code maxPosition}, for chunks only. */
    long maxChunkPosition = Long.MAX_VALUE;

    /** The partitions to which {@code maxChunkPosition} applies. */
    IntPredicate isPartitionLimited = _ -> true;

    int chunkSnapshotCount;

    private final FakeLog log;
    private final WorldSettings world;
    private final Map<ResourceId, LongConsumer> uneditedCallbacks = new LinkedHashMap<>();
    private final Listener listener;
    private final Map<ResourceId, Long> requestedPositions = new LinkedHashMap<>();
    private final Map<ResourceId, Long> watermarks = new LinkedHashMap<>();

    /** Derived from {@link #watermarks} on demand, and cleared when those change. */
    private final Map<Integer, Long> partitionWatermarks = new LinkedHashMap<>();

    FakeViewSource(EventLoop loop, FakeLog log, WorldSettings world, Listener listener) {
        this.world = world;
        this.log = log;
        this.listener = listener;
        loop.scheduleRepeating(Duration.ofMillis(5), this::deliverEvents);
    }

    int getSubscriptionCount() {
        return watermarks.size() + requestedPositions.size();
    }

    /** Replaces every subscription's undelivered deltas by a snapshot, as a change of store does. */
    void changeStore() {
        watermarks.forEach(this::subscribe);
    }

    @Override
    public void subscribe(ResourceId resourceId, long minPosition) {
        uneditedCallbacks.remove(resourceId);
        requestedPositions.merge(resourceId, Math.max(minPosition, watermarks.getOrDefault(resourceId, 0L)), Math::max);
    }

    @Override
    public void subscribeToEditedBlocks(ResourceId chunkId, long minPosition, LongConsumer onUnedited) {
        subscribe(chunkId, minPosition);
        uneditedCallbacks.put(chunkId, onUnedited);
    }

    @Override
    public void unsubscribe(ResourceId resourceId) {
        requestedPositions.remove(resourceId);
        watermarks.remove(resourceId);
        partitionWatermarks.clear();
    }

    @Override
    public long getWatermark(ResourceId resourceId) {
        return watermarks.get(resourceId);
    }

    @Override
    public long getPartitionWatermark(int partition) {
        if (partitionWatermarks.isEmpty()) {
            watermarks.forEach(
                    (id, watermark) -> partitionWatermarks.merge(world.getPartition(id), watermark, Math::min));
        }
        return partitionWatermarks.getOrDefault(partition, Long.MAX_VALUE);
    }

    @Override
    public long getLogPosition() {
        return log.getPosition();
    }

    @Override
    public LogHistory getLogHistory() {
        return log.history;
    }

    private long getVisiblePosition(ResourceId resourceId) {
        boolean isLimited = resourceId.isChunk() && isPartitionLimited.test(world.getPartition(resourceId));
        return Math.min(log.getPosition(), isLimited ? Math.min(maxPosition, maxChunkPosition) : maxPosition);
    }

    private void deliverEvents() {
        while (!requestedPositions.isEmpty()) {
            ResourceId resourceId = requestedPositions.keySet().iterator().next();
            long position = Math.max(requestedPositions.remove(resourceId), getVisiblePosition(resourceId));
            watermarks.put(resourceId, position);
            ResourceImage image = log.createImage(resourceId, position);
            LongConsumer onUnedited = uneditedCallbacks.remove(resourceId);
            if (onUnedited != null && ((Chunk) image.toResource()).getBlockVersion() == 0) {
                onUnedited.accept(position);
            } else {
                chunkSnapshotCount += resourceId.isChunk() ? 1 : 0;
                listener.onSnapshot(image, position);
            }
        }
        long lowestWatermark = watermarks.values().stream().min(Long::compare).orElse(log.getPosition());
        for (long position = lowestWatermark + 1; position <= log.getPosition(); position++) {
            ResourceDelta delta = log.getDelta(position);
            if (watermarks.getOrDefault(delta.resourceId(), position) < position
                    && position <= getVisiblePosition(delta.resourceId())) {
                listener.onDelta(delta, position);
            }
        }
        watermarks.replaceAll((resourceId, watermark) -> Math.max(watermark, getVisiblePosition(resourceId)));
        partitionWatermarks.clear();
        listener.onWatermarkAdvanced();
    }
}
