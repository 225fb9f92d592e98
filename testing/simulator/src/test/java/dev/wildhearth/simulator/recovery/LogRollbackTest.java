package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.commitlog.RollbackAcceptance;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

public class LogRollbackTest {
    private static final int TELEPORT_ACTION_ID = 2001;
    private static final int CREATE_ITEM_ACTION_ID = 2000;

    @Test
    void logStopsAndStaysStoppedWhenStoresAreAheadOfIt() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 20).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);

            replicas.forEach(disks::rollBackDisk);
            replicas.forEach(ClusterNode::ensureRunning);
            var result = player.getSdk().submitAsync(Town.changeAllChunks());

            for (int count = 0; count < 2; count++) {
                assertThatThrownBy(() -> cluster.runMillis(10_000))
                        .hasMessageContainingAll("a chunk store is ahead of the commit log", "store_position=");
            }
            cluster.runMillis(10_000);
            assertThat(result).isNotDone();
            List<ClusterNode> stoppedReplicas = replicas.stream()
                    .filter(node -> !node.getMachine().isRunning())
                    .toList();
            assertThat(stoppedReplicas).hasSize(2).allSatisfy(node -> {
                node.crashProcess();
                assertThatThrownBy(node::ensureRunning).hasMessageContaining("marker_file=log-behind-stores");
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void appliesTeleportAfterLostOne(boolean isConnected) throws IOException {
        try (var cluster = PluginAssembly.startCluster(
                SimulationSettings.DEFAULTS,
                registry -> registry.addAction(
                        TELEPORT_ACTION_ID,
                        PluginAssembly.createRule(
                                (_, _) -> {},
                                (x, transaction) -> transaction.teleportPlayer(2, new BlockPosition(x, 220, 40)))))) {
            PlayerClient administrator = cluster.logIn(1);
            PlayerClient player = cluster.logIn(2);
            cluster.runMillis(10_000);
            var disks = new DiskDamage(cluster.servers);
            for (int x : List.of(100, 200)) {
                cluster.saveEdit(administrator, PluginAssembly.createAction(TELEPORT_ACTION_ID, x));
            }
            cluster.runMillis(500);
            if (!isConnected) {
                cluster.simulation.getNetwork().isolateNode(player.getHostId());
                player.getSdk().reconnect();
            }
            for (Role role : List.of(Role.COMMITLOG, Role.CHUNKSTORE)) {
                for (ClusterNode node : cluster.servers.getNodes(role)) {
                    rollBackWithWitness(disks, node);
                }
            }
            acceptRollback(cluster, false);

            cluster.saveEdit(cluster.logIn(3), PluginAssembly.createAction(TELEPORT_ACTION_ID, 300));
            cluster.simulation.getNetwork().heal();
            cluster.runMillis(20_000);

            assertThat(player.getSdk().getPosition()).contains(Actions.createPosition(300, 220, 40));
            cluster.saveEdit(player, grantStone(player, 1));
        }
    }

    @Test
    void savesNothingUntilMostStoresHaveReportedToNewLeader() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            var disks = new DiskDamage(cluster.servers);
            stores.getFirst().crashProcess();
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(1000);
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            replicas.forEach(disks::rollBackDisk);
            cluster.servers.getNodes().stream()
                    .filter(node -> stores.indexOf(node) <= 0)
                    .forEach(ClusterNode::ensureRunning);

            List<Long> positions = new ArrayList<>();
            new LogAdminClient(cluster.servers.getAdminContext()).appendMarker(positions::add);
            cluster.runMillis(10_000);

            assertThat(positions).isEmpty();
            stores.forEach(ClusterNode::ensureRunning);
            assertThatThrownBy(() -> cluster.runMillis(10_000))
                    .hasMessageContaining("a chunk store is ahead of the commit log");
            assertThat(positions).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKER", "GATEWAY"})
    void logStopsWhenOnlyRunningProcessesKnowLostPositions(Role runningRole) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            // Each restart raises the epoch, so the leader of the old disks announces a lower one.
            cluster.restartAfterPowerLoss();
            cluster.restartAfterPowerLoss();
            IntStream.range(0, 5).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(200);

            for (ClusterNode node : cluster.servers.getNodes()) {
                Role role = node.getId().role();
                if (role == Role.COMMITLOG || role == Role.CHUNKSTORE) {
                    rollBackWithWitness(disks, node);
                } else if (role != Role.LOCK && role != runningRole) {
                    node.crashProcess();
                }
            }
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

            assertThatThrownBy(() -> cluster.runMillis(10_000))
                    .hasMessageContaining("a %s is ahead of the commit log", runningRole);
        }
    }

    /** The only node that knows the lost positions is away until markers have taken the rolled-back log past it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logStopsWhenItHasAssignedPositionsOfStoresAgain(boolean areStoresRestarted) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            SimulatedNetwork network = cluster.servers.getSimulation().getNetwork();
            var log = new LogAdminClient(cluster.servers.getAdminContext());
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 5).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);
            long lostPosition = appendMarker(cluster, log);
            network.isolateNode(stores.getFirst().getId());
            cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
            cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::crashProcess);
            stores.stream().skip(1).forEach(store -> rollBackWithWitness(disks, store));
            stores.forEach(ClusterNode::ensureRunning);
            replicas.forEach(disks::rollBackDisk);
            replicas.forEach(ClusterNode::ensureRunning);
            while (appendMarker(cluster, log) <= lostPosition) {}
            if (areStoresRestarted) {
                stores.forEach(ClusterNode::losePower);
                stores.forEach(ClusterNode::ensureRunning);
            }

            network.heal();

            for (int count = 0; count < replicas.size(); count++) {
                assertThatThrownBy(() -> cluster.runMillis(10_000))
                        .hasMessageContainingAll("a chunk store is ahead of the commit log", "reassigned_position=");
            }
            assertThat(replicas).allSatisfy(node -> {
                node.crashProcess();
                assertThatThrownBy(node::ensureRunning).hasMessageContaining("marker_file=log-behind-stores");
            });
        }
    }

    /** One store misses the lost edits, and must get them from a peer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedRollbackKeepsEveryEditThatStoresHave(boolean areAllRestarted) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, Town.changeAllChunks());
            var disks = new DiskDamage(cluster.servers);
            cluster.servers.getNodes(Role.CHUNKSTORE).getFirst().crashProcess();
            IntStream.range(0, 20).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(areAllRestarted ? 10_000 : 20);
            if (areAllRestarted) {
                cluster.servers.getNodes().forEach(ClusterNode::losePower);
            }
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);

            acceptRollback(cluster, false);

            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(1000);
            for (ClusterNode replica : cluster.servers.getNodes(Role.COMMITLOG)) {
                assertThat(replica.getMachine().getDisk().listFiles()).doesNotContain("accept-rollback");
            }
            cluster.restartAfterPowerLoss();
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.assertInvariantsHold();
        }
    }

    /** The log's answer is lost, so a running worker resends the batch, or the gateway or the client resends the edit. */
    @ParameterizedTest
    @ValueSource(strings = {"", "WORKER", "WORKER GATEWAY"})
    void acceptedRollbackSavesUnacknowledgedEditOfStoresOnce(String restartedRoles) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            PlayerClient recipient = cluster.logIn(2);
            cluster.saveEdit(player, grantStone(recipient, 1));
            cluster.runMillis(5000);
            var disks = new DiskDamage(cluster.servers);
            Fault answerLoss = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.COMMITLOG), cluster.servers.getNodeIds(Role.WORKER));
            CompletableFuture<EditResult> result = cluster.startEdit(player, grantStone(recipient, 10));
            cluster.runMillis(500);
            assertThat(result).isNotDone();
            assertThat(recipient.getView().countInventoryItems(NaturalBlocks.STONE))
                    .as("stone in the stores' copies")
                    .isEqualTo(11);

            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
            cluster.servers.getNodes().stream()
                    .filter(node -> restartedRoles.contains(node.getId().role().name()))
                    .forEach(ClusterNode::crashProcess);
            // The answer is still in flight, and would arrive once the link works.
            cluster.runMillis(3000);
            answerLoss.reversal().run();
            cluster.runMillis(100);
            assertThat(result).isNotDone();
            acceptRollback(cluster, false);

            cluster.waitUntilSaved(result);
            cluster.saveEdit(player, grantStone(recipient, 100));
            cluster.assertInvariantsHold();
            assertThat(recipient.getView().countInventoryItems(NaturalBlocks.STONE))
                    .isEqualTo(111);
        }
    }

    @Test
    void acceptedRollbackNeedsConsentIfPartitionsEndAtDifferentPositions() throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            for (int count = 0; count < 100; count++) {
                cluster.runMillis(20);
                cluster.saveEdit(player, Town.changeAllChunks());
            }
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);

            acceptRollback(cluster, false);
            cluster.runMillis(10_000);

            var operator = new ComparisonOperator(cluster.servers);
            assertThat(cluster.fetchLogStatus(operator).waitReason().orElseThrow())
                    .contains("partitions end at different positions");
            acceptRollback(cluster, true);
            cluster.saveEdit(cluster.logIn(2), Town.changeAllChunks());
            cluster.servers.waitUntilReplicated();
        }
    }

    @Test
    void runningGatewayDiscardsLostHistoryAfterAcceptedRollback() throws IOException {
        assertViewFollowsAcceptedRollback(false);
    }

    @Test
    void restartedGatewayDiscardsLostHistoryAfterAcceptedRollback() throws IOException {
        assertViewFollowsAcceptedRollback(true);
    }

    @Test
    void issuesNewItemIdsAfterAcceptedRollbackOfLogAndLockService() throws IOException {
        assertItemIdsStayUnique(List.of(Role.COMMITLOG, Role.LOCK));
    }

    @Test
    void issuesNewItemIdsAfterAcceptedRollbackOfLog() throws IOException {
        assertItemIdsStayUnique(List.of(Role.COMMITLOG));
    }

    /** A continuous backup goes on only if the log contains its last witness. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedRollbackContainsOnlyWitnessesWhoseEditsStoresHave(boolean areStoresRolledBack) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            var witnesses = new ArrayList<QualifiedPosition>();
            for (int count = 0; count < 2; count++) {
                cluster.restartAfterPowerLoss();
                cluster.saveEdit(player, Town.changeAllChunks());
                LogHead head = fetchHead(cluster);
                witnesses.add(head.createWitness(head.position()));
            }
            cluster.runMillis(200);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
            if (areStoresRolledBack) {
                cluster.servers.getNodes(Role.CHUNKSTORE).forEach(node -> rollBackWithWitness(disks, node));
            }

            acceptRollback(cluster, false);

            LogHead head = fetchHead(cluster);
            assertThat(witnesses).map(head::containsWitness).containsOnly(!areStoresRolledBack);
        }
    }

    /** The second history is shorter than the lost one, so the returning store seems only to be ahead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesFromNoStoreWhoseHistoryDiffersAtEndOfLog(boolean isAccepted) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 100).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            for (ClusterNode node : cluster.servers.getNodes()) {
                if (node.getId().role() == Role.COMMITLOG || stores.indexOf(node) > 0) {
                    rollBackWithWitness(disks, node);
                    node.ensureRunning();
                }
            }
            appendMarker(cluster, new LogAdminClient(cluster.servers.getAdminContext()));

            if (isAccepted) {
                acceptRollback(cluster, true);
            }
            stores.getFirst().ensureRunning();

            assertThatThrownBy(() -> cluster.runMillis(10_000)).hasMessageContaining("reassigned_position=");
        }
    }

    @Test
    void namesAcceptedRollbackAsReasonOfDisconnect() throws IOException {
        try (var cluster = new TestCluster()) {
            List<String> reasons = new ArrayList<>();
            PlayerClient player = cluster.startClient(1, ClientSettings.DEFAULTS, new ClientListener() {
                @Override
                public void onFrame(ServerFrame frame, int frameBytes) {
                    if (frame.hasDisconnect()) {
                        reasons.add(frame.getDisconnect().getMessage());
                    }
                }
            });
            cluster.runMillis(10_000);
            var disks = new DiskDamage(cluster.servers);
            cluster.saveEdit(player, grantStone(player, 1));
            for (Role role : List.of(Role.COMMITLOG, Role.CHUNKSTORE)) {
                cluster.servers.getNodes(role).forEach(node -> rollBackWithWitness(disks, node));
            }

            acceptRollback(cluster, false);
            cluster.waitUntil(() -> !reasons.isEmpty());

            assertThat(reasons.getFirst()).contains("accepted a rollback");
        }
    }

    /** The client's sequence number is ahead of its record, so the edit can never run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsClientWhoseSavedEditsAreLost(boolean isRollbackDetected) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            PlayerClient bystander = cluster.logIn(2);
            cluster.runMillis(10_000);
            var disks = new DiskDamage(cluster.servers);
            Position chest = Town.CHESTS.getFirst();
            Position laterChest = chest.toBuilder().setY(chest.getY() + 1).build();
            cluster.saveEdit(player, Town.installChest(chest, 1, 0));
            cluster.runMillis(500);
            assertThat(bystander.getView().getBlock(chest).orElseThrow()).isNotEqualTo(NaturalBlocks.AIR);

            for (ClusterNode node : cluster.servers.getNodes()) {
                if (!isRollbackDetected
                        || List.of(Role.COMMITLOG, Role.CHUNKSTORE)
                                .contains(node.getId().role())) {
                    rollBackWithWitness(disks, node);
                }
            }
            if (isRollbackDetected) {
                acceptRollback(cluster, false);
            } else {
                cluster.simulation.getNetwork().isolateNode(bystander.getHostId());
                cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
            }
            cluster.saveEdit(cluster.logIn(3), Town.installChest(laterChest, 1, 0));
            cluster.simulation.getNetwork().heal();
            CompletableFuture<EditResult> result = cluster.startEdit(player, grantStone(player, 1));
            cluster.runMillis(20_000);

            assertThat(result)
                    .isCompletedWithValueMatching(value -> value.reason().contains("log in with a new client"));
            assertThat(bystander.getView().getBlock(chest)).hasValue(NaturalBlocks.AIR);
            assertThat(bystander.getView().getBlock(laterChest).orElseThrow()).isNotEqualTo(NaturalBlocks.AIR);
            cluster.saveEdit(bystander, grantStone(bystander, 1));
            cluster.saveEdit(cluster.logIn(1), grantStone(bystander, 1));
        }
    }

    @Test
    void acceptedRollbackKeepsEveryEditOfStoresThatWereShutDown() throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            for (int count = 0; count < 100; count++) {
                cluster.saveEdit(player, Town.changeAllChunks());
                cluster.runMillis(20);
            }
            LogHead head = fetchHead(cluster);
            stopStores(cluster);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);

            acceptRollback(cluster, false);

            cluster.runMillis(10_000);
            assertThat(cluster.fetchLogStatus(new ComparisonOperator(cluster.servers))
                            .waitReason())
                    .isEmpty();
            assertThat(fetchHead(cluster).containsWitness(head.createWitness(head.position())))
                    .isTrue();
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void acceptedRollbackNeedsConsentIfNoStoreKnowsItsIncarnations() throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(10_000);
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
            cluster.servers.getNodes(Role.CHUNKSTORE).forEach(LogRollbackTest::deleteWitnessFile);

            acceptRollback(cluster, false);
            cluster.runMillis(10_000);

            assertThat(cluster.fetchLogStatus(new ComparisonOperator(cluster.servers))
                            .waitReason()
                            .orElseThrow())
                    .contains("no store can show that its history continues");
            acceptRollback(cluster, true);
            cluster.saveEdit(player, Town.changeAllChunks());
        }
    }

    private static void stopStores(TestCluster cluster) {
        List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
        stores.forEach(ClusterNode::stopProcess);
        cluster.waitUntil(
                () -> stores.stream().noneMatch(store -> store.getMachine().isRunning()));
    }

    private static LogHead fetchHead(TestCluster cluster) {
        var head = new CompletableFuture<LogHead>();
        var log = new LogAdminClient(cluster.servers.getAdminContext());
        log.fetchHead(head::complete);
        cluster.waitUntil(head::isDone);
        log.close();
        return head.join();
    }

    private static void assertViewFollowsAcceptedRollback(boolean restartsGatewaysAndWorkers) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            PlayerClient viewer = cluster.logIn(2);
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 3).forEach(_ -> cluster.saveEdit(player, grantStone(viewer, 1)));
            cluster.waitUntil(() -> viewer.getView().countInventoryItems(NaturalBlocks.STONE) == 3);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(node -> rollBackWithWitness(disks, node));
            cluster.servers.getNodes(Role.CHUNKSTORE).forEach(node -> rollBackWithWitness(disks, node));

            acceptRollback(cluster, false);
            cluster.servers.waitUntilReplicated();
            if (restartsGatewaysAndWorkers) {
                cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::crashProcess);
                cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
                cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
            }
            cluster.saveEdit(cluster.logIn(3), grantStone(viewer, 10));
            cluster.runMillis(15_000);

            assertThat(viewer.getView().countInventoryItems(NaturalBlocks.STONE))
                    .as("stone in the viewer's inventory")
                    .isEqualTo(10);
        }
    }

    private static void assertItemIdsStayUnique(List<Role> rolledBackRoles) throws IOException {
        GamePlugin plugin = registry ->
                registry.addAction(CREATE_ITEM_ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> {
                    ItemStack item = transaction.createUniqueItem(Materials.AMULET);
                    transaction.declareDestroyed(item);
                    transaction.setReply(Long.toString(item.uniqueId()).getBytes(StandardCharsets.UTF_8));
                }));
        try (TestCluster cluster =
                PluginAssembly.startCluster(SimulationSettings.DEFAULTS.withWorkerCount(1), plugin)) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            var results = new ArrayList<>(createItemsInNewSessions(cluster, player));
            cluster.runMillis(10_000);
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            rolledBackRoles.forEach(role -> cluster.servers.getNodes(role).forEach(disks::rollBackDisk));

            acceptRollback(cluster, false);
            results.addAll(createItemsInNewSessions(cluster, player));

            assertThat(results)
                    .allMatch(EditResult::isSaved)
                    .extracting(result -> result.payload().toStringUtf8())
                    .as("unique item ids")
                    .doesNotHaveDuplicates();
        }
    }

    /** Restarts the worker before each edit, because an item id contains the worker's session id. */
    private static List<EditResult> createItemsInNewSessions(TestCluster cluster, PlayerClient player) {
        var results = new ArrayList<EditResult>();
        for (int count = 0; count < 5; count++) {
            cluster.getWorker(0).crashProcess();
            cluster.getWorker(0).ensureRunning();
            results.add(cluster.runEdit(player, PluginAssembly.createAction(CREATE_ITEM_ACTION_ID, 0)));
        }
        return results;
    }

    private static Action grantStone(PlayerClient recipient, int count) {
        return Actions.grantItemsToPlayer(recipient.getPlayerId(), List.of(TestCluster.createStone(count)), 0, 0);
    }

    public static void acceptRollback(TestCluster cluster, boolean allowsPartialEdits) throws IOException {
        for (ClusterNode replica : cluster.servers.getNodes(Role.COMMITLOG)) {
            replica.crashProcess();
            RollbackAcceptance.writeRequest(replica.getMachine().getDisk(), allowsPartialEdits);
        }
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
    }

    public static void rollBackWithWitness(DiskDamage disks, ClusterNode node) {
        disks.rollBackDisk(node);
        deleteWitnessFile(node);
    }

    private static void deleteWitnessFile(ClusterNode node) {
        SimulatedDisk.Image image = node.getMachine().getDisk().copyImage();
        image.files().remove("log-witness");
        node.getMachine().getDisk().restoreImage(image);
    }

    public static long appendMarker(TestCluster cluster, LogAdminClient log) {
        List<Long> positions = new ArrayList<>();
        log.appendMarker(positions::add);
        cluster.waitUntil(() -> !positions.isEmpty());
        return positions.getFirst();
    }
}
