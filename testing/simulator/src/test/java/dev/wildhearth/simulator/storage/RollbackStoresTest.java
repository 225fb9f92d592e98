package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.cluster.log.RecoveryState;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.recovery.LogRollbackTest;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stores' part in an accepted rollback of the commit log. */
class RollbackStoresTest {
    private static final Position CHEST = Town.CHESTS.getFirst();

    @Test
    void replacesReturningCopyOfLostHistory() throws IOException {
        assertReturningCopyIsReplaced(false, 1);
    }

    @Test
    void replacesReturningCopyWhoseEditThePeersHadNotFlushed() throws IOException {
        assertReturningCopyIsReplaced(true, 1);
    }

    /** The second rollback loses the log's record of the first. */
    @Test
    void replacesReturningCopyAfterSecondRollback() throws IOException {
        assertReturningCopyIsReplaced(true, 2);
    }

    @Test
    void servesCorrectCopiesThatReturnAfterSecondRollback() throws IOException {
        try (var cluster = new TestCluster()) {
            var history = new TwoRollbacks(cluster, 0);

            history.restoreStores(history.correctDisks);

            assertThat(cluster.servers.sumMetric("store_damaged_copies_total")).isZero();
            history.assertChestHasNoDiscardedEdit();
        }
    }

    /** The two copies agree, and must not outvote the third. */
    @ParameterizedTest
    @ValueSource(ints = {0, RecoveryState.MAX_INCARNATION_COUNT + 1})
    void replacesTwoReturningCopiesAfterSecondRollback(int leaderChangeCount) throws IOException {
        try (var cluster = new TestCluster()) {
            var history = new TwoRollbacks(cluster, leaderChangeCount);

            history.restoreStores(history.discardedDisks);

            history.assertChestHasNoDiscardedEdit();
            assertThat(cluster.servers.sumMetric("store_damaged_copies_total")).isPositive();
        }
    }

    /** No node of the second rollback knows of the first, so both continue from the same position. */
    @Test
    @KnownBug(id = "store-34", failure = "reassigned_position")
    void replacesReturningCopyFromBetweenTwoRollbacksToSameDisks() throws IOException {
        try (var cluster = new TestCluster()) {
            cluster.saveEdit(cluster.logIn(1), Town.installChest(CHEST, 5, 0));
            cluster.runMillis(10_000);
            var initialDisks = new DiskDamage(cluster.servers);
            rollBackLogAndStores(cluster, initialDisks);
            cluster.saveEdit(cluster.logIn(2), Actions.exchangeItems(CHEST, null, TestCluster.createStone(1)));
            cluster.runMillis(10_000);
            var discardedDisks = new DiskDamage(cluster.servers);
            ClusterNode store = cluster.servers.getNodes(Role.CHUNKSTORE).getFirst();
            var imageWithWitness = store.getMachine().getDisk().copyImage();
            rollBackLogAndStores(cluster, initialDisks);
            PlayerClient player = cluster.logIn(3);
            for (int count = 0; count < 100; count++) {
                cluster.saveEdit(player, Town.changeAllChunks());
            }

            discardedDisks.rollBackDisk(store);
            store.getMachine().getDisk().restoreImage(imageWithWitness);
            store.ensureRunning();
            cluster.runMillis(5000);

            cluster.servers.waitUntilReplicated();
            assertThat(cluster.countItems(player, CHEST)).isEqualTo(5);
        }
    }

    private static void rollBackLogAndStores(TestCluster cluster, DiskDamage disks) throws IOException {
        cluster.servers.getNodes().forEach(ClusterNode::losePower);
        cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
        cluster.servers.getNodes(Role.CHUNKSTORE).forEach(store -> LogRollbackTest.rollBackWithWitness(disks, store));
        LogRollbackTest.acceptRollback(cluster, true);
        cluster.servers.waitUntilReplicated();
    }

    /** The first rollback discards an edit of {@link #CHEST}, and the second loses the log's record of the first. */
    private static final class TwoRollbacks {
        final DiskDamage correctDisks;
        final DiskDamage discardedDisks;
        private final TestCluster cluster;
        private final List<ClusterNode> stores;

        TwoRollbacks(TestCluster cluster, int leaderChangeCount) throws IOException {
            this.cluster = cluster;
            stores = cluster
                    .listInitialStores(TestCluster.toBlockPosition(CHEST).getChunkId())
                    .stream()
                    .map(cluster.servers::getNode)
                    .toList();
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
            cluster.saveEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(1)));
            cluster.runMillis(10_000);
            correctDisks = new DiskDamage(cluster.servers);
            cluster.saveEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(1)));
            cluster.runMillis(10_000);
            discardedDisks = new DiskDamage(cluster.servers);
            player.getSdk().close();
            cluster.servers.getNodes(Role.CHUNKSTORE).forEach(correctDisks::rollBackDisk);
            rollBackLog();
            for (int count = 0; count < leaderChangeCount; count++) {
                ClusterNode leader = cluster.findLeader(Role.COMMITLOG);
                leader.crashProcess();
                leader.ensureRunning();
                cluster.waitUntil(leader::isServing);
                LogRollbackTest.appendMarker(cluster, new ComparisonOperator(cluster.servers).getLog());
            }
            cluster.runMillis(10_000);
            rollBackLog();
        }

        /** Starts two of the chest's three stores on {@code disks}. */
        void restoreStores(DiskDamage disks) {
            stores.subList(0, 2).forEach(disks::rollBackDisk);
            stores.forEach(ClusterNode::ensureRunning);
            cluster.runMillis(5000);
            cluster.servers.waitUntilReplicated();
        }

        void assertChestHasNoDiscardedEdit() {
            stores.getLast().crashProcess();
            assertThat(cluster.countItems(cluster.logIn(2), CHEST)).isEqualTo(4);
        }

        private void rollBackLog() throws IOException {
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(correctDisks::rollBackDisk);
            LogRollbackTest.acceptRollback(cluster, true);
            cluster.servers.waitUntilReplicated();
        }
    }

    /** The store was empty during the acceptance, and only its old disk has the lost edit. */
    private static void assertReturningCopyIsReplaced(boolean peersReceiveEdit, int rollbackCount) throws IOException {
        try (var cluster = new TestCluster()) {
            var emptyDisks = new DiskDamage(cluster.servers);
            WorldSettings world = cluster.servers.getSettings().world();
            int chestPartition =
                    world.getPartition(TestCluster.toBlockPosition(CHEST).getChunkId());
            List<ClusterNode> stores = cluster
                    .fetchLogStatus(new ComparisonOperator(cluster.servers))
                    .partitionMap()
                    .assignments()
                    .get(chestPartition)
                    .servingStores()
                    .stream()
                    .map(cluster.servers::getNode)
                    .toList();
            ClusterNode advancedStore = stores.getFirst();
            // A delta that does not fit the player's record would cause a comparison of its partition.
            long playerId = LongStream.range(1, 100)
                    .filter(id -> world.getPartition(ResourceId.ofPlayer(id)) != chestPartition)
                    .findFirst()
                    .orElseThrow();
            PlayerClient player = cluster.logIn(playerId);
            cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
            cluster.saveEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(1)));
            cluster.runMillis(10_000);
            var disks = new DiskDamage(cluster.servers);
            List<ClusterNode> peers = cluster.servers.getNodes(Role.CHUNKSTORE).stream()
                    .filter(store -> !store.equals(advancedStore))
                    .toList();
            if (!peersReceiveEdit) {
                peers.forEach(ClusterNode::losePower);
            }
            cluster.saveEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(1)));
            cluster.runMillis(10_000);
            disks.takeBackup(advancedStore);

            player.getSdk().close();
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
            if (peersReceiveEdit) {
                // This keeps their witness files.
                peers.forEach(disks::rollBackDisk);
            }
            LogRollbackTest.rollBackWithWitness(emptyDisks, advancedStore);
            LogRollbackTest.acceptRollback(cluster, peersReceiveEdit);
            cluster.servers.waitUntilReplicated();
            for (int count = 1; count < rollbackCount; count++) {
                cluster.runMillis(10_000);
                cluster.servers.getNodes().forEach(ClusterNode::losePower);
                cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
                LogRollbackTest.acceptRollback(cluster, peersReceiveEdit);
                cluster.servers.waitUntilReplicated();
            }
            disks.rollBackDisk(advancedStore);
            advancedStore.ensureRunning();
            cluster.runMillis(5000);
            cluster.servers.waitUntilReplicated();
            assertThat(advancedStore.getMachine().getMetrics().getValue("store_damaged_copies_total"))
                    .as("damaged copies of the returning store")
                    .isPositive();
            stores.getLast().crashProcess();

            cluster.runMillis(1000);
            PlayerClient newPlayer = cluster.logIn(playerId);
            cluster.saveEdit(newPlayer, Actions.exchangeItems(CHEST, null, TestCluster.createStone(1)));
            assertThat(cluster.countItems(newPlayer, CHEST)).isEqualTo(3);
        }
    }

    /** No store has every partition. */
    @ParameterizedTest
    @CsvSource({"6, 0", "6, 20", "9, 0", "9, 20"})
    void continuesFromManyRunningStores(int storeCount, int idleMillis) throws IOException {
        SimulationSettings defaults = SimulationSettings.DEFAULTS;
        try (var cluster = new TestCluster(new SimulationSettings(
                defaults.replicaCount(),
                storeCount,
                defaults.workerCount(),
                defaults.world(),
                defaults.consensus(),
                defaults.lock(),
                defaults.commitLog(),
                defaults.chunkStore(),
                defaults.worker(),
                defaults.gateway()))) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            for (int count = 0; count < 20; count++) {
                cluster.saveEdit(player, Town.changeAllChunks());
            }
            cluster.runMillis(idleMillis);

            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
            LogRollbackTest.acceptRollback(cluster, false);
            cluster.runMillis(20_000);

            assertThat(cluster.fetchLogStatus(new ComparisonOperator(cluster.servers))
                            .waitReason())
                    .isEmpty();
            cluster.saveEdit(cluster.logIn(2), Town.changeAllChunks());
        }
    }
}
