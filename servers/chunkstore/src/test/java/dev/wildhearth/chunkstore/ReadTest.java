package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(3, 4);
    private static final Duration FAILOVER_LIMIT = Duration.ofMillis(40);

    private final StoreCluster cluster = new StoreCluster(1);
    private final StoreCluster.Store preferredStore = cluster.stores.getFirst();

    @Test
    void readsUnwrittenChunkFromGeneratorInOwnZone() {
        ResourceImage image = cluster.awaitResult(cluster.readLatest(CHUNK_ID));

        assertThat(image.state()).isEmpty();
        assertThat(image.terrain()).isEqualTo(StoreCluster.generateTerrain(CHUNK_ID));
        assertThat(cluster.stores)
                .map(store -> store.getMetric("store_reads_total"))
                .startsWith(1L)
                .containsExactlyInAnyOrder(1L, 1L, 0L, 0L);
    }

    @Test
    void waitsUntilMajorityReachesMinPosition() {
        cluster.stores.forEach(store -> store.feed.isStalled = true);
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        assertThat(cluster.simulation.runUntil(read::isDone, Duration.ofSeconds(3)))
                .isFalse();

        cluster.stores.subList(1, 3).forEach(store -> store.feed.isStalled = false);

        assertThat(((Chunk) cluster.awaitResult(read).toResource()).getBlock(1)).isEqualTo(2);
    }

    @Test
    void failsOverFromKilledStore() {
        assertFailover(preferredStore.node::crash);
    }

    @Test
    void failsOverFromPausedStore() {
        assertFailover(preferredStore.node::pause);
    }

    @Test
    void failsOverFromLaggingStoreAndThenAvoidsIt() {
        assertFailover(() -> preferredStore.feed.isStalled = true);
        cluster.awaitResult(cluster.readLatest(CHUNK_ID));

        assertThat(preferredStore.getMetric("store_reads_total")).isEqualTo(1);
    }

    @Test
    void returnsReadsToRestartedStoreGradually() {
        cluster.simulation.runFor(Duration.ofSeconds(40));
        preferredStore.restartOn(preferredStore.rows);

        long earlyCount = countPreferredReadsAfter(Duration.ofSeconds(5));
        long intermediateCount = countPreferredReadsAfter(Duration.ofSeconds(15));
        long finalCount = countPreferredReadsAfter(Duration.ofSeconds(20));

        assertThat(earlyCount).isZero();
        assertThat(intermediateCount).isStrictlyBetween(0L, finalCount);
    }

    @Test
    void answersBurstWithinCacheLimit() {
        var reads = IntStream.rangeClosed(1, 2000)
                .mapToObj(id -> cluster.readLatest(ResourceId.ofPlayer(id)))
                .toList();
        reads.forEach(cluster::awaitResult);
        cluster.waitUntil(() -> preferredStore.getMetric("store_cache_bytes") > 0);

        assertThat(preferredStore.getMetric("store_cache_bytes"))
                .isLessThanOrEqualTo(StoreCluster.SETTINGS.cacheBytes());
    }

    @Test
    void reportsMachinesAfterRestartAndOnChange() {
        var schedule = new Machine.Schedule(4, 1);
        cluster.log.commitEdit(
                CHUNK_ID, new Mutation.SetMachine(9, Optional.of(new Machine(1, "test", schedule, new byte[0]))));
        cluster.flushAndTruncateLog();
        cluster.stores.forEach(store -> store.restartOn(store.rows));
        var listings = new ArrayList<List<MachineIndex.Entry>>();

        cluster.reader.watchAreas((areaId, position) -> cluster.reader.listMachines(
                areaId,
                List.of(),
                position,
                listing -> listings.add(listing.changedChunks().stream()
                        .flatMap(chunk -> chunk.entries().stream())
                        .toList())));
        cluster.waitUntil(() -> !listings.isEmpty());
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetMachine(9, Optional.empty()));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(listings).containsExactly(List.of(new MachineIndex.Entry(CHUNK_ID, 9, schedule)), List.of());
    }

    @Test
    void spreadsMachineNotificationsOfRestartedStore() {
        var machine = new Machine(1, "test", new Machine.Schedule(4, 1), new byte[0]);
        int areaCount = 4;
        for (int index = 0; index < areaCount; index++) {
            cluster.log.commitEdit(
                    ResourceId.ofChunk(8 * (index % 2), 8 * (index / 2)),
                    new Mutation.SetMachine(9, Optional.of(machine)));
        }
        cluster.flushAndTruncateLog();
        var notificationNanos = new ArrayList<Long>();
        cluster.reader.watchAreas((_, _) -> notificationNanos.add(cluster.simulation.getNowNanos()));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        notificationNanos.clear();

        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        preferredStore.restartOn(preferredStore.rows);
        cluster.waitUntil(() -> notificationNanos.size() == areaCount);

        assertThat(Duration.ofNanos(notificationNanos.getLast() - notificationNanos.getFirst()))
                .isGreaterThanOrEqualTo(Duration.ofMillis(100));
    }

    @Test
    void notifiesManyWatchersLessOften() {
        var notifiedPositions = new ArrayList<Long>();
        int watcherCount = 100;
        for (int index = 1; index <= watcherCount; index++) {
            new StoreReadClient(
                            cluster.simulation
                                    .addNode(new NodeId(Role.WORKER, index))
                                    .start(),
                            StoreCluster.WORLD,
                            new MutablePartitionView(0))
                    .watchAreas((_, position) -> notifiedPositions.add(position));
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));

        for (int period = 1; period <= 100; period++) {
            var machine = new Machine(1, "test", new Machine.Schedule(period, 0), new byte[0]);
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetMachine(9, Optional.of(machine)));
            cluster.simulation.runFor(Duration.ofMillis(10));
        }

        assertThat(notifiedPositions.size() / watcherCount).isBetween(5, 33);
    }

    private long countPreferredReadsAfter(Duration delay) {
        cluster.simulation.runFor(delay);
        long initialCount = preferredStore.getMetric("store_reads_total");
        IntStream.rangeClosed(1, 50).forEach(id -> cluster.awaitResult(cluster.readLatest(ResourceId.ofPlayer(id))));
        return preferredStore.getMetric("store_reads_total") - initialCount;
    }

    private void assertFailover(Runnable fault) {
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        fault.run();

        assertThat(cluster.simulation.runUntil(read::isDone, FAILOVER_LIMIT)).isTrue();
    }
}
