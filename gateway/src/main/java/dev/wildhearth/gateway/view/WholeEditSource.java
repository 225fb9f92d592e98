package dev.wildhearth.gateway.view;

import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Variants;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Holds the deltas of an edit on several chunks until every store has passed its position, or a timeout. */
final class WholeEditSource implements ViewSource, ViewSource.Listener {
    private record HeldDelta(ResourceDelta delta, long position, long arrivalNanos) {}

    private final EventLoop loop;
    private final Listener listener;
    private final ViewSource source;
    private final List<HeldDelta> heldDeltas = new ArrayList<>();
    private final Long2LongOpenHashMap firstHeldPositions = new Long2LongOpenHashMap();
    private final Metrics.Counter heldCount;
    private final Metrics.Counter heldMicros;
    private boolean isOffering;

    WholeEditSource(NodeContext context, Function<Listener, ViewSource> sourceFactory, Listener listener) {
        loop = context.loop();
        this.listener = listener;
        heldCount = context.metrics().getCounter("gateway_held_deltas_total", "Deltas that waited for their edit");
        heldMicros = context.metrics().getCounter("gateway_held_micros_total", "The sum of those waits");
        source = sourceFactory.apply(this);
    }

    @Override
    public void subscribe(ResourceId resourceId, long minPosition) {
        source.subscribe(resourceId, minPosition);
    }

    @Override
    public void subscribeToBlocks(ResourceId chunkId, long minPosition) {
        source.subscribeToBlocks(chunkId, minPosition);
    }

    @Override
    public void subscribeToEditedBlocks(ResourceId chunkId, long minPosition, LongConsumer onUnedited) {
        source.subscribeToEditedBlocks(chunkId, minPosition, onUnedited);
    }

    @Override
    public void offerEdit(List<CommittedDelta> deltas, long position) {
        if (deltas.stream().noneMatch(offer -> isHeld(offer.delta().resourceId()))) {
            isOffering = true;
            source.offerEdit(deltas, position);
            isOffering = false;
        }
    }

    @Override
    public void unsubscribe(ResourceId resourceId) {
        releaseDeltas(held -> held.delta().resourceId().equals(resourceId), false);
        source.unsubscribe(resourceId);
    }

    @Override
    public long getWatermark(ResourceId resourceId) {
        return Math.min(
                source.getWatermark(resourceId),
                firstHeldPositions.getOrDefault(resourceId.value(), Long.MAX_VALUE) - 1);
    }

    @Override
    public void onSnapshot(ResourceImage image, long position) {
        if (isHeld(image.resourceId())) {
            releaseDeltas(held -> held.delta().resourceId().equals(image.resourceId()), true);
        }
        listener.onSnapshot(image, position);
    }

    @Override
    public void onDelta(ResourceDelta delta, long position) {
        int otherResourceCount = delta.cause().deltaCount() - (delta.cause().playerId() == 0 ? 0 : 1);
        if (isHeld(delta.resourceId())
                || (!isOffering && otherResourceCount > 1 && delta.resourceId().isChunk() && getTimeoutNanos() > 0)) {
            heldDeltas.add(new HeldDelta(delta, position, loop.getMonotonicNanos()));
            firstHeldPositions.putIfAbsent(delta.resourceId().value(), position);
        } else {
            listener.onDelta(delta, position);
        }
    }

    @Override
    public void onWatermarkAdvanced() {
        if (!heldDeltas.isEmpty()) {
            long completePosition = source.getCompletePosition();
            long timeoutStartNanos = loop.getMonotonicNanos() - getTimeoutNanos();
            releaseDeltas(
                    held -> held.position() <= completePosition || held.arrivalNanos() <= timeoutStartNanos, true);
        }
        listener.onWatermarkAdvanced();
    }

    private long getTimeoutNanos() {
        return Variants.CURRENT.selectNanos("whole_edit", loop.getWallClockMillis(), Long.getLong("wholeEditNanos", 0));
    }

    private boolean isHeld(ResourceId resourceId) {
        return firstHeldPositions.containsKey(resourceId.value());
    }

    private void releaseDeltas(Predicate<HeldDelta> isReleased, boolean isDelivered) {
        List<HeldDelta> released = heldDeltas.stream().filter(isReleased).toList();
        heldDeltas.removeIf(isReleased);
        firstHeldPositions.clear();
        heldDeltas.forEach(
                held -> firstHeldPositions.putIfAbsent(held.delta().resourceId().value(), held.position()));
        for (HeldDelta held : isDelivered ? released : List.<HeldDelta>of()) {
            heldCount.increment();
            heldMicros.add((loop.getMonotonicNanos() - held.arrivalNanos()) / 1000);
            listener.onDelta(held.delta(), held.position());
        }
    }
}
