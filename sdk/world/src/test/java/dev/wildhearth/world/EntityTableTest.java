package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.VersionGate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntityTableTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(5000, 5000);
    private static final long TICK = 36_000_000_000L;
    private static final EntityPosition POSITION = EntityPosition.ofBlocks(80_003.5, 70, 80_004.5);
    private static final Motion WALK =
            new Motion(POSITION, TICK, List.of()).withSegmentAtSpeed(POSITION.addBlocks(-6, 0, 5), 2);
    private static final EntityState CART = new EntityState(1L << 30, 7, 42, TICK, TICK, 1, Motion.ofRest(POSITION));

    private final Chunk chunk = (Chunk) Resource.createInitial(CHUNK_ID);
    private final int key = chunk.getEntities().selectFreeKey(CART.id(), _ -> false);
    private final List<Mutation.Reversible> mutations = List.of(
            new Mutation.SetEntity(key, Optional.of(CART)),
            new Mutation.SetEntityData(key, "client/name", new byte[] {1, 2}),
            new Mutation.SetContainer(key, Optional.of(new ContainerSpec(3, 64, 0))),
            new Mutation.SetSlot(key, 1, ItemStack.of(1, 5)),
            new Mutation.SetEntityMotion(key, WALK),
            new Mutation.SetEntityStepTick(key, TICK + 20),
            new Mutation.SetEntityDeparture(9, Optional.of(new EntityTable.Departure(ResourceId.ofChunk(1, 1), TICK))));

    @AfterEach
    void clearVersionPolicy() {
        VersionGate.setThreadPolicy(null);
    }

    @Test
    void restoresEverythingFromTheImage() {
        mutations.forEach(chunk::apply);
        var copy = (Chunk) ResourceImage.of(chunk).toResource();
        assertThat(copy.getEntities().get(key)).isEqualTo(CART.withMotion(WALK).withLastStepTick(TICK + 20));
        assertThat(copy.getEntities().getValue(key, "client/name")).containsExactly(1, 2);
        assertThat(copy.getEntities().findDeparture(9).tick()).isEqualTo(TICK);
        assertThat(copy.getContainer(key).getSlot(1)).isEqualTo(ItemStack.of(1, 5));
        assertThat(copy.getContentBytes()).isEqualTo(chunk.getContentBytes());
        assertThat(ResourceImage.of(chunk).readBlockState().blockChanges()).isEmpty();
    }

    @Test
    void changesTheHashedStateWithEveryMutation() {
        var states = new HashSet<String>();
        for (Mutation mutation : mutations) {
            chunk.apply(mutation);
            states.add(Arrays.toString(ResourceImage.encodeStateWithoutBlocks(chunk)));
        }
        assertThat(states).hasSameSizeAs(mutations);
    }

    @Test
    void returnsToTheReleasedEncodingThroughTheStoredInverses() {
        byte[] initialState = ResourceImage.encodeState(chunk);
        ResourceDelta delta = ResourceDelta.CODEC.decode(ResourceDelta.CODEC.encode(applyMutations(mutations)));
        delta.decodeInverses().reversed().forEach(chunk::apply);
        refuseAdditions();
        assertThat(ResourceImage.encodeState(chunk)).isEqualTo(initialState);
        assertThat(chunk.getContentBytes()).isZero();
    }

    @Test
    void encodesNoEntityAtTheBaseVersion() {
        mutations.forEach(chunk::apply);
        refuseAdditions();
        assertThatThrownBy(() -> ResourceImage.encodeState(chunk)).isInstanceOf(ClusterVersionException.class);
        mutations.stream()
                .filter(Mutation.OfEntity.class::isInstance)
                .forEach(mutation -> assertThatThrownBy(
                                () -> Codecs.derive(Mutation.class).encode(mutation))
                        .isInstanceOf(ClusterVersionException.class));
    }

    @Test
    void encodesAChangeOfMotionCompactly() {
        assertThat(Codecs.derive(Mutation.class).encode(new Mutation.SetEntityMotion(key, WALK)))
                .hasSize(28);
    }

    @Test
    void findsAnEntityWhosePreferredKeyWasTaken() {
        chunk.apply(new Mutation.SetEntity(key, Optional.of(new EntityState(5, 1, 0, 0, 0, 1, WALK))));
        int otherKey = chunk.getEntities().selectFreeKey(CART.id(), _ -> false);
        chunk.apply(new Mutation.SetEntity(otherKey, Optional.of(CART)));
        chunk.apply(new Mutation.SetEntity(key, Optional.empty()));
        assertThat(chunk.getEntities().findKey(CART.id())).isEqualTo(otherKey).isNotEqualTo(key);
        assertThat(chunk.getEntities().findKey(5)).isEqualTo(EntityTable.NO_KEY);
    }

    @Test
    void indexesMatchScansAfterRandomMutations() {
        var random = new SplittableRandom(1);
        var departureTicksById = new TreeMap<Long, Long>();
        for (int count = 0; count < 5000; count++) {
            long entityId = 1L + random.nextInt(4);
            int entityKey = chunk.getEntities().findKey(entityId);
            Motion motion = Motion.ofRest(EntityPosition.ofBlock(BlockPosition.ofBlockIndex(
                    ResourceId.ofChunk(CHUNK_ID.getChunkX() + random.nextInt(3), CHUNK_ID.getChunkZ()), 0)));
            if (entityKey == EntityTable.NO_KEY) {
                int freeKey = chunk.getEntities().selectFreeKey(entityId, _ -> random.nextBoolean());
                chunk.apply(
                        new Mutation.SetEntity(freeKey, Optional.of(new EntityState(entityId, 1, 0, 0, 0, 1, motion))));
            } else {
                chunk.apply(
                        random.nextBoolean()
                                ? new Mutation.SetEntityMotion(entityKey, motion)
                                : new Mutation.SetEntity(entityKey, Optional.empty()));
            }
            Optional<EntityTable.Departure> departure = Optional.of(
                            new EntityTable.Departure(CHUNK_ID, random.nextInt(9)))
                    .filter(_ -> random.nextBoolean());
            chunk.apply(new Mutation.SetEntityDeparture(entityId, departure));
            departureTicksById.compute(
                    entityId,
                    (_, _) -> departure.map(EntityTable.Departure::tick).orElse(null));

            EntityTable table = chunk.getEntities();
            table.asMap()
                    .forEach((storedKey, entity) ->
                            assertThat(table.findKey(entity.id())).isEqualTo(storedKey));
            assertThat(table.hasTraveler(CHUNK_ID))
                    .isEqualTo(table.asMap().values().stream()
                            .anyMatch(entity ->
                                    entity.motion().start().getChunkId().getChunkX() > CHUNK_ID.getChunkX() + 1));
            assertThat(Arrays.stream(table.listDeparturesBefore(4)).boxed().toList())
                    .isEqualTo(departureTicksById.keySet().stream()
                            .filter(id -> departureTicksById.get(id) < 4)
                            .toList());
        }
    }

    private ResourceDelta applyMutations(List<Mutation.Reversible> changes) {
        var inverses = new ArrayList<Mutation.Reversible>();
        for (Mutation.Reversible mutation : changes) {
            inverses.add(chunk.computeInverse(mutation));
            chunk.apply(mutation);
        }
        List<Mutation> applied = List.copyOf(changes);
        return new ResourceDelta(
                CHUNK_ID,
                1,
                new FencingToken(1),
                new ResourceDelta.Cause(1, 1, 1, 1),
                applied,
                OldValues.encodeInverses(applied, inverses, new ByteWriter()));
    }

    private static void refuseAdditions() {
        VersionGate.setThreadPolicy((version, feature) -> {
            throw new ClusterVersionException(feature, version, VersionGate.BASE_VERSION);
        });
    }
}
