package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.cluster.store.DeltaValidator;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares stores that keep resources encoded with a model that applies each delta to a decoded resource. */
class EncodedStateTest {
    private static final List<ResourceId> RESOURCE_IDS = List.of(
            ResourceId.ofPlayer(1),
            ResourceId.ofPlayer(2),
            ResourceId.ofRecord("record"),
            ResourceId.ofChunk(0, 0),
            ResourceId.ofChunk(1, 0),
            ResourceId.ofChunk(14, 7),
            ResourceId.ofChunk(35, 21));
    private static final int COMPACTION_BLOCK_COUNT = 48;

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void entryAppendsOnlyDeltasThatFitAndDecodesToModel(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        ResourceId id = selectResource(random);
        Resource model = Resource.createInitial(id);
        var partition = new Partition(0, PartitionHeader.createInitial(StoreCluster.WORLD), GenerationState.NONE);
        var entry = new CacheEntry(partition, id);
        entry.setResource(Resource.createInitial(id));
        int appendedCount = 0;
        for (int step = 0; step < 600; step++) {
            if (random.nextInt(4) == 0) {
                entry.encodeIfSmall(null);
            }
            ResourceDelta delta = createDelta(model, random, random.nextInt(5) == 0);
            DeltaOutline outline =
                    DeltaOutline.readAll(ResourceDelta.CODEC.encode(delta)).getFirst();
            boolean fits = DeltaValidator.canApply(model, delta);
            if (entry.canAppendDelta(outline, Integer.MAX_VALUE)) {
                assertThat(fits).as("delta=%s", delta).isTrue();
                entry.appendDelta(outline);
                appendedCount++;
            } else if (fits) {
                entry.applyDelta(outline, delta);
            }
            if (fits) {
                model.apply(delta);
            }
            assertThat(entry.getVersion()).isEqualTo(model.getVersion());
            if (model instanceof Chunk chunk) {
                assertThat(entry.getBlockVersion()).isEqualTo(chunk.getBlockVersion());
            }
            if (random.nextInt(10) == 0) {
                assertThat(ResourceImage.encodeState(entry.getResource())).isEqualTo(ResourceImage.encodeState(model));
                assertThat(ResourceImage.encodeCustomData(entry.getResource()))
                        .isEqualTo(ResourceImage.encodeCustomData(model));
                assertThat(entry.getResource().getContentBytes()).isEqualTo(model.getContentBytes());
            }
        }
        assertThat(appendedCount).isPositive();
    }

    /** The log keeps nothing that all stores have flushed, so a restart shows exactly what the checkpoints wrote. */
    @Property(tries = 12, seed = "1", shrinking = ShrinkingMode.OFF)
    void readsViewsAndRowsMatchModelAcrossCrashes(@ForAll long seed) {
        var cluster = new StoreCluster(seed);
        RandomGenerator random = cluster.simulation.getRandom();
        List<StoreCluster.Store> stores = cluster.stores.subList(0, 3);
        for (StoreCluster.Store store : stores) {
            store.settings = new ChunkStoreSettings(
                    12_000L << random.nextInt(8),
                    32 << 20,
                    Duration.ofMillis(100L << random.nextInt(5)),
                    COMPACTION_BLOCK_COUNT,
                    1 << 30,
                    Duration.ofHours(1),
                    1 << 20,
                    2);
            store.restartOn(store.rows);
        }
        for (int step = 0; step < 150; step++) {
            ResourceId busyId = selectResource(random);
            for (int count = random.nextInt(20) == 0 ? 400 : 15; count > 0; count--) {
                ResourceId id = random.nextBoolean() ? busyId : selectResource(random);
                cluster.log.commitEdit(
                        id,
                        MixedEdits.createEdit(cluster.log.copyResource(id), random)
                                .toArray(Mutation[]::new));
            }
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(150)));
            ResourceId readId = selectResource(random);
            assertThat(StoreCluster.describeContents(
                            cluster.awaitResult(cluster.readLatest(readId)).toResource()))
                    .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(readId)));
            cluster.viewer.unsubscribe(selectResource(random));
            cluster.viewer.subscribe(selectResource(random), 0);
            cluster.log.truncateTo(stores.stream()
                    .mapToLong(StoreCluster.Store::getFlushedPosition)
                    .min()
                    .orElseThrow());
            injectFault(cluster, stores.get(random.nextInt(stores.size())), random);
        }
        stores.forEach(store -> store.node.getDisk().setSyncDelay(Duration.ZERO));
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        stores.forEach(cluster::assertMatchesLog);
    }

    @Test
    void fullCacheKeepsCompactedTerrainUntilItIsWritten() {
        var cluster = new StoreCluster(1);
        StoreCluster.Store store = cluster.stores.getFirst();
        ResourceId chunkId = ResourceId.ofChunk(0, 0);
        store.settings = new ChunkStoreSettings(
                2000, 32 << 20, Duration.ofSeconds(1), 8, 1 << 30, Duration.ofHours(1), 1 << 20, 2);
        store.restartOn(store.rows);
        store.waitUntilServing();
        cluster.clientView.setStores(0);
        store.getMemoryRows().setFull(true);

        cluster.log.commitEdit(
                chunkId,
                IntStream.range(0, 20)
                        .mapToObj(index -> new Mutation.SetBlock(index, 77))
                        .toArray(Mutation[]::new));
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(store.getMetric("store_block_compactions_total")).isOne();
        assertThat(store.getMetric("store_write_failures_total")).isPositive();
        for (int count = 0; count < 3; count++) {
            assertThat(StoreCluster.describeContents(
                            cluster.awaitResult(cluster.readLatest(chunkId)).toResource()))
                    .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(chunkId)));
        }
    }

    private static void injectFault(StoreCluster cluster, StoreCluster.Store store, RandomGenerator random) {
        // A repair would hide a wrong row, and a restart resets the metrics.
        assertThat(List.of(
                        "store_delta_conflicts_total", "store_outvoted_copies_total", "store_partition_copies_total"))
                .allSatisfy(name -> assertThat(store.getMetric(name)).as(name).isZero());
        switch (random.nextInt(12)) {
            case 0, 1 -> store.restartOn(store.rows);
            case 2 -> store.node.getDisk().setSyncDelay(Duration.ofMillis(300L * random.nextInt(2)));
            case 3 -> cluster.log.appendMarker();
            default -> {}
        }
    }

    private static ResourceDelta createDelta(Resource resource, RandomGenerator random, boolean mayNotFit) {
        List<Mutation> mutations = MixedEdits.createEdit(resource, random);
        long version = resource.getVersion() + 1;
        if (mayNotFit && random.nextInt(3) == 0) {
            version += random.nextBoolean() ? 1 : -1;
        } else if (mayNotFit && resource instanceof PlayerRecord player && random.nextBoolean()) {
            mutations.add(
                    new Mutation.RecordOutcome(player.getLastSequenceNumber() + random.nextInt(4), Outcome.SAVED));
        } else if (mayNotFit) {
            int containerKey = random.nextInt(5);
            Container container = resource.getContainer(containerKey);
            int slotIndex = container == null ? 0 : container.getSpec().slotCount() - random.nextInt(2);
            mutations.add(
                    random.nextInt(mutations.size() + 1),
                    new Mutation.SetSlot(containerKey, slotIndex, ItemStack.of(1, 1)));
        }
        return new ResourceDelta(
                resource.getId(), version, new FencingToken(1), new ResourceDelta.Cause(1, 1, 1, 1), mutations);
    }

    private static ResourceId selectResource(RandomGenerator random) {
        return RESOURCE_IDS.get(random.nextInt(RESOURCE_IDS.size()));
    }
}
