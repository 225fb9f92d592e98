package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store whose chunks are together eight times the size of its cache. */
class MemoryBoundTest {
    private static final int VALUE_BYTES = 1 << 20;
    private static final long CACHE_BYTES = 8 << 20;

    private final StoreCluster cluster = new StoreCluster(1);
    private final StoreCluster.Store store = cluster.stores.getFirst();
    private final List<ResourceId> chunkIds =
            IntStream.range(0, 64).mapToObj(x -> ResourceId.ofChunk(x, 0)).toList();

    @BeforeEach
    void storeLargeChunks() {
        for (StoreCluster.Store other : cluster.stores) {
            other.settings = new ChunkStoreSettings(
                    CACHE_BYTES, 32 << 20, Duration.ofMillis(600), 8, 1 << 30, Duration.ofHours(1), 1 << 20, 2);
            other.restartOn(other.rows);
        }
        editChunks(new Mutation.SetCustomData("large", new byte[VALUE_BYTES]));
        cluster.flushAndTruncateLog();
        store.restartOn(store.rows);
        store.waitUntilServing();
    }

    @Test
    void bulkLoadPinsNoChunkThatItSkips() {
        store.restartOn(interceptCalls(store.rows, "ingestFile", _ -> {
            throw new IOException("the step stays in progress");
        }));
        var step = new LoadStep(IntStream.range(0, 2 * chunkIds.size())
                .mapToObj(index -> ResourceId.ofChunk(index / 2, index % 2))
                .sorted()
                .map(id -> new LoadStep.Entry(id, 10_000))
                .toList());

        cluster.log.appendLoadStep(StoreCluster.WORLD.getPartition(chunkIds.getFirst()), step, _ -> {});
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(store.getMetric("store_write_failures_total")).isPositive();
        assertThat(store.getMetric("store_cache_bytes")).isLessThan(VALUE_BYTES);
    }

    /** The disk completes 20 writes per second. That suffices for the feed, whose flushes combine records. */
    @Test
    void replayOvertakesContinuousLargeEdits() {
        store.node.getDisk().setSyncDelay(Duration.ofMillis(50));
        store.restartOn(interceptCalls(
                store.rows, "writeChanges", _ -> store.node.getDisk().syncDirectory()));
        editFirstChunk(50, false);
        assertThat(store.getFlushedPosition()).isGreaterThan(cluster.log.getPosition() - 30);
        store.node.crash();
        editFirstChunk(50, true);

        store.restartOn(store.rows);
        editFirstChunk(300, true);

        assertThat(store.server.getState()).as("state of the replaying store").isEqualTo(Server.State.SERVING);
        assertThat(store.getMetric("store_replayed_records_total")).isPositive();
        cluster.assertMatchesLog(store);
    }

    @Test
    void replayOfSmallEditsWritesWithinBudget() {
        store.node.crash();
        editChunks(new Mutation.SetCustomData("small", new byte[1]));
        cluster.stores
                .subList(1, 3)
                .forEach(peer -> cluster.waitUntil(() -> peer.getFlushedPosition() == cluster.log.getPosition()));
        cluster.log.truncateTo(cluster.log.getPosition());
        var writeSizes = new ArrayList<Long>();

        store.restartOn(interceptCalls(
                store.rows,
                "writeChanges",
                arguments -> writeSizes.add(((List<?>) arguments[0])
                        .stream()
                                .mapToLong(change -> ((RowChange) change).getValueBytes())
                                .sum())));

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric("store_replayed_records_total")).isEqualTo(chunkIds.size());
        assertThat(writeSizes).allMatch(size -> size < 2 * VALUE_BYTES);
    }

    @Test
    void queuedEditsPinNoChunksDuringWriteErrors() {
        store.getMemoryRows().setFull(true);

        editChunks(new Mutation.SetCustomData("small", new byte[1]));

        assertBoundedUntilWritesSucceed();
    }

    @Test
    void customDataOfUnflushedChunksCountsForEdits() {
        store.getMemoryRows().setFull(true);
        editChunks(new Mutation.SetBlock(0, 1));
        cluster.simulation.runFor(Duration.ofMillis(100));

        editChunks(new Mutation.SetCustomData("small", new byte[1]));

        assertBoundedUntilWritesSucceed();
    }

    @Test
    void customDataOfUnflushedChunksCountsForReads() {
        cluster.clientView.setStores(0);
        store.getMemoryRows().setFull(true);
        editChunks(new Mutation.SetBlock(0, 1));

        var reads = chunkIds.stream().map(cluster::readLatest).toList();

        assertBoundedUntilWritesSucceed();
        reads.forEach(read ->
                assertThat(cluster.awaitResult(read).customData().length).isGreaterThan(VALUE_BYTES));
    }

    private void assertBoundedUntilWritesSucceed() {
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(store.getMetric("store_cache_bytes")).isLessThan(2 * CACHE_BYTES);
        store.getMemoryRows().setFull(false);
        cluster.assertMatchesLog(store);
    }

    private void editChunks(Mutation mutation) {
        chunkIds.forEach(id -> cluster.log.commitEdit(id, mutation));
    }

    private interface Interceptor {
        void onCall(Object[] arguments) throws IOException;
    }

    /** Commits 25 edits per second. The log keeps the last 40 if {@code truncatesLog}. */
    private void editFirstChunk(int editCount, boolean truncatesLog) {
        for (int count = 0; count < editCount; count++) {
            cluster.log.commitEdit(
                    chunkIds.getFirst(), new Mutation.SetCustomData("changing", new byte[20_000 + count]));
            cluster.simulation.runFor(Duration.ofMillis(40));
            if (truncatesLog) {
                cluster.log.truncateTo(cluster.log.getPosition() - 40);
            }
        }
    }

    private static RowStore interceptCalls(RowStore rows, String methodName, Interceptor interceptor) {
        return (RowStore) Proxy.newProxyInstance(
                RowStore.class.getClassLoader(), new Class<?>[] {RowStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals(methodName)) {
                        interceptor.onCall(arguments);
                    }
                    return method.invoke(rows, arguments);
                });
    }
}
