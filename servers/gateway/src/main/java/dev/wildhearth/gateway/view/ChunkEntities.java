package dev.wildhearth.gateway.view;

import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entities of a chunk that some viewer shows. Unlike the chunk's contents, they are never evicted. */
final class ChunkEntities {
    /** Each runs after every change of {@link #getEntities}. */
    private final Set<Runnable> listeners = new LinkedHashSet<>(2);

    /** Has only the entities, their departures, their containers and their public data. */
    private Chunk chunk;

    private Long2ObjectMap<PublicEntity> entitiesById = Long2ObjectMaps.emptyMap();

    ChunkEntities(Chunk source) {
        chunk = copyEntities(source);
        publishEntities(chunk.getEntities().asMap().keySet());
    }

    /** A change replaces the result, so a viewer may keep it. */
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

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Returns whether no listener remains. */
    boolean removeListener(Runnable listener) {
        listeners.remove(listener);
        return listeners.isEmpty();
    }

    void applySnapshot(Chunk source) {
        chunk = copyEntities(source);
        publishEntities(chunk.getEntities().asMap().keySet());
    }

    void applyDelta(ResourceDelta delta) {
        var changedKeys = new IntArraySet();
        for (Mutation mutation : delta.mutations()) {
            if (isRetained(mutation) && fitsContainer(mutation)) {
                chunk.apply(mutation);
                switch (mutation) {
                    case Mutation.SetEntity set -> changedKeys.add(set.entityKey());
                    case Mutation.SetEntityMotion set -> changedKeys.add(set.entityKey());
                    case Mutation.SetEntityData set -> changedKeys.add(set.entityKey());
                    default -> {}
                }
            }
        }
        if (!changedKeys.isEmpty()) {
            publishEntities(changedKeys);
        }
    }

    private void publishEntities(IntSet changedKeys) {
        var entities =
                new Long2ObjectOpenHashMap<PublicEntity>(chunk.getEntities().size());
        chunk.getEntities()
                .asMap()
                .forEach((key, entity) -> entities.put(
                        entity.id(),
                        changedKeys.contains((int) key)
                                ? PublicEntity.of(chunk, key, entity)
                                : entitiesById.get(entity.id())));
        entitiesById = entities;
        listeners.forEach(Runnable::run);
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
