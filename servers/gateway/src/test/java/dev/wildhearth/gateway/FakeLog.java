package dev.wildhearth.gateway;

import dev.wildhearth.cluster.log.LogHistory;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The committed history that fake workers append to and fake stores replay. Position N is its Nth delta. */
final class FakeLog {
    private static final AtomicLong LAST_INCARNATION = new AtomicLong(QualifiedPosition.LOST_INCARNATION);

    final LogHistory history = new LogHistory(List.of(new QualifiedPosition(1, LAST_INCARNATION.incrementAndGet())), 0);
    private final List<ResourceDelta> deltas = new ArrayList<>();
    private final Map<ResourceId, Resource> resources = new HashMap<>();

    long getPosition() {
        return deltas.size();
    }

    ResourceDelta getDelta(long position) {
        return deltas.get((int) position - 1);
    }

    Resource getResource(ResourceId resourceId) {
        return resources.computeIfAbsent(resourceId, Resource::createInitial);
    }

    PlayerRecord getPlayer(long playerId) {
        return (PlayerRecord) getResource(ResourceId.ofPlayer(playerId));
    }

    void commit(ResourceId resourceId, Mutation... mutations) {
        commitWithCause(resourceId, new ResourceDelta.Cause(0, 0, 0, 1), mutations);
    }

    void commitWithCause(ResourceId resourceId, ResourceDelta.Cause cause, Mutation... mutations) {
        Resource resource = getResource(resourceId);
        var delta = new ResourceDelta(
                resourceId, resource.getVersion() + 1, new FencingToken(1), cause, List.of(mutations));
        resource.apply(delta);
        deltas.add(delta);
    }

    void setBlock(BlockPosition position, int blockType) {
        commit(position.getChunkId(), new Mutation.SetBlock(position.getBlockIndex(), blockType));
    }

    /** The terrain is not a valid encoding, which shows that the gateway never decodes it. */
    static byte[] createTerrain(ResourceId chunkId) {
        var random = new SplittableRandom(chunkId.value());
        byte[] terrain = new byte[random.nextInt(5000, 6200)];
        random.nextBytes(terrain);
        return terrain;
    }

    ResourceImage createImage(ResourceId resourceId, long position) {
        Resource resource = Resource.createInitial(resourceId);
        deltas.stream()
                .limit(position)
                .filter(delta -> delta.resourceId().equals(resourceId))
                .forEach(resource::apply);
        if (resource instanceof Chunk chunk) {
            chunk.setTerrain(Terrain.wrap(createTerrain(resourceId)));
        }
        return ResourceImage.of(resource);
    }
}
