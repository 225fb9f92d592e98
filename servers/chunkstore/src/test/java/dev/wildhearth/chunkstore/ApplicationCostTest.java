package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A store's work for a delta follows the delta's bytes, whatever the size of the delta or its resource. Allocated bytes measure the work. */
class ApplicationCostTest {
    private static final int SMALL_COUNT = 100;
    private static final int LARGE_COUNT = 16 * SMALL_COUNT;
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(40, 40);
    private static final ResourceId PLAYER_ID = ResourceId.ofPlayer(1);
    private static final ContainerSpec SPEC = new ContainerSpec(2, 64, ContainerSpec.NO_OWNER);
    private static final BlockPosition POSITION = BlockPosition.ofBlockIndex(CHUNK_ID, 0);
    private static final byte[] VALUE = new byte[40];

    /** {@code factory} returns a legal mutation for each index below the resource's size, in ascending order. */
    record Sample(ResourceId resourceId, IntFunction<Mutation> factory) {
        Class<?> getType() {
            return factory.apply(0).getClass();
        }

        @Override
        public String toString() {
            return getType().getSimpleName();
        }
    }

    static Stream<Sample> listSamples() {
        Stream<IntFunction<Mutation>> chunkFactories = Stream.of(
                index -> new Mutation.SetBlock(index, 1),
                index -> new Mutation.SetSlot(index, 0, ItemStack.of(1, 1)),
                index -> new Mutation.SetContainer(index, Optional.empty()),
                index -> createMachine(index, 9),
                index -> new Mutation.SetCustomData("key" + index, VALUE),
                index -> new Mutation.SetBlockData(index, "key", VALUE),
                index -> new Mutation.SetBlockUpdate(index, 10_000_000L - 1000L * index),
                index -> new Mutation.RecordMachineStep(index, 8),
                index -> new Mutation.RecordInstallation(index, 1),
                _ -> new Mutation.ReplaceBlocks(ChunkBox.WHOLE_CHUNK, StoreCluster.generateTerrain(CHUNK_ID)),
                index -> new Mutation.SetEntity(EntityTable.FIRST_KEY + index, Optional.empty()),
                index -> new Mutation.SetEntityMotion(EntityTable.FIRST_KEY, createMotion(index % 2 * 100)),
                index -> new Mutation.SetEntityData(EntityTable.FIRST_KEY + index, "key", VALUE),
                index -> new Mutation.SetEntityStepTick(EntityTable.FIRST_KEY + index, 8),
                index ->
                        new Mutation.SetEntityDeparture(1 + index, Optional.of(new EntityTable.Departure(CHUNK_ID, 8))),
                index -> new Mutation.SetEntityVersion(EntityTable.FIRST_KEY + index, 1 + index, 2));
        Stream<IntFunction<Mutation>> playerFactories = Stream.of(
                index -> new Mutation.SetConnection(1 + index, 1),
                _ -> new Mutation.SetPosition(POSITION),
                index -> new Mutation.RecordOutcome(1 + index, Outcome.SAVED),
                index -> new Mutation.SetTravelOrigin(POSITION, index),
                index -> new Mutation.RecordReply(1 + index, VALUE),
                _ -> new Mutation.ClearPlayerState());
        return Stream.concat(
                chunkFactories.map(factory -> new Sample(CHUNK_ID, factory)),
                playerFactories.map(factory -> new Sample(PLAYER_ID, factory)));
    }

    @Test
    void samplesEveryTypeOfMutation() {
        assertThat(listSamples().<Class<?>>map(Sample::getType))
                .containsExactlyInAnyOrderElementsOf(
                        streamRecordTypes(Mutation.class).toList());
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void workPerByteIsIndependentOfSizes(Sample sample) {
        // The smaller case runs first, so that compilation can only lower the larger one's allocations.
        double smallDeltaWork = measureWorkPerByte(sample, SMALL_COUNT, 1, SMALL_COUNT);
        assertThat(measureWorkPerByte(sample, LARGE_COUNT, 1, LARGE_COUNT))
                .as("large delta")
                .isLessThan(2 * smallDeltaWork);

        double smallResourceWork = measureWorkPerByte(sample, SMALL_COUNT, SMALL_COUNT, 1);
        assertThat(measureWorkPerByte(sample, LARGE_COUNT, SMALL_COUNT, 1))
                .as("large resource")
                .isLessThan(2 * smallResourceWork);
    }

    /** The resource has {@code entryCount} of each kind of content. */
    private static double measureWorkPerByte(Sample sample, int entryCount, int deltaCount, int mutationsPerDelta) {
        var cluster = new StoreCluster(1);
        cluster.stores.forEach(store -> store.node.crash());
        StoreCluster.Store store = cluster.stores.getFirst();
        store.settings = new ChunkStoreSettings(
                256 << 20, 32 << 20, Duration.ofHours(1), 1 << 16, 1 << 30, Duration.ofHours(1), 1 << 20, 2);
        store.restartOn(new MemoryRowStore());
        cluster.log.commitEdit(sample.resourceId(), createContents(sample.resourceId(), entryCount));
        cluster.waitUntil(() -> store.getMetric("store_applied_deltas_total") == 1);
        store.feed.isStalled = true;

        int partition = StoreCluster.WORLD.getPartition(sample.resourceId());
        var records = new ArrayList<byte[]>();
        for (int deltaIndex = 0; deltaIndex < deltaCount; deltaIndex++) {
            int firstIndex = deltaIndex * mutationsPerDelta;
            cluster.log.commitEdit(
                    sample.resourceId(),
                    IntStream.range(firstIndex, firstIndex + mutationsPerDelta)
                            .mapToObj(sample.factory())
                            .toArray(Mutation[]::new));
            records.add(ResourceDelta.CODEC.encode(cluster.log.lastDelta.delta()));
        }
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < deltaCount; index++) {
            store.feed.listener.onRecord(partition, 2 + index, 2 + index, records.get(index));
            store.feed.listener.onWatermark(partition, 2 + index);
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(store.getMetric("store_applied_deltas_total")).isEqualTo(1 + deltaCount);
        assertThat(store.getMetric("store_delta_conflicts_total")).isZero();
        return (double) allocatedBytes
                / records.stream().mapToInt(record -> record.length).sum();
    }

    private static Mutation[] createContents(ResourceId resourceId, int entryCount) {
        var mutations = new ArrayList<Mutation>();
        for (int index = 0; index < entryCount; index++) {
            mutations.add(new Mutation.SetCustomData("key" + index, new byte[200]));
            if (resourceId.isChunk()) {
                var entity = new EntityState(1 + index, 1, EntityState.NO_OWNER, 0, 0, 0, createMotion(1));
                mutations.add(new Mutation.SetContainer(index, Optional.of(SPEC)));
                mutations.add(createMachine(index, 8));
                mutations.add(new Mutation.SetBlockData(index, "key", VALUE));
                mutations.add(new Mutation.SetBlockUpdate(index, 20_000_000));
                mutations.add(new Mutation.SetEntity(EntityTable.FIRST_KEY + index, Optional.of(entity)));
            }
        }
        return mutations.toArray(Mutation[]::new);
    }

    private static Mutation createMachine(int blockIndex, int periodTicks) {
        return new Mutation.SetMachine(
                blockIndex, Optional.of(new Machine(1, "", new Machine.Schedule(periodTicks, 0), VALUE)));
    }

    private static Motion createMotion(int distanceBlocks) {
        return Motion.ofRest(EntityPosition.ofBlock(POSITION))
                .withSegmentTo(EntityPosition.ofBlocks(POSITION.x() + distanceBlocks, 0, POSITION.z()), 1000);
    }

    private static Stream<Class<?>> streamRecordTypes(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(ApplicationCostTest::streamRecordTypes);
    }
}
