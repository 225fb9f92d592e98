package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class RandomFaultTest {
    /** Store 2 may crash but keeps its disk, and the log is truncated to what it reports as flushed. */
    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void readsViewsAndCopiesMatchLog(@ForAll long seed) {
        var cluster = new StoreCluster(seed);
        RandomGenerator random = cluster.simulation.getRandom();
        var oldDisks = new ArrayList<>(List.of(new MemoryRowStore(), new MemoryRowStore()));
        var reads = new ArrayList<CompletableFuture<ResourceImage>>();

        for (int step = 0; step < 400; step++) {
            cluster.commitRandomEdits(8);
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(20)));
            reads.add(cluster.readLatest(RandomEdits.selectResource(random)));
            cluster.viewer.unsubscribe(RandomEdits.selectResource(random));
            cluster.viewer.subscribe(
                    RandomEdits.selectResource(random), random.nextBoolean() ? 0 : cluster.log.getPosition());
            cluster.log.truncateTo(cluster.stores.get(2).getFlushedPosition());
            if (random.nextInt(6) == 0) {
                injectFault(cluster, oldDisks, random);
            }
        }

        cluster.stores.forEach(RandomFaultTest::clearFaults);
        cluster.commitRandomEdits(1000);
        reads.forEach(cluster::awaitResult);
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        // A viewer does not receive a chunk's custom data, which is the last part of the description.
        cluster.viewer.resources.forEach((id, resource) -> assertThat(
                        StoreCluster.describeContents(resource).subList(0, 2))
                .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(id))
                        .subList(0, 2)));
        cluster.stores.subList(0, 3).forEach(cluster::assertMatchesLog);
    }

    private static void injectFault(StoreCluster cluster, List<MemoryRowStore> oldDisks, RandomGenerator random) {
        int index = random.nextInt(3);
        StoreCluster.Store store = cluster.stores.get(index);
        clearFaults(store);
        switch (random.nextInt(index == 2 ? 7 : 11)) {
            case 0 -> store.restartOn(store.rows);
            case 1 -> store.node.pause();
            case 2 -> store.feed.isStalled = true;
            case 3 -> store.getMemoryRows().setFull(true);
            case 4 -> cluster.simulation.getNetwork().resetConnections(store.node.getId());
            case 5 -> cluster.log.appendMarker();
            case 6 -> store.view.setStores(3);
            case 7 -> store.restartOn(new MemoryRowStore());
            case 8 -> oldDisks.set(index, store.getMemoryRows().copy());
            case 9 -> store.restartOn(oldDisks.get(index).copy());
            default -> store.getMemoryRows().corrupt();
        }
    }

    private static void clearFaults(StoreCluster.Store store) {
        store.node.resume();
        store.feed.isStalled = false;
        store.getMemoryRows().setFull(false);
        store.view.setStores(0, 1, 2);
    }
}
