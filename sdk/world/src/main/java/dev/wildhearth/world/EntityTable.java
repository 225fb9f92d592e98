package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Mutation.SetEntity;
import dev.wildhearth.world.Mutation.SetEntityData;
import dev.wildhearth.world.Mutation.SetEntityDeparture;
import dev.wildhearth.world.Mutation.SetEntityMotion;
import dev.wildhearth.world.Mutation.SetEntityStepTick;
import dev.wildhearth.world.Mutation.SetEntityVersion;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The entities of one chunk, which are part of its state. Each has a <em>key</em> in the chunk, which acts like the index
 * of a block: its data and its container are stored under that key, and changed by mutations of their own.
 */
public final class EntityTable {
    /** The result of {@link #findKey} for an absent entity. */
    public static final int NO_KEY = -1;

    /** Shared by the chunks without entities, and never changed. */
    static final EntityTable EMPTY = new EntityTable();

    /** Keys follow the block indexes, and their encoding has three bytes. */
    public static final int FIRST_KEY = 1 << 16;

    private static final int KEY_COUNT = (1 << 21) - FIRST_KEY;

    /** It covers the longest motion, so that a full chunk never refuses one. */
    private static final int ENTITY_BYTES = 640;

    /** Where an entity went when it left this chunk at {@code tick}. */
    public record Departure(ResourceId targetChunkId, long tick) {}

    /** The stored form. */
    record Contents(List<SetEntity> entities, List<SetEntityData> data, List<SetEntityDeparture> departures) {}

    private final SortedIntMap<EntityState> entitiesByKey = new SortedIntMap<>();
    private final BlockDataTable data = new BlockDataTable();
    private final Long2ObjectSortedMap<Departure> departuresById = new Long2ObjectAVLTreeMap<>();

    EntityTable() {}

    /** Returns whether a container of a chunk with {@code containerKey} belongs to an entity, and not to a block. */
    public static boolean isEntityKey(int containerKey) {
        return containerKey >= FIRST_KEY;
    }

    public int size() {
        return entitiesByKey.size();
    }

    public @Nullable EntityState get(int key) {
        return entitiesByKey.get(key);
    }

    /** Returns the entities by ascending key. The view is valid until the next mutation. */
    public Int2ObjectMap<EntityState> asMap() {
        return entitiesByKey.asMap();
    }

    /** Returns the key of {@code entityId}, or {@link #NO_KEY}. */
    public int findKey(long entityId) {
        int preferredKey = computePreferredKey(entityId);
        EntityState preferred = get(preferredKey);
        if (preferred != null && preferred.id() == entityId) {
            return preferredKey;
        }
        for (Int2ObjectMap.Entry<EntityState> entry : asMap().int2ObjectEntrySet()) {
            if (entry.getValue().id() == entityId) {
                return entry.getIntKey();
            }
        }
        return NO_KEY;
    }

    /** Returns an unused key that fails {@code isReserved}. It follows from the id, so {@link #findKey} seldom searches. */
    public int selectFreeKey(long entityId, IntPredicate isReserved) {
        int key = computePreferredKey(entityId);
        while (get(key) != null || isReserved.test(key)) {
            key = FIRST_KEY + (key - FIRST_KEY + 1) % KEY_COUNT;
        }
        return key;
    }

    /** Returns a copy of a value of an entity's data, which is empty if {@code dataKey} is absent. */
    public byte[] getValue(int key, String dataKey) {
        return data.getValue(key, dataKey);
    }

    /** Returns the keys of an entity's data that start with {@code prefix}, in ascending order. */
    public List<String> listDataKeys(int key, String prefix) {
        return data.listKeys(key, prefix);
    }

    public @Nullable Departure findDeparture(long entityId) {
        return departuresById.get(entityId);
    }

    /** Returns the entities whose departures precede {@code tick}, by ascending id. */
    public long[] listDeparturesBefore(long tick) {
        return departuresById.long2ObjectEntrySet().stream()
                .filter(entry -> entry.getValue().tick() < tick)
                .mapToLong(Long2ObjectMap.Entry::getLongKey)
                .toArray();
    }

    /** Returns the mutations that build this table. */
    public List<Mutation> listMutations() {
        return listMutations(captureContents());
    }

    static List<Mutation> listMutations(Contents contents) {
        var mutations = new ArrayList<Mutation>(contents.entities());
        mutations.addAll(contents.data());
        mutations.addAll(contents.departures());
        return mutations;
    }

    /** Returns whether nothing is stored, not even a departure. */
    boolean isUnused() {
        return size() == 0 && data.isEmpty() && departuresById.isEmpty();
    }

    Contents captureContents() {
        var contents = new Contents(new ArrayList<>(size()), new ArrayList<>(), new ArrayList<>());
        asMap().forEach((key, entity) -> contents.entities().add(new SetEntity(key, Optional.of(entity))));
        data.listEntries("")
                .forEach(entry ->
                        contents.data().add(new SetEntityData(entry.blockIndex(), entry.key(), entry.value())));
        departuresById.forEach(
                (id, departure) -> contents.departures().add(new SetEntityDeparture(id, Optional.of(departure))));
        return contents;
    }

    /** Returns the growth of the chunk's content in bytes, which may be negative. */
    int applyMutation(Mutation.OfEntity mutation) {
        return switch (mutation) {
            case SetEntity(int key, Optional<EntityState> entity) ->
                computeGrowth(entitiesByKey.put(key, entity.orElse(null)), entity, ENTITY_BYTES);
            case SetEntityMotion(int key, Motion motion) -> updateEntity(key, entity -> entity.withMotion(motion));
            case SetEntityStepTick(int key, long tick) -> updateEntity(key, entity -> entity.withLastStepTick(tick));
            case SetEntityVersion(int key, long entityId, long version) ->
                updateEntity(key, entity -> entity.id() == entityId ? entity.withVersion(version) : entity);
            case SetEntityData set ->
                data.applyChange(new Mutation.SetBlockData(set.entityKey(), set.key(), set.value()));
            case SetEntityDeparture(long entityId, Optional<Departure> departure) ->
                computeGrowth(
                        departure.isEmpty()
                                ? departuresById.remove(entityId)
                                : departuresById.put(entityId, departure.get()),
                        departure,
                        Resource.ENTRY_OVERHEAD_BYTES);
        };
    }

    Mutation.OfEntity computeInverse(Mutation.OfEntity mutation) {
        return switch (mutation) {
            case SetEntity set -> new SetEntity(set.entityKey(), Optional.ofNullable(get(set.entityKey())));
            case SetEntityMotion set ->
                new SetEntityMotion(
                        set.entityKey(), requireNonNull(get(set.entityKey())).motion());
            case SetEntityStepTick set ->
                new SetEntityStepTick(
                        set.entityKey(), requireNonNull(get(set.entityKey())).lastStepTick());
            case SetEntityVersion set -> {
                EntityState entity = get(set.entityKey());
                yield entity == null || entity.id() != set.entityId()
                        ? set
                        : new SetEntityVersion(set.entityKey(), entity.id(), entity.version());
            }
            case SetEntityData set ->
                new SetEntityData(set.entityKey(), set.key(), getValue(set.entityKey(), set.key()));
            case SetEntityDeparture set ->
                new SetEntityDeparture(set.entityId(), Optional.ofNullable(findDeparture(set.entityId())));
        };
    }

    /** Ignores an absent entity. A damaged copy must not fail in the middle of a delta, and a comparison finds it. */
    private int updateEntity(int key, UnaryOperator<EntityState> update) {
        EntityState entity = get(key);
        if (entity != null) {
            entitiesByKey.put(key, update.apply(entity));
        }
        return 0;
    }

    private static int computeGrowth(@Nullable Object previousValue, Optional<?> value, int entryBytes) {
        return (value.isPresent() ? entryBytes : 0) - (previousValue != null ? entryBytes : 0);
    }

    private static int computePreferredKey(long entityId) {
        return FIRST_KEY + Math.floorMod(HashCommon.mix(entityId), KEY_COUNT);
    }
}
