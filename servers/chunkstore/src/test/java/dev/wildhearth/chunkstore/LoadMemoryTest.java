package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoadMemoryTest {
    private static final int VALUE_BYTES = 1 << 20;

    private final StoreCluster cluster = new StoreCluster(1);
    private final StoreCluster.Store store = cluster.stores.getFirst();
    private final List<ResourceId> chunkIds =
            IntStream.range(0, 40).mapToObj(x -> ResourceId.ofChunk(x, 0)).toList();
    private final List<Integer> readSizes = new ArrayList<>();

    @BeforeEach
    void restartWithLargeChunks() {
        chunkIds.forEach(id -> cluster.log.commitEdit(id, new Mutation.SetCustomData("large", new byte[VALUE_BYTES])));
        cluster.flushAndTruncateLog();
        store.settings = ChunkStoreSettings.createDefaults(128 << 20, 1L << 30, 2);
        store.restartOn(recordReadSizes(store.rows, readSizes));
        store.waitUntilServing();
    }

    @Test
    void smallHeapLoadsLargeResourcesOneAtATime() {
        chunkIds.forEach(id -> cluster.log.commitEdit(id, new Mutation.SetCustomData("small", new byte[1])));
        cluster.flushAndTruncateLog();

        assertThat(readSizes)
                .filteredOn(size -> size > VALUE_BYTES)
                .hasSize(40)
                .allMatch(size -> size < 2 * VALUE_BYTES);
        cluster.assertMatchesLog(store);
    }

    @Test
    void blockEditsAndViewsReadNoCustomData() {
        cluster.clientView.setStores(0);
        chunkIds.forEach(id -> cluster.viewer.subscribe(id, 0));
        chunkIds.forEach(id -> cluster.log.commitEdit(id, new Mutation.SetBlock(0, 1)));
        cluster.flushAndTruncateLog();
        cluster.waitUntil(cluster.viewer::areAllCurrent);

        assertThat(readSizes).isNotEmpty().allMatch(size -> size < VALUE_BYTES);
        cluster.assertMatchesLog(store);
    }

    @Test
    void loadsOmittedCustomDataForLaterDeltaAndRead() {
        cluster.clientView.setStores(0);
        chunkIds.forEach(id -> cluster.log.commitEdit(id, new Mutation.SetBlock(0, 1)));
        cluster.flushAndTruncateLog();
        cluster.log.commitEdit(chunkIds.getFirst(), new Mutation.SetCustomData("small", new byte[1]));

        for (ResourceId id : chunkIds.subList(0, 2)) {
            assertThat(StoreCluster.describeContents(
                            cluster.awaitResult(cluster.readLatest(id)).toResource()))
                    .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(id)));
        }
        cluster.assertMatchesLog(store);
    }

    @Test
    void cachesOnlySizeOfCustomDataThatWorkerDoesNotNeed() {
        cluster.clientView.setStores(0);
        for (ResourceId id : chunkIds) {
            var reply = new CompletableFuture<ReadProtocol.Image>();
            cluster.reader.readImage(new ReadProtocol.ReadResource(id, false, false), 0, reply::complete);

            assertThat(cluster.awaitResult(reply).omittedBytes())
                    .isEqualTo(cluster.log.copyResource(id).getCustomDataBytes());
        }
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(store.getMetric("store_cache_bytes")).isBetween(1L, (long) VALUE_BYTES);
    }

    private static RowStore recordReadSizes(RowStore rows, List<Integer> readSizes) {
        return (RowStore) Proxy.newProxyInstance(
                RowStore.class.getClassLoader(), new Class<?>[] {RowStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(rows, arguments);
                    if (method.getName().equals("readValues") && result instanceof List<?> values) {
                        readSizes.add(values.stream()
                                .mapToInt(value -> ((byte[]) value).length)
                                .sum());
                    }
                    return result;
                });
    }
}
