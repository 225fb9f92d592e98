package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScrubTest {
    private static final long FILE_BYTES = 64 << 20;

    private final StoreCluster cluster = new StoreCluster(1);
    private final StoreCluster.Store store = cluster.stores.getFirst();
    private final List<Long> verifiedNumbers = new ArrayList<>();

    @Test
    void resumesAfterARestartAndThenWrapsAround() {
        RowStore rows = createStore(10);
        store.restartOn(rows);
        cluster.waitUntil(() -> verifiedNumbers.size() == 4);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        verifiedNumbers.clear();

        store.restartOn(rows);
        cluster.waitUntil(() -> verifiedNumbers.size() == 10);

        assertThat(verifiedNumbers).containsExactly(4L, 5L, 6L, 7L, 8L, 9L, 0L, 1L, 2L, 3L);
    }

    @Test
    void verifiesTwoTerabytesAtARateThatTakesHalfADay() {
        long fileCount = (2L << 40) / FILE_BYTES;
        store.restartOn(createStore(fileCount));

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat((long) verifiedNumbers.size()).isBetween(fileCount / (12 * 60), fileCount / (11 * 60));
    }

    @Test
    void reportsCopiesAsUnverifiedUntilFirstPassEnds() {
        store.restartOn(createStore(3));
        store.waitUntilServing();
        cluster.waitUntil(() -> verifiedNumbers.size() == 2);
        assertThat(store.server.countUnverifiedCopies()).isEqualTo(StoreCluster.WORLD.partitionCount());

        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(store.server.countUnverifiedCopies()).isZero();
    }

    /** Returns a store that lists {@code fileCount} files, and records which are verified. */
    private RowStore createStore(long fileCount) {
        var rows = new MemoryRowStore();
        return (RowStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RowStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("listDataFiles")) {
                        return LongStream.range(0, fileCount)
                                .mapToObj(number -> new RowStore.DataFile(number, FILE_BYTES))
                                .toList();
                    }
                    if (method.getName().equals("verifyDataFile")) {
                        verifiedNumbers.add(((RowStore.DataFile) arguments[0]).number());
                    }
                    try {
                        return method.invoke(rows, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
