package dev.wildhearth.gateway.view;

import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The entities of a chunk that some viewer shows. Unlike the chunk's contents, they are never evicted. */
final class ChunkEntities {
    interface Listener {
        /** The entity has appeared in {@link #getEntities}, changed there or left it. */
        void onEntityChanged(long entityId, boolean isPresent);
    }

    private final List<Listener> listeners = new ArrayList<>(2);

    /** Has only the entities, their departures, their containers and their public data. */
    private Chunk chunk;

    private final Long2ObjectMap<PublicEntity> entitiesById = new Long2ObjectOpenHashMap<>(2);

    ChunkEntities(Chunk source) {
        chunk = copyEntities(source);
        publishAllEntities();
    }

    /** The result follows later changes. */
    Long2ObjectMap<PublicEntity> getEntities() {
        return entitiesById;
    }

    /** Returns the chunk to which the entity has recently moved from this one. */
    @Nullable
    ResourceId findTargetChunk(long entityId) {
        EntityTable.Departure departure = chunk.getEntities().findDeparture(entityId);
        return departure == null ? null : departure.targetChunkId();
    }

    /** The result is valid until the next delta. */
    @Nullable
    Container findContainer(long entityId) {
        return chunk.getContainer(chunk.getEntities().findKey(entityId));
    }

    void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** Returns whether no listener remains. */
    boolean removeListener(Listener listener) {
        listeners.remove(listener);
        return listeners.isEmpty();
    }

    void applySnapshot(Chunk source) {
        chunk = copyEntities(source);
        publishAllEntities();
    }

    void applyDelta(ResourceDelta delta) {
        LongSet changedIds = new LongArraySet();
        for (Mutation mutation : delta.mutations()) {
            if (isRetained(mutation) && fitsContainer(mutation)) {
                int key = switch (mutation) {
                    case Mutation.SetEntity set -> set.entityKey();
                    case Mutation.SetEntityMotion set -> set.entityKey();
                    case Mutation.SetEntityData set -> set.entityKey();
                    default -> EntityTable.NO_KEY;
                };
                addEntityId(key, changedIds);
                chunk.apply(mutation);
                addEntityId(key, changedIds);
            }
        }
        changedIds.forEach((LongConsumer) this::publishEntity);
    }

    private void addEntityId(int key, LongSet entityIds) {
        EntityState entity =
                key == EntityTable.NO_KEY ? null : chunk.getEntities().get(key);
        if (entity != null) {
            entityIds.add(entity.id());
        }
    }

    private void publishAllEntities() {
        LongSet entityIds = new LongOpenHashSet(entitiesById.keySet());
        chunk.getEntities().asMap().values().forEach(entity -> entityIds.add(entity.id()));
        entityIds.forEach((LongConsumer) this::publishEntity);
    }

    private void publishEntity(long entityId) {
        int key = chunk.getEntities().findKey(entityId);
        EntityState entity = chunk.getEntities().get(key);
        if (entity == null) {
            entitiesById.remove(entityId);
        } else {
            entitiesById.put(entityId, new PublicEntity(chunk, key, entity));
        }
        for (Listener listener : listeners) {
            listener.onEntityChanged(entityId, entity != null);
        }
    }

    private static Chunk copyEntities(Chunk source) {
        var copy = (Chunk) Resource.createInitial(source.getId());
        source.getEntities().listMutations().stream()
                .filter(ChunkEntities::isRetained)
                .forEach(copy::apply);
        for (int key : source.getEntities().asMap().keySet()) {
            Container container = source.getContainer(key);
            if (container != null) {
                copy.apply(new Mutation.SetContainer(key, Optional.of(container.getSpec())));
                for (int slotIndex = 0; slotIndex < container.getUsedSlotCount(); slotIndex++) {
                    copy.apply(new Mutation.SetSlot(key, slotIndex, container.getSlot(slotIndex)));
                }
            }
        }
        return copy;
    }

    /** Deltas are validated only while the chunk's contents are cached, and a damaged copy must not stop the gateway. */
    private boolean fitsContainer(Mutation mutation) {
        if (!(mutation instanceof Mutation.SetSlot set)) {
            return true;
        }
        Container container = chunk.getContainer(set.containerKey());
        return container != null && set.slotIndex() < container.getSpec().slotCount();
    }

    private static boolean isRetained(Mutation mutation) {
        return mutation instanceof Mutation.SetEntityData set
                ? set.key().startsWith(BlockDataTable.PUBLIC_PREFIX)
                : EntityMutations.concernsEntity(mutation);
    }
}
