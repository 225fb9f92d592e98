package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadMemoryTest {
    private static final int VALUE_BYTES = 1 << 20;

    @Test
    void smallHeapLoadsLargeResourcesOneAtATime() {
        var cluster = new StoreCluster(1);
        StoreCluster.Store store = cluster.stores.getFirst();
        List<ResourceId> chunkIds =
                IntStream.range(0, 40).mapToObj(x -> ResourceId.ofChunk(x, 0)).toList();
        chunkIds.forEach(id -> cluster.log.commitEdit(id, new Mutation.SetCustomData("large", new byte[VALUE_BYTES])));
        cluster.flushAndTruncateLog();
        var readSizes = new ArrayList<Integer>();
        store.settings = ChunkStoreSettings.createDefaults(128 << 20, 1L << 30, 2);
        store.restartOn(recordReadSizes(store.rows, readSizes));

        chunkIds.forEach(id -> cluster.log.commitEdit(id, new Mutation.SetBlock(0, 1)));
        cluster.flushAndTruncateLog();

        assertThat(readSizes)
                .filteredOn(size -> size > VALUE_BYTES)
                .hasSize(40)
                .allMatch(size -> size < 2 * VALUE_BYTES);
        cluster.assertMatchesLog(store);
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
