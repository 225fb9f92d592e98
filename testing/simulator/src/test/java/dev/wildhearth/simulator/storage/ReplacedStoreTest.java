package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.RowDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two stores are down, and one of them is replaced by a copy of the third, which has a wrong row. */
class ReplacedStoreTest {
    private static final Position CHEST = Town.CHESTS.getFirst();
    private static final Action WITHDRAWAL = Actions.exchangeItems(CHEST, null, TestCluster.createStone(1));

    /** When the replaced store returns, relative to the other intact one. */
    enum ReturnOrder {
        BEFORE_DISPUTE,
        AFTER_DISPUTE
    }

    private final TestCluster cluster = new TestCluster(SimulationSettings.DEFAULTS.withCommitLog(
            new CommitLogSettings(64 << 10, Duration.ofSeconds(3), CommitLogSettings.DEFAULTS.maxConcurrentMoves())));
    private final WorldSettings world = cluster.servers.getSettings().world();
    private final int partition =
            world.getPartition(TestCluster.toBlockPosition(CHEST).getChunkId());
    private final ComparisonOperator operator = new ComparisonOperator(cluster.servers);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void replacedStoreDecidesDisputeWithoutOperator(ReturnOrder order) {
        PlayerClient player = cluster.logIn(1);
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        cluster.runMillis(5000);
        List<ClusterNode> stores = listServingStores();
        ClusterNode wrongStore = stores.getFirst();
        stores.forEach(ClusterNode::losePower);
        new RowDamage(wrongStore, world).forgePlayer(partition);
        wrongStore.ensureRunning();
        cluster.servers.waitUntil(() -> !listServingStores().containsAll(stores), () -> "no store is replaced");
        cluster.saveEdit(player, WITHDRAWAL);
        cluster.runMillis(5000);
        List<ClusterNode> newStores = listServingStores();
        ClusterNode replacedStore = newStores.contains(stores.get(1)) ? stores.get(2) : stores.get(1);

        if (order == ReturnOrder.BEFORE_DISPUTE) {
            replacedStore.ensureRunning();
            cluster.runMillis(2000);
            newStores.forEach(ClusterNode::ensureRunning);
        } else {
            newStores.forEach(ClusterNode::ensureRunning);
            cluster.servers.waitUntil(() -> !fetchStatus().stoppedPartitions().isEmpty(), () -> "no partition stops");
            replacedStore.ensureRunning();
        }

        cluster.servers.waitUntil(
                () -> cluster.servers.sumMetric("store_outvoted_copies_total") == 2,
                () -> "the two wrong copies are not outvoted");
        cluster.servers.waitUntilReplicated();
        cluster.saveEdit(player, WITHDRAWAL);
        assertThat(cluster.countItems(player, CHEST)).isEqualTo(3);
        cluster.assertInvariantsHold();
    }

    private List<ClusterNode> listServingStores() {
        return fetchStatus().partitionMap().assignments().get(partition).servingStores().stream()
                .map(cluster.servers::getNode)
                .toList();
    }

    private LogStatus fetchStatus() {
        return cluster.fetchLogStatus(operator);
    }
}
