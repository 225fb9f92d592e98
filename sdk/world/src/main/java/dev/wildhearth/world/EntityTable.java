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
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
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

    private record DepartureKey(long tick, long entityId) {
        static final Comparator<DepartureKey> ORDER =
                Comparator.comparingLong(DepartureKey::tick).thenComparingLong(DepartureKey::entityId);
    }

    /** Counts the entities whose motions end beyond the chunks that are adjacent to {@code chunkId}. */
    private static final class TravelerCounter {
        private final ResourceId chunkId;
        private int count;

        TravelerCounter(ResourceId chunkId) {
            this.chunkId = chunkId;
        }

        void addEntity(@Nullable EntityState entity, int increment) {
            if (entity != null && isDistant(entity.motion().computeEnd(), chunkId)) {
                count += increment;
            }
        }
    }

    private final SortedIntMap<EntityState> entitiesByKey = new SortedIntMap<>();
    private final BlockDataTable data = new BlockDataTable();
    private final Long2ObjectSortedMap<Departure> departuresById = new Long2ObjectAVLTreeMap<>();

    /** The keys of the entities that do not have their preferred key, by id. Allocated with the first one. */
    private @Nullable Long2IntMap displacedKeysById;

    /** An index of {@link #departuresById}. Only the readers of expired departures allocate it. */
    private @Nullable NavigableSet<DepartureKey> departuresByTick;

    /** Allocated by the first {@link #hasTraveler}, and then kept up to date. */
    private @Nullable TravelerCounter travelers;

    EntityTable() {}

    /** Returns whether a container of a chunk with {@code containerKey} belongs to an entity, and not to a block. */
    public static boolean isEntityKey(int containerKey) {
        return containerKey >= FIRST_KEY;
    }

    /** Returns whether {@code position} is beyond the chunks that are adjacent to {@code chunkId}. */
    public static boolean isDistant(EntityPosition position, ResourceId chunkId) {
        ResourceId otherId = position.getChunkId();
        return Math.abs(otherId.getChunkX() - chunkId.getChunkX()) > 1
                || Math.abs(otherId.getChunkZ() - chunkId.getChunkZ()) > 1;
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
        return displacedKeysById == null ? NO_KEY : displacedKeysById.getOrDefault(entityId, NO_KEY);
    }

    /** Returns whether some motion ends beyond the chunks that are adjacent to {@code chunkId}, which has this table. */
    public boolean hasTraveler(ResourceId chunkId) {
        if (size() == 0) {
            return false;
        }
        if (travelers == null) {
            travelers = new TravelerCounter(chunkId);
            for (EntityState entity : asMap().values()) {
                travelers.addEntity(entity, 1);
            }
        }
        return travelers.count > 0;
    }

    /** Returns an unused key that fails {@code isReserved}. It follows from the id, so few keys need an index. */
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
        if (departuresById.isEmpty()) {
            return new long[0];
        }
        if (departuresByTick == null) {
            var index = new TreeSet<>(DepartureKey.ORDER);
            departuresById.forEach((id, departure) -> index.add(new DepartureKey(departure.tick(), id)));
            departuresByTick = index;
        }
        return departuresByTick.headSet(new DepartureKey(tick, Long.MIN_VALUE)).stream()
                .mapToLong(DepartureKey::entityId)
                .sorted()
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
                computeGrowth(putEntity(key, entity.orElse(null)), entity, ENTITY_BYTES);
            case SetEntityMotion(int key, Motion motion) -> updateEntity(key, entity -> entity.withMotion(motion));
            case SetEntityStepTick(int key, long tick) -> updateEntity(key, entity -> entity.withLastStepTick(tick));
            case SetEntityVersion(int key, long entityId, long version) ->
                updateEntity(key, entity -> entity.id() == entityId ? entity.withVersion(version) : entity);
            case SetEntityData set ->
                data.applyChange(new Mutation.SetBlockData(set.entityKey(), set.key(), set.value()));
            case SetEntityDeparture(long entityId, Optional<Departure> departure) ->
                computeGrowth(putDeparture(entityId, departure.orElse(null)), departure, Resource.ENTRY_OVERHEAD_BYTES);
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
            putEntity(key, update.apply(entity));
        }
        return 0;
    }

    /** Removes the entity of {@code key} if {@code entity} is null. Returns the previous entity. */
    private @Nullable EntityState putEntity(int key, @Nullable EntityState entity) {
        EntityState previous = entitiesByKey.put(key, entity);
        if (previous != null && displacedKeysById != null) {
            displacedKeysById.remove(previous.id(), key);
        }
        if (entity != null && key != computePreferredKey(entity.id())) {
            displacedKeysById = displacedKeysById == null ? new Long2IntOpenHashMap(2) : displacedKeysById;
            displacedKeysById.put(entity.id(), key);
        }
        if (travelers != null) {
            travelers.addEntity(previous, -1);
            travelers.addEntity(entity, 1);
        }
        return previous;
    }

    /** Removes the departure of {@code entityId} if {@code departure} is null. Returns the previous departure. */
    private @Nullable Departure putDeparture(long entityId, @Nullable Departure departure) {
        Departure previous =
                departure == null ? departuresById.remove(entityId) : departuresById.put(entityId, departure);
        if (departuresByTick != null && previous != null) {
            departuresByTick.remove(new DepartureKey(previous.tick(), entityId));
        }
        if (departuresByTick != null && departure != null) {
            departuresByTick.add(new DepartureKey(departure.tick(), entityId));
        }
        return previous;
    }

    private static int computeGrowth(@Nullable Object previousValue, Optional<?> value, int entryBytes) {
        return (value.isPresent() ? entryBytes : 0) - (previousValue != null ? entryBytes : 0);
    }

    private static int computePreferredKey(long entityId) {
        return FIRST_KEY + Math.floorMod(HashCommon.mix(entityId), KEY_COUNT);
    }
}
