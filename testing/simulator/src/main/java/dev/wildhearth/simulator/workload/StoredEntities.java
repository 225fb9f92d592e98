package dev.wildhearth.simulator.workload;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The entities that the stores have, in the form in which a client shows them, and the used slots of their containers. */
record StoredEntities(Map<Long, VisibleEntity> entities, Map<Long, List<ItemStack>> slots) {
    private static final int RADIUS_CHUNKS = 2;

    /** The world must not be changing. */
    static StoredEntities readNearCenter(SimulatedCluster cluster) {
        NodeContext context = cluster.startClientHost();
        var reader = new StoreReadClient(context, cluster.getSettings().world(), new PartitionViewClient(context));
        var entities = new StoredEntities(new HashMap<>(), new HashMap<>());
        var pendingIds = new HashSet<ResourceId>();
        int center = SimulationSettings.WORLD_SIDE_CHUNKS / 2;
        for (int chunkX = center - RADIUS_CHUNKS; chunkX < center + RADIUS_CHUNKS; chunkX++) {
            for (int chunkZ = center - RADIUS_CHUNKS; chunkZ < center + RADIUS_CHUNKS; chunkZ++) {
                pendingIds.add(ResourceId.ofChunk(chunkX, chunkZ));
            }
        }
        List.copyOf(pendingIds)
                .forEach(chunkId -> reader.readResource(chunkId, 0, false, (image, _) -> {
                    entities.addEntities((Chunk) image.toResource());
                    pendingIds.remove(chunkId);
                }));
        cluster.waitUntil(pendingIds::isEmpty, () -> "chunks cannot be read: chunkIds=" + pendingIds);
        return entities;
    }

    private void addEntities(Chunk chunk) {
        EntityTable table = chunk.getEntities();
        table.asMap().forEach((key, entity) -> {
            Map<String, ByteString> data = table.listDataKeys(key, BlockDataTable.PUBLIC_PREFIX).stream()
                    .collect(Collectors.toMap(
                            dataKey -> dataKey, dataKey -> ByteString.copyFrom(table.getValue(key, dataKey))));
            slots.put(entity.id(), requireNonNull(chunk.getContainer(key)).getSlots());
            entities.put(
                    entity.id(),
                    new VisibleEntity(
                            entity.id(), entity.type(), entity.ownerId(), data, entity.motion(), chunk.getId()));
        });
    }
}
