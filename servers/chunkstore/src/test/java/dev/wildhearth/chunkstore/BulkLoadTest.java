package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.cache.ChunkGenerator;
import dev.wildhearth.chunkstore.feed.LoadedChunks;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.store.BulkLoad;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.GenerationProgress;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkLoadTest {
    private static final int SIDE_CHUNKS = 12;
    private static final int CHUNK_BYTES = 20_000;
    private static final GenerationPlan PLAN = createPlan(CHUNK_BYTES);
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(9, 9);
    private static final int PARTITION = StoreCluster.WORLD.getPartition(CHUNK_ID);

    private final StoreCluster cluster = new StoreCluster(1);

    @Test
    void fillsEveryCopyAtOnePosition() {
        long earlierMarker = cluster.log.appendMarker();
        CompletableFuture<GenerationProgress> load = startLoad(PLAN);
        long previousPosition = -1;
        var markers = new ArrayList<Long>();
        while (!load.isDone()) {
            if (cluster.log.getPosition() > previousPosition) {
                previousPosition = cluster.log.appendMarker();
                markers.add(previousPosition);
            }
            cluster.simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(load.join().chunkCount()).isEqualTo(SIDE_CHUNKS * SIDE_CHUNKS);
        assertThat(exportImages(0, earlierMarker)).isEmpty();
        for (long marker : markers) {
            assertThat(exportImages(1, marker).keySet())
                    .isEqualTo(exportImages(0, marker).keySet());
        }
        for (int storeIndex = 0; storeIndex < 3; storeIndex++) {
            assertThat(exportImages(storeIndex, markers.getLast()).values())
                    .hasSize(SIDE_CHUNKS * SIDE_CHUNKS)
                    .allSatisfy(image -> assertThat(image.terrain().length + getPadding(image).length)
                            .isEqualTo(CHUNK_BYTES));
        }
    }

    @Test
    void skipsChunksThatWereWrittenOrLoaded() {
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetCustomData("sign", new byte[] {1}));
        cluster.awaitResult(startLoad(PLAN));
        var expectedWorld = cluster.exportWorld(cluster.stores.getFirst(), cluster.log.appendMarker());

        cluster.awaitResult(startLoad(createPlan(2 * CHUNK_BYTES)));

        assertThat(cluster.exportWorld(cluster.stores.getFirst(), cluster.log.appendMarker()))
                .isEqualTo(expectedWorld)
                .containsEntry(CHUNK_ID, StoreCluster.describeContents(cluster.log.copyResource(CHUNK_ID)));
    }

    @Test
    void editOfCachedChunkKeepsLoadedData() {
        cluster.awaitResult(cluster.readLatest(CHUNK_ID));
        cluster.log.appendLoadStep(
                PARTITION, new LoadStep(List.of(new LoadStep.Entry(CHUNK_ID, CHUNK_BYTES))), _ -> {});
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetCustomData("sign", new byte[] {1}));

        long marker = cluster.log.appendMarker();
        for (int storeIndex = 0; storeIndex < 3; storeIndex++) {
            assertThat(exportImages(storeIndex, marker)
                            .get(CHUNK_ID)
                            .toResource()
                            .getCustomData())
                    .containsOnlyKeys("sign", GenerationPlan.PADDING_KEY);
        }
    }

    @Test
    void copiesAgreeAfterRestartsDuringLoadAndRebuildFromPeer() {
        CompletableFuture<GenerationProgress> load = startLoad(PLAN);
        StoreCluster.Store restartedStore = cluster.stores.get(1);
        for (int delayMillis = 5; delayMillis < 200; delayMillis += 15) {
            cluster.commitRandomEdits(delayMillis);
            restartedStore.restartOn(restartedStore.rows);
        }
        cluster.awaitResult(load);
        cluster.flushAndTruncateLog();
        cluster.stores.get(2).restartOn(new MemoryRowStore());
        cluster.stores.get(2).waitUntilServing();

        long marker = cluster.log.appendMarker();
        var expectedWorld = cluster.exportWorld(cluster.stores.getFirst(), marker);
        assertThat(expectedWorld).hasSizeGreaterThanOrEqualTo(SIDE_CHUNKS * SIDE_CHUNKS);
        assertThat(cluster.exportWorld(restartedStore, marker)).isEqualTo(expectedWorld);
        assertThat(cluster.exportWorld(cluster.stores.get(2), marker)).isEqualTo(expectedWorld);
    }

    @Test
    void storeThatMissedLoadAndItsLogRecordsGetsLoadedData() {
        cluster.commitRandomEdits(20);
        cluster.flushAndTruncateLog();
        StoreCluster.Store absentStore = cluster.stores.get(2);
        absentStore.node.crash();
        cluster.log.appendLoadStep(
                PARTITION, new LoadStep(List.of(new LoadStep.Entry(ResourceId.ofChunk(10, 10), CHUNK_BYTES))), _ -> {});
        long position = cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 1));
        cluster.stores.subList(0, 2).forEach(store -> cluster.waitUntil(() -> store.getFlushedPosition() == position));
        cluster.log.truncateTo(position);

        absentStore.restartOn(absentStore.rows);
        absentStore.waitUntilServing();

        assertThat(getPadding(exportImages(2, cluster.log.appendMarker()).get(ResourceId.ofChunk(10, 10))))
                .isNotEmpty();
    }

    @Test
    void abbreviationIsSmallAndRevealsAnyChange() {
        ResourceImage image = LoadedChunks.createImage(
                new ChunkGenerator(StoreCluster.WORLD), new LoadStep.Entry(CHUNK_ID, CHUNK_BYTES));
        ResourceImage expected = abbreviateImage(image);
        assertThat(expected.getByteCount()).isLessThan(64);

        image.terrain()[100] ^= 1;
        assertThat(abbreviateImage(image).terrain()).isEqualTo(image.terrain());
        image.customData()[1000] ^= 1;
        assertThat(abbreviateImage(image).customData()).isNotEqualTo(expected.customData());
    }

    @Test
    void readsGenerationStateOfFirstFormat() {
        byte[] row = Codecs.derive(FirstState.class)
                .encode(new FirstState(
                        List.of(new FirstRegion(PLAN.regions().getFirst().rectangle(), CHUNK_BYTES)), 5, 6, 7));

        var expected = new GenerationState(PLAN, 5, 6, 7);
        assertThat(GenerationState.CODEC.decode(row)).isEqualTo(expected);
        assertThat(GenerationState.CODEC.decode(GenerationState.CODEC.encode(expected)))
                .isEqualTo(expected);
    }

    record FirstRegion(ChunkRectangle rectangle, int chunkBytes) {}

    record FirstState(List<FirstRegion> regions, long nextKey, long chunkCount, long byteCount) {}

    private static GenerationPlan createPlan(int chunkBytes) {
        return new GenerationPlan(
                List.of(new GenerationPlan.Region(new ChunkRectangle(0, 0, SIDE_CHUNKS, SIDE_CHUNKS), chunkBytes)));
    }

    private CompletableFuture<GenerationProgress> startLoad(GenerationPlan plan) {
        return new BulkLoad(cluster.log::appendLoadStep, cluster.admin, StoreCluster.WORLD, plan, _ -> {})
                .loadChunks(2);
    }

    private Map<ResourceId, ResourceImage> exportImages(int storeIndex, long marker) {
        var images = new TreeMap<ResourceId, ResourceImage>();
        for (int partition = 0; partition < StoreCluster.WORLD.partitionCount(); partition++) {
            cluster.awaitResult(cluster.admin.exportPartition(
                    cluster.stores.get(storeIndex).node.getId(),
                    partition,
                    marker,
                    image -> images.put(image.resourceId(), image)));
        }
        return images;
    }

    private static byte[] getPadding(ResourceImage image) {
        return image.toResource().getCustomValue(GenerationPlan.PADDING_KEY);
    }

    private static ResourceImage abbreviateImage(ResourceImage image) {
        return LoadedChunks.abbreviatePage(new StoreAdminProtocol.ExportPage(List.of(image), Optional.empty()))
                .images()
                .getFirst();
    }
}
