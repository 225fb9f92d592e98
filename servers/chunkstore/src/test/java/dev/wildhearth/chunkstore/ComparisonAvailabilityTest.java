package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.StoreCluster.Store;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.integrity.ComparisonService;
import dev.wildhearth.cluster.store.ComparisonProgress.Result;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A comparison takes no intact copy out of service, and ends however slowly the stores hash. */
class ComparisonAvailabilityTest {
    private static final int PARTITION_COUNT = StoreCluster.WORLD.partitionCount();

    private final StoreCluster cluster = new StoreCluster(1);
    private final List<Store> stores = cluster.stores.subList(0, 3);

    /** As in a rolling restart, each store has compacted other chunks under the old setting. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesCopiesThatDifferOnlyInTheirEncoding(boolean isRoutine) throws IOException {
        for (int storeIndex = 0; storeIndex < stores.size(); storeIndex++) {
            Store store = stores.get(storeIndex);
            store.settings = ChunkStoreSettings.createDefaults(64 << 20, 1L << 30, 2);
            store.restartOn(store.rows);
            store.waitUntilServing();
            for (int chunkX = 0; chunkX < 100; chunkX += 5) {
                editChunk(ResourceId.ofChunk(chunkX, 20 * storeIndex), 20);
            }
            cluster.simulation.runFor(Duration.ofSeconds(20));
        }
        cluster.flushAndTruncateLog();
        long position = cluster.log.getPosition();

        for (Store store : isRoutine ? stores : List.<Store>of()) {
            long overdueMillis =
                    store.node.getContext().loop().getWallClockMillis() - ComparisonService.INTERVAL.toMillis();
            store.rows.writeChanges(IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(CopyStatus.createVerified(0, 0, overdueMillis)::toChange)
                    .toList());
            store.restartOn(store.rows);
            store.waitUntilServing();
        }
        if (!isRoutine) {
            IntStream.range(0, PARTITION_COUNT).forEach(stores.getFirst().feed.mismatchListener);
        }

        long endNanos =
                cluster.simulation.getNowNanos() + Duration.ofSeconds(10).toNanos();
        cluster.waitUntil(() -> {
            assertThat(stores).allMatch(store -> store.server.getState() == Server.State.SERVING, "serves");
            return cluster.simulation.getNowNanos() >= endNanos;
        });
        for (Store store : stores) {
            assertThat(store.getMetric("store_comparisons_total")).isGreaterThan(PARTITION_COUNT);
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                assertThat(CopyStatus.readFrom(store.rows, partition).comparedPosition())
                        .isGreaterThan(position);
            }
        }
    }

    /** The pages of four partitions wait for one thread, so the last waits longer than a round may stall. */
    @Test
    void endsRoundsThatWaitBehindOtherRounds() {
        ComparisonTest.writeResources(cluster);
        for (Store store : stores) {
            store.loopDecorator = loop -> slowDownHashing(loop, Duration.ofSeconds(12));
            store.restartOn(store.rows);
            store.waitUntilServing();
        }

        assertThat(ComparisonTest.compareCopies(cluster).countPartitions(Result.MATCHED))
                .isEqualTo(PARTITION_COUNT);
    }

    private void editChunk(ResourceId chunkId, int blockCount) {
        cluster.log.commitEdit(
                chunkId,
                IntStream.range(0, blockCount)
                        .mapToObj(index -> new Mutation.SetBlock(index, 7))
                        .toArray(Mutation[]::new));
    }

    /** Returns a loop whose hashing executors share one thread, on which each task takes {@code taskDuration}. */
    private static EventLoop slowDownHashing(EventLoop loop, Duration taskDuration) {
        var executor = new BlockingExecutor() {
            private final BlockingExecutor delegate = loop.createBackgroundExecutor("hashing");
            private long idleNanos;

            @Override
            public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
                idleNanos = Math.max(idleNanos, loop.getMonotonicNanos()) + taskDuration.toNanos();
                loop.schedule(
                        Duration.ofNanos(idleNanos - loop.getMonotonicNanos()),
                        () -> delegate.submit(task, onSuccess, onFailure));
            }
        };
        return (EventLoop) Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) -> method.getName().equals("createBackgroundExecutor")
                                && arguments[0].toString().startsWith("store-compare")
                        ? executor
                        : method.invoke(loop, arguments));
    }
}
