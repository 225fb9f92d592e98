package dev.wildhearth.chunkstore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockSubscriptionTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(90, 90);
    private static final int CONTAINER_KEY = 5;

    private final StoreCluster cluster = new StoreCluster(2);
    private final CheckedViewer viewer = cluster.viewer;

    @BeforeEach
    void subscribeToChunkWithContainer() {
        long position = cluster.log.commitEdit(
                CHUNK_ID,
                new Mutation.SetBlock(1, 2),
                new Mutation.SetContainer(CONTAINER_KEY, Optional.of(new ContainerSpec(9, 64, 0))));
        viewer.subscribeToBlocks(CHUNK_ID, position);
        cluster.waitUntil(viewer::areAllCurrent);
    }

    @Test
    void omitsContainersAndDeltasWithoutBlocks() {
        assertThat(getChunk().getBlock(1)).isEqualTo(2);
        assertThat(getChunk().getContainer(CONTAINER_KEY)).isNull();

        commitItemCount(7);
        cluster.waitUntil(viewer::areAllCurrent);
        assertThat(getChunk().getVersion()).isEqualTo(1);

        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 3));
        cluster.waitUntil(viewer::areAllCurrent);
        assertThat(getChunk().getBlock(1)).isEqualTo(3);
        assertThat(getChunk().getVersion()).isEqualTo(3);
        assertThat(viewer.snapshotCount).isEqualTo(1);
    }

    @Test
    void resumesAtAnotherStoreWithoutSnapshotIfNoBlockChanged() {
        cluster.stores.getFirst().node.pause();
        commitItemCount(7);
        cluster.waitUntil(viewer::areAllCurrent);
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 3));
        cluster.waitUntil(viewer::areAllCurrent);

        assertThat(getChunk().getBlock(1)).isEqualTo(3);
        assertThat(viewer.snapshotCount).isEqualTo(1);
    }

    @Test
    void receivesBlockThatChangedDuringChangeOfStore() {
        cluster.stores.getFirst().node.pause();
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 3));
        commitItemCount(7);
        cluster.waitUntil(viewer::areAllCurrent);

        assertThat(getChunk().getBlock(1)).isEqualTo(3);
    }

    @Test
    void receivesEveryContainerChangeAfterFullSubscription() {
        commitItemCount(1);
        cluster.waitUntil(viewer::areAllCurrent);

        viewer.subscribe(CHUNK_ID, 0);
        for (int itemCount = 2; itemCount <= 40; itemCount++) {
            commitItemCount(itemCount);
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(itemCount, 99));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        commitItemCount(41);
        cluster.waitUntil(viewer::areAllCurrent);

        assertThat(requireNonNull(getChunk().getContainer(CONTAINER_KEY)).getSlot(0))
                .isEqualTo(ItemStack.of(1, 41));
        assertThat(IntStream.rangeClosed(2, 40).map(getChunk()::getBlock)).containsOnly(99);
        assertThat(viewer.snapshotCount).isEqualTo(2);
    }

    @Test
    void omitsSnapshotOnlyOfUneditedChunk() {
        ResourceId uneditedId = ResourceId.ofChunk(91, 90);
        viewer.unsubscribe(CHUNK_ID);
        viewer.subscribeToEditedBlocks(CHUNK_ID, cluster.log.getPosition());
        viewer.subscribeToEditedBlocks(uneditedId, cluster.log.getPosition());
        cluster.waitUntil(viewer::areAllCurrent);
        assertThat(getChunk().getBlock(1)).isEqualTo(2);

        cluster.stores.getFirst().node.pause();
        commitItemCount(7);
        cluster.waitUntil(viewer::areAllCurrent);
        cluster.log.commitEdit(uneditedId, new Mutation.SetBlock(1, 3));
        cluster.waitUntil(viewer::areAllCurrent);

        assertThat(requireNonNull(viewer.resources.get(uneditedId)).getVersion())
                .isEqualTo(1);
        assertThat(viewer.snapshotCount).isEqualTo(2);
    }

    private Chunk getChunk() {
        return (Chunk) requireNonNull(viewer.resources.get(CHUNK_ID));
    }

    private void commitItemCount(int itemCount) {
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetSlot(CONTAINER_KEY, 0, ItemStack.of(1, itemCount)));
    }
}
