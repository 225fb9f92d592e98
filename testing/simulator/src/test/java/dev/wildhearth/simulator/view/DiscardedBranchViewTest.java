package dev.wildhearth.simulator.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.fault.RowDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator chooses a copy that lacks a chunk's only edit, and another edit then takes the same version. */
class DiscardedBranchViewTest {
    private static final Position DISCARDED_CHEST = Town.CHESTS.getFirst();
    private static final Position LATER_CHEST =
            DISCARDED_CHEST.toBuilder().setY(DISCARDED_CHEST.getY() + 1).build();

    private final TestCluster cluster = new TestCluster();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesChunkThatGotNoUpdatesDuringTheChoice(boolean isDisconnected) {
        PlayerClient viewer = cluster.logIn(1);
        PlayerClient editor = cluster.logIn(2);
        ResourceId chunkId = TestCluster.toBlockPosition(DISCARDED_CHEST).getChunkId();
        ClusterNode store =
                cluster.servers.getNode(cluster.listInitialStores(chunkId).getFirst());
        cluster.runMillis(10_000);
        MemoryRowStore oldRows = store.getRows().copy();
        cluster.saveEdit(editor, Town.installChest(DISCARDED_CHEST, 1, 0));
        cluster.runMillis(500);
        if (isDisconnected) {
            cluster.simulation.getNetwork().isolateNode(viewer.getHostId());
        } else {
            // The chunk stays in the margin of the view.
            viewer.getSdk()
                    .moveTo(DISCARDED_CHEST.toBuilder()
                            .setX(DISCARDED_CHEST.getX() + 2 * BlockPosition.CHUNK_SIDE)
                            .build());
        }
        cluster.runMillis(40_000);
        assertThat(viewer.getView().getBlock(DISCARDED_CHEST).orElseThrow()).isNotEqualTo(NaturalBlocks.AIR);

        WorldSettings world = cluster.servers.getSettings().world();
        int partition = world.getPartition(chunkId);
        store.losePower();
        new RowDamage(store, world).revertRows(partition, oldRows, () -> true);
        store.ensureRunning();
        new ComparisonOperator(cluster.servers).getLog().chooseBranch(partition, store.getId(), _ -> {});
        cluster.runMillis(10_000);
        cluster.saveEdit(cluster.logIn(3), Town.installChest(LATER_CHEST, 1, 0));
        cluster.simulation.getNetwork().heal();
        viewer.getSdk().moveTo(DISCARDED_CHEST);
        cluster.runMillis(20_000);

        assertThat(viewer.getView().getBlock(DISCARDED_CHEST)).hasValue(NaturalBlocks.AIR);
        assertThat(viewer.getView().getBlock(LATER_CHEST).orElseThrow()).isNotEqualTo(NaturalBlocks.AIR);
    }
}
