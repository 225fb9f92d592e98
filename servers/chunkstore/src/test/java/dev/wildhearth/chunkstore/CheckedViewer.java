package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.store.StoreViewClient;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A subscriber that checks every event and watermark against the log. */
final class CheckedViewer implements ViewSource.Listener {
    final SortedMap<ResourceId, Resource> resources = new TreeMap<>();
    int snapshotCount;

    private final ModelLog log;
    private final StoreViewClient client;
    private final SortedMap<ResourceId, Long> minPositions = new TreeMap<>();
    private final Set<ResourceId> blockRequestIds = new HashSet<>();

    /** The chunks whose latest snapshot had only blocks, so that their deltas may skip versions. */
    private final Set<ResourceId> blockCopyIds = new HashSet<>();

    CheckedViewer(NodeContext context, PartitionView view, ModelLog log) {
        this.log = log;
        client = new StoreViewClient(context, StoreCluster.WORLD, view, this);
    }

    void subscribe(ResourceId id, long minPosition) {
        minPositions.put(id, minPosition);
        blockRequestIds.remove(id);
        client.subscribe(id, minPosition);
    }

    void subscribeToBlocks(ResourceId chunkId, long minPosition) {
        minPositions.put(chunkId, minPosition);
        blockRequestIds.add(chunkId);
        client.subscribeToBlocks(chunkId, minPosition);
    }

    void subscribeToEditedBlocks(ResourceId chunkId, long minPosition) {
        minPositions.put(chunkId, minPosition);
        blockRequestIds.add(chunkId);
        client.subscribeToEditedBlocks(chunkId, minPosition, position -> {
            assertThat(position).isGreaterThanOrEqualTo(minPosition);
            blockCopyIds.add(chunkId);
            assertThat(resources.put(
                            chunkId, new ResourceImage(chunkId, new byte[0], new byte[0], new byte[0]).toResource()))
                    .isNull();
        });
    }

    void offerLastDelta() {
        client.offerEdit(List.of(log.lastDelta), log.getPosition());
    }

    void unsubscribe(ResourceId id) {
        minPositions.remove(id);
        resources.remove(id);
        client.unsubscribe(id);
    }

    boolean isCurrent(ResourceId id) {
        return resources.containsKey(id) && client.getWatermark(id) == log.getPosition();
    }

    boolean hasReached(long position) {
        return minPositions.keySet().stream()
                .allMatch(id -> resources.containsKey(id) && client.getWatermark(id) >= position);
    }

    boolean areAllCurrent() {
        return resources.size() == minPositions.size()
                && minPositions.keySet().stream().allMatch(this::isCurrent);
    }

    @Override
    public void onSnapshot(ResourceImage image, long position) {
        snapshotCount++;
        ResourceId id = image.resourceId();
        assertThat(position).isGreaterThanOrEqualTo(minPositions.get(id));
        assertThat(image.readVersion()).isEqualTo(log.getVersionAt(id, position));
        assertThat(image.terrain().length > 0).isEqualTo(id.isChunk());
        if (blockRequestIds.contains(id)) {
            blockCopyIds.add(id);
        } else {
            blockCopyIds.remove(id);
        }
        Resource previous = resources.put(id, image.toResource());
        assertThat(image.readVersion()).isGreaterThanOrEqualTo(previous == null ? 0 : previous.getVersion());
    }

    @Override
    public void onDelta(ResourceDelta delta, long position) {
        assertThat(delta.version()).isEqualTo(log.getVersionAt(delta.resourceId(), position));
        assertThat(resources.get(delta.resourceId()))
                .as("snapshot before delta")
                .isNotNull();
        if (blockCopyIds.contains(delta.resourceId())) {
            ((Chunk) resources.get(delta.resourceId())).applyBlockChanges(delta);
        } else {
            resources.get(delta.resourceId()).apply(delta);
        }
    }

    @Override
    public void onWatermarkAdvanced() {
        resources.forEach((id, resource) -> {
            if (!blockCopyIds.contains(id) && resource.getVersion() < log.getVersionAt(id, client.getWatermark(id))) {
                throw new AssertionError("watermark is ahead of the deltas: resourceId=" + id);
            }
        });
    }
}
