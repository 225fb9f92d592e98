package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.fault.RowDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One store has wrong rows with valid checksums, and the log has evicted the fences that would expose them. */
class WrongRowTest {
    private static final Position CHEST = Town.CHESTS.getFirst();
    private static final ResourceId CHUNK_ID =
            TestCluster.toBlockPosition(CHEST).getChunkId();

    private final TestCluster cluster = new TestCluster(
            TestCluster.createSettings(Duration.ofSeconds(1), WorkerSettings.DEFAULTS.maxQueuedRequests()));
    private final WorldSettings world = cluster.servers.getSettings().world();
    private final ComparisonOperator operator = new ComparisonOperator(cluster.servers);
    private final List<ClusterNode> stores = cluster.listInitialStores(CHUNK_ID).stream()
            .map(cluster.servers::getNode)
            .toList();
    private final ClusterNode damagedStore = stores.getFirst();
    private final PlayerClient player =
            cluster.logIn(cluster.findPlayerOnOtherStores(cluster.listInitialStores(CHUNK_ID)));

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void missingRowOfOneCopyReachesNoEdit() {
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        leaveOnlyRevertedCopy(new MemoryRowStore());
        stores.get(1).ensureRunning();

        var _ = cluster.startEdit(player, Town.installChest(CHEST, 30, 0));
        cluster.runMillis(3000);
        stores.forEach(ClusterNode::ensureRunning);
        cluster.runMillis(10_000);

        assertThat(fetchStatus().describeStops()).isEmpty();
        assertThat(cluster.countItems(player, CHEST)).isEqualTo(5);
    }

    @Test
    void oldChestOfOneCopyYieldsNoItemTwice() {
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        cluster.runMillis(5000);
        MemoryRowStore olderRows = damagedStore.getRows().copy();
        cluster.saveEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(5)));
        leaveOnlyRevertedCopy(olderRows);
        stores.get(1).ensureRunning();

        CompletableFuture<EditResult> withdrawal =
                cluster.startEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(5)));
        cluster.runMillis(3000);
        stores.forEach(ClusterNode::ensureRunning);

        assertThat(cluster.waitForResult(withdrawal).isSaved()).isFalse();
        cluster.waitUntil(() -> cluster.servers.sumMetric("store_outvoted_copies_total") > 0);
        cluster.assertInvariantsHold();
    }

    private void leaveOnlyRevertedCopy(MemoryRowStore olderRows) {
        cluster.runMillis(5000);
        cluster.servers.waitUntil(() -> fetchStatus().fenceEntryCount() == 0, () -> "fence entries are not evicted");
        stores.forEach(ClusterNode::losePower);
        new RowDamage(damagedStore, world).revertRows(world.getPartition(CHUNK_ID), olderRows, () -> true);
        damagedStore.ensureRunning();
    }

    private LogStatus fetchStatus() {
        return cluster.fetchLogStatus(operator);
    }
}
