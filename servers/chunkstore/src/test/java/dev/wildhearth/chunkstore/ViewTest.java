package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(90, 90);

    private final StoreCluster cluster = new StoreCluster(2);
    private final StoreCluster.Store preferredStore = cluster.stores.getFirst();
    private final CheckedViewer viewer = cluster.viewer;

    @Test
    void deltaWaitsForItsOwnSnapshotButNotForOthers() {
        ResourceId queuedChunkId = ResourceId.ofChunk(91, 91);
        viewer.subscribe(CHUNK_ID, 0);
        cluster.waitUntil(viewer::areAllCurrent);
        subscribeToChunks(1500);
        viewer.subscribe(queuedChunkId, 0);
        cluster.waitUntil(() -> viewer.snapshotCount > 10);

        cluster.log.commitEdit(queuedChunkId, new Mutation.SetBlock(1, 2));
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        cluster.waitUntil(() -> viewer.isCurrent(CHUNK_ID));

        assertThat(viewer.resources).doesNotContainKey(queuedChunkId);
        for (int index = 0; index < 500; index++) {
            cluster.log.commitEdit(queuedChunkId, new Mutation.SetBlock(1, index));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        cluster.waitUntil(viewer::areAllCurrent);
        assertThat(viewer.resources.get(queuedChunkId).getVersion()).isEqualTo(501);
    }

    @Test
    void changeOfStoreSendsSnapshotsOfChangedResourcesOnly() {
        subscribeToChunks(200);
        viewer.subscribe(CHUNK_ID, 0);
        cluster.commitRandomEdits(200);
        cluster.waitUntil(viewer::areAllCurrent);

        preferredStore.node.pause();
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        cluster.simulation.waitUntil(viewer::areAllCurrent, Duration.ofMillis(200));

        assertThat(viewer.snapshotCount).isEqualTo(201 + 1);
    }

    @Test
    void leavesLaggingStoreAndReturnsOnceItIsStable() {
        viewer.subscribe(CHUNK_ID, 0);
        cluster.waitUntil(() -> preferredStore.getMetric("store_subscriptions") == 1);

        preferredStore.feed.isStalled = true;
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        cluster.simulation.waitUntil(viewer::areAllCurrent, Duration.ofMillis(300));
        cluster.waitUntil(() -> preferredStore.getMetric("store_subscriptions") == 0);
        preferredStore.feed.isStalled = false;
        cluster.waitUntil(() -> preferredStore.getMetric("store_subscriptions") == 1);

        assertThat(viewer.snapshotCount).isEqualTo(2);
    }

    @Test
    void movesNoViewWhileStoresLagInTurn() {
        viewer.subscribe(CHUNK_ID, 0);
        runWithEdits(3000);

        for (int storeIndex : new int[] {1, 0, 2, 0, 1, 0}) {
            cluster.stores.get(storeIndex).feed.isStalled = true;
            runWithEdits(500);
            assertThat(preferredStore.getMetric("store_subscriptions")).isOne();
            cluster.stores.get(storeIndex).feed.isStalled = false;
            runWithEdits(500);
        }
    }

    @Test
    void leavesStalledStoreAlthoughAnotherHasStalledToo() {
        viewer.subscribe(CHUNK_ID, 0);
        cluster.stores.get(1).feed.isStalled = true;
        runWithEdits(500);

        preferredStore.feed.isStalled = true;
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));

        cluster.simulation.waitUntil(
                () -> cluster.stores.get(2).getMetric("store_subscriptions") == 1, Duration.ofMillis(1500));
    }

    /** Each partition has more subscriptions than move at once. */
    @Test
    void loginAndThenBusiestViewsLeaveSilentStoreFirst() {
        List<ResourceId> chunkIds = IntStream.range(0, 100 * 100)
                .mapToObj(index -> ResourceId.ofChunk(index % 100, index / 100))
                .toList();
        chunkIds.forEach(chunkId -> viewer.subscribeToEditedBlocks(chunkId, 0));
        cluster.waitUntil(viewer::areAllCurrent);
        ResourceId quietChunkId = findInPartition(chunkIds.stream(), 0);
        ResourceId busyChunkId = findInPartition(chunkIds.stream(), 2);
        ResourceId playerId = findInPartition(LongStream.range(1, 100).mapToObj(ResourceId::ofPlayer), 3);
        cluster.log.commitEdit(busyChunkId, new Mutation.SetBlock(1, 2));
        cluster.waitUntil(viewer::areAllCurrent);

        preferredStore.node.losePower();
        viewer.subscribe(playerId, 0);
        cluster.log.commitEdit(busyChunkId, new Mutation.SetBlock(1, 3));

        cluster.waitUntil(() -> viewer.isCurrent(playerId));
        assertThat(viewer.isCurrent(busyChunkId)).isFalse();
        cluster.waitUntil(() -> viewer.isCurrent(busyChunkId));
        assertThat(viewer.isCurrent(quietChunkId)).isFalse();
        cluster.waitUntil(viewer::areAllCurrent);
    }

    @Test
    void acceptsNothingOlderFromLaggingReplacement() {
        cluster.stores.subList(1, 3).forEach(store -> store.feed.isStalled = true);
        viewer.subscribe(CHUNK_ID, 0);
        cluster.waitUntil(viewer::areAllCurrent);
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        cluster.waitUntil(viewer::areAllCurrent);

        preferredStore.node.crash();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.stores.forEach(store -> store.feed.isStalled = false);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 3));
        cluster.waitUntil(viewer::areAllCurrent);

        assertThat(viewer.snapshotCount).isEqualTo(1);
    }

    @Test
    void unreachableMinPositionDelaysNoOtherSubscription() {
        viewer.subscribe(ResourceId.ofChunk(90, 91), Long.MAX_VALUE);
        viewer.subscribe(CHUNK_ID, 0);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(viewer.resources).containsOnlyKeys(CHUNK_ID);
    }

    @Test
    void offeredDeltaSkipsOnlyVersionsWithoutBlockChanges() {
        viewer.subscribeToBlocks(CHUNK_ID, 0);
        cluster.waitUntil(viewer::areAllCurrent);

        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetCustomData("key", new byte[1]));
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        viewer.offerLastDelta();
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(2, 2));
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(3, 2));
        viewer.offerLastDelta();

        assertThat(viewer.resources.get(CHUNK_ID).getVersion()).isEqualTo(2);
        cluster.waitUntil(viewer::areAllCurrent);
        assertThat(((Chunk) viewer.resources.get(CHUNK_ID)).getBlockChangeCount())
                .isEqualTo(3);
    }

    @Test
    void copyThatIsAheadOfTheStoresNeverReturnsToAnOlderVersion() {
        var random = new SplittableRandom(1);
        viewer.subscribe(CHUNK_ID, 0);
        int earlyDeltaCount = 0;
        for (int index = 0; index < 2000; index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(index, 777));
            Resource copy = viewer.resources.get(CHUNK_ID);
            long previousVersion = copy == null ? 0 : copy.getVersion();
            if (random.nextInt(10) > 0) {
                viewer.offerLastDelta();
            }
            earlyDeltaCount += copy != null && copy.getVersion() > previousVersion ? 1 : 0;
            if (random.nextInt(20) == 0) {
                cluster.stores.forEach(store -> store.feed.isStalled = random.nextInt(3) == 0);
            }
            if (random.nextInt(20) == 0) {
                viewer.subscribe(CHUNK_ID, 0);
            }
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(30)));
        }
        cluster.stores.forEach(store -> store.feed.isStalled = false);

        cluster.waitUntil(viewer::areAllCurrent);
        assertThat(IntStream.range(0, 2000).map(((Chunk) viewer.resources.get(CHUNK_ID))::getBlock))
                .containsOnly(777);
        assertThat(earlyDeltaCount).isGreaterThan(200);
    }

    private static ResourceId findInPartition(Stream<ResourceId> resourceIds, int partition) {
        return resourceIds
                .filter(resourceId -> StoreCluster.WORLD.getPartition(resourceId) == partition)
                .findFirst()
                .orElseThrow();
    }

    private void runWithEdits(int durationMillis) {
        for (int index = 0; index < durationMillis / 10; index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, index));
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
    }

    private void subscribeToChunks(int chunkCount) {
        IntStream.range(0, chunkCount)
                .forEach(index -> viewer.subscribe(ResourceId.ofChunk(index % 50, index / 50), 0));
    }
}
