package dev.wildhearth.engine;

import dev.wildhearth.api.WorldChange;
import dev.wildhearth.api.WorldChange.EntityChange;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a {@link ChangeCollector} that derives the net changes of entities. */
final class EntityChangeCollector {
    private record Target(ResourceId chunkId, int key) {}

    /** The original state under one key of a chunk, as far as it was overwritten. */
    private static final class Original {
        final Chunk chunk;
        final int key;
        final Map<String, byte[]> values = new TreeMap<>();
        final Int2ObjectMap<ItemStack> slots = new Int2ObjectLinkedOpenHashMap<>(2);
        Mutation.@Nullable SetEntity entity;
        Mutation.@Nullable SetContainer container;

        @Nullable
        Motion motion;

        Original(Chunk chunk, int key) {
            this.chunk = chunk;
            this.key = key;
        }

        @Nullable
        EntityState findPreviousEntity() {
            EntityState previous =
                    entity == null ? findEntity() : entity.entity().orElse(null);
            return previous == null || motion == null ? previous : previous.withMotion(motion);
        }

        @Nullable
        EntityState findEntity() {
            return chunk.getEntities().get(key);
        }
    }

    private final Map<Target, Original> originals = new LinkedHashMap<>();

    /** Returns false if {@code inverse} concerns no entity. */
    boolean tryAddOriginal(Chunk chunk, Mutation.Reversible inverse) {
        switch (inverse) {
            case Mutation.SetEntity set -> {
                Original original = getOriginal(chunk, set.entityKey());
                original.entity = original.entity == null ? set : original.entity;
            }
            case Mutation.SetEntityMotion set -> {
                Original original = getOriginal(chunk, set.entityKey());
                if (original.entity == null && original.motion == null) {
                    original.motion = set.motion();
                }
            }
            case Mutation.SetEntityData set ->
                getOriginal(chunk, set.entityKey()).values.putIfAbsent(set.key(), set.value());
            case Mutation.SetSlot set
            when EntityTable.isEntityKey(set.containerKey()) ->
                getOriginal(chunk, set.containerKey()).slots.putIfAbsent(set.slotIndex(), set.stack());
            case Mutation.SetContainer set
            when EntityTable.isEntityKey(set.containerKey()) -> {
                Original original = getOriginal(chunk, set.containerKey());
                original.container = original.container == null ? set : original.container;
            }
            case Mutation.SetEntityStepTick _, Mutation.SetEntityDeparture _, Mutation.SetEntityVersion _ -> {}
            case Mutation.SetSlot _,
                    Mutation.SetContainer _,
                    Mutation.SetBlock _,
                    Mutation.SetBlockData _,
                    Mutation.SetBlockUpdate _,
                    Mutation.SetMachine _,
                    Mutation.SetCustomData _ -> {
                return false;
            }
        }
        return true;
    }

    void addChanges(WorkingSet workingSet, List<WorldChange> changes) {
        if (originals.isEmpty()) {
            return;
        }
        Map<Long, EntityState> previousEntities = indexEntities(Original::findPreviousEntity);
        Map<Long, EntityState> entities = indexEntities(Original::findEntity);
        for (Original original : originals.values()) {
            long tick = workingSet.getEntities().getTick();
            EntityState previous = original.findPreviousEntity();
            EntityState entity = original.findEntity();
            boolean isSame = previous != null && entity != null && previous.id() == entity.id();
            if (previous != null && !isSame) {
                EntityState moved = entities.get(previous.id());
                var kind = moved == null ? EntityChange.Kind.REMOVED : EntityChange.Kind.DEPARTED;
                changes.add(createChange(original, previous, moved, kind, tick));
            }
            if (entity != null) {
                EntityState source = previousEntities.get(entity.id());
                var arrivalKind = source == null ? EntityChange.Kind.SPAWNED : EntityChange.Kind.ARRIVED;
                EntityChange change =
                        createChange(original, entity, source, isSame ? EntityChange.Kind.UPDATED : arrivalKind, tick);
                if (!isSame
                        || change.changesMotion()
                        || !change.changedKeys().isEmpty()
                        || changesContainer(original)) {
                    changes.add(change);
                }
            }
        }
    }

    private Original getOriginal(Chunk chunk, int key) {
        return originals.computeIfAbsent(new Target(chunk.getId(), key), _ -> new Original(chunk, key));
    }

    private Map<Long, EntityState> indexEntities(Function<Original, @Nullable EntityState> selector) {
        var entitiesById = new HashMap<Long, EntityState>();
        for (Original original : originals.values()) {
            EntityState entity = selector.apply(original);
            if (entity != null) {
                entitiesById.put(entity.id(), entity);
            }
        }
        return entitiesById;
    }

    /** {@code counterpart} is the same entity on the other side of the change, if it exists there. */
    private static EntityChange createChange(
            Original original,
            EntityState entity,
            @Nullable EntityState counterpart,
            EntityChange.Kind kind,
            long tick) {
        var changedKeys = new TreeSet<String>();
        original.values.forEach((dataKey, value) -> {
            if (!Arrays.equals(value, original.chunk.getEntities().getValue(original.key, dataKey))) {
                changedKeys.add(dataKey);
            }
        });
        Map<ItemStack, Long> differences = computeItemDifferences(original);
        return new EntityChange(
                entity.computePosition(original.chunk.getId(), tick).toBlockPosition(),
                entity.id(),
                entity.type(),
                kind,
                counterpart != null && !counterpart.motion().equals(entity.motion()),
                Collections.unmodifiableSet(changedKeys),
                ChangeCollector.listItems(differences, 1),
                ChangeCollector.listItems(differences, -1));
    }

    private static boolean changesContainer(Original original) {
        return !computeItemDifferences(original).isEmpty()
                || (original.container != null
                        && !original.container.equals(original.chunk.computeInverse(original.container)));
    }

    private static Map<ItemStack, Long> computeItemDifferences(Original original) {
        return ChangeCollector.computeDifferences(original.slots, original.chunk.getContainer(original.key));
    }
}
