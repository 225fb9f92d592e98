package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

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
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The entities of a chunk that some viewer has shown. Unlike the chunk's contents, they are never evicted. */
final class ChunkEntities {
    interface Listener {
        /** {@code entity} has appeared in {@link #getEntities}, or the entity has left it as this version. */
        void onEntityChanged(PublicEntity entity);

        /** Loads what {@link #onEntityChanged} uses into the processor's cache. The result is meaningless. */
        int prefetchNotification();
    }

    private static final Listener[] NO_LISTENERS = {};

    final ChunkEntry entry;

    /** The first {@code listenerCount} elements are in use. */
    private @Nullable Listener[] listeners = NO_LISTENERS;

    private int listenerCount;

    /** Keeps the compiler from removing the reads that only load the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Has only the entities, their departures, their containers and their public data. Most chunks have none. */
    private @Nullable Chunk chunk;

    private Long2ObjectMap<PublicEntity> entitiesById = Long2ObjectMaps.emptyMap();

    ChunkEntities(ChunkEntry entry) {
        this.entry = entry;
    }

    /** The result is valid until the next change. */
    Long2ObjectMap<PublicEntity> getEntities() {
        return entitiesById;
    }

    /** Returns the chunk to which the entity has recently moved from this one. */
    @Nullable
    ResourceId findTargetChunk(long entityId) {
        EntityTable.Departure departure =
                chunk == null ? null : chunk.getEntities().findDeparture(entityId);
        return departure == null ? null : departure.targetChunkId();
    }

    /** The result is valid until the next delta. */
    @Nullable
    Container findContainer(long entityId) {
        return chunk == null ? null : chunk.getContainer(chunk.getEntities().findKey(entityId));
    }

    void addListener(Listener listener) {
        if (listenerCount == listeners.length) {
            listeners = Arrays.copyOf(listeners, 2 * listenerCount + 1);
        }
        listeners[listenerCount++] = listener;
    }

    void removeListener(Listener listener) {
        for (int index = 0; index < listenerCount; index++) {
            if (listener.equals(listeners[index])) {
                listeners[index] = listeners[--listenerCount];
                listeners[listenerCount] = null;
                return;
            }
        }
    }

    void applySnapshot(Chunk source) {
        chunk = null;
        copyEntities(source);
        LongSet entityIds = new LongOpenHashSet(entitiesById.keySet());
        source.getEntities().asMap().values().forEach(entity -> entityIds.add(entity.id()));
        entityIds.forEach((LongConsumer) this::publishEntity);
    }

    void applyDelta(ResourceDelta delta) {
        LongSet changedIds = new LongLinkedOpenHashSet();
        for (Mutation mutation : delta.mutations()) {
            if (isRetained(mutation) && fitsContainer(mutation)) {
                int key = switch (mutation) {
                    case Mutation.SetEntity set -> set.entityKey();
                    case Mutation.SetEntityMotion set -> set.entityKey();
                    case Mutation.SetEntityData set -> set.entityKey();
                    default -> EntityTable.NO_KEY;
                };
                addEntityId(key, changedIds);
                prepareChunk().apply(mutation);
                addEntityId(key, changedIds);
            }
        }
        changedIds.forEach((LongConsumer) this::publishEntity);
    }

    private void addEntityId(int key, LongSet entityIds) {
        EntityState entity =
                key == EntityTable.NO_KEY ? null : prepareChunk().getEntities().get(key);
        if (entity != null) {
            entityIds.add(entity.id());
        }
    }

    private Chunk prepareChunk() {
        if (chunk == null) {
            chunk = (Chunk) Resource.createInitial(entry.chunkId);
        }
        return chunk;
    }

    private void publishEntity(long entityId) {
        int key = prepareChunk().getEntities().findKey(entityId);
        EntityState entity = prepareChunk().getEntities().get(key);
        PublicEntity previous = entitiesById.get(entityId);
        if (previous != null) {
            previous.markOutdated();
        }
        if (entity != null) {
            if (entitiesById.isEmpty()) {
                entitiesById = new Long2ObjectOpenHashMap<>(2);
            }
            var next = new PublicEntity(this, prepareChunk().getEntities(), key, entity);
            entitiesById.put(entityId, next);
            notifyListeners(next);
        } else if (previous != null) {
            entitiesById.remove(entityId);
            notifyListeners(previous);
        }
    }

    private void notifyListeners(PublicEntity entity) {
        // Without unpredictable branches, the cache misses of all listeners overlap.
        for (int index = 0; index < listenerCount; index++) {
            prefetchSum += requireNonNull(listeners[index]).prefetchNotification();
        }
        for (int index = 0; index < listenerCount; index++) {
            requireNonNull(listeners[index]).onEntityChanged(entity);
        }
    }

    private void copyEntities(Chunk source) {
        source.getEntities().listMutations().stream()
                .filter(ChunkEntities::isRetained)
                .forEach(mutation -> prepareChunk().apply(mutation));
        for (int key : source.getEntities().asMap().keySet()) {
            Container container = source.getContainer(key);
            if (container != null) {
                prepareChunk().apply(new Mutation.SetContainer(key, Optional.of(container.getSpec())));
                for (int slotIndex = 0; slotIndex < container.getUsedSlotCount(); slotIndex++) {
                    prepareChunk().apply(new Mutation.SetSlot(key, slotIndex, container.getSlot(slotIndex)));
                }
            }
        }
    }

    /** Deltas are validated only while the chunk's contents are cached, and a damaged copy must not stop the gateway. */
    private boolean fitsContainer(Mutation mutation) {
        if (!(mutation instanceof Mutation.SetSlot set)) {
            return true;
        }
        Container container = prepareChunk().getContainer(set.containerKey());
        return container != null && set.slotIndex() < container.getSpec().slotCount();
    }

    private static boolean isRetained(Mutation mutation) {
        return mutation instanceof Mutation.SetEntityData set
                ? set.key().startsWith(BlockDataTable.PUBLIC_PREFIX)
                : EntityMutations.concernsEntity(mutation);
    }
}
