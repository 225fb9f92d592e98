package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Links that stay down or slow while enough nodes reach one another. All durations are simulated. */
class BrokenLinkTest {
    private static final int RECOVERY_MILLIS = 20_000;
    private static final NodeId FIRST_WORKER = TestCluster.getWorkerId(0);
    private static final Action GRANT = Actions.grantItems(List.of(TestCluster.createStone(1)), 0, 0);

    @Test
    void workerWithoutNewLogLeaderLosesItsAreas() {
        try (var cluster = new TestCluster()) {
            ClusterNode oldLeader = cluster.findLeader(Role.COMMITLOG);
            cluster.links.blockBothWays(
                    List.of(FIRST_WORKER),
                    cluster.servers.getNodeIds(Role.COMMITLOG).stream()
                            .filter(replica -> !replica.equals(oldLeader.getId()))
                            .toList());
            oldLeader.pauseProcess();
            cluster.runMillis(1000);
            oldLeader.ensureRunning();
            cluster.runMillis(5000);

            assertThat(oldLeader.isLeader()).isFalse();
            assertThat(cluster.findOwnedPosition(FIRST_WORKER))
                    .as("area of the worker without a log leader")
                    .isEmpty();
        }
    }

    @Test
    void savesEditsWithoutLinkBetweenZonesOfGatewayAndLockLeader() {
        try (var cluster = new TestCluster()) {
            NodeId leader = cluster.findLeader(Role.LOCK).getId();
            var gateway = new NodeId(Role.GATEWAY, leader.index() == 0 ? 1 : 0);
            assertEditsSavedDuringCut(
                    cluster, gateway.index(), listZoneNodes(cluster, gateway), listZoneNodes(cluster, leader));
        }
    }

    @Test
    void savesEditsThroughOnlyReachableWorker() {
        try (var cluster = new TestCluster()) {
            assertEditsSavedDuringCut(
                    cluster,
                    0,
                    List.of(new NodeId(Role.GATEWAY, 0)),
                    cluster.servers.getNodeIds(Role.WORKER).subList(0, 2));
        }
    }

    @ParameterizedTest
    @CsvSource({"LOCK", "COMMITLOG"})
    void savesEditsWhileLeaderReachesNoWorker(Role role) {
        try (var cluster = new TestCluster()) {
            assertEditsSavedDuringCut(
                    cluster, 0, List.of(cluster.findLeader(role).getId()), cluster.servers.getNodeIds(Role.WORKER));
        }
    }

    /** Each of the store's links to the log is down about half of the time, independently of the others. */
    @Test
    void storeWithFailingLinksRarelyMovesLogLeadership() {
        try (var cluster = new TestCluster()) {
            List<NodeId> store = cluster.servers.getNodeIds(Role.CHUNKSTORE).subList(0, 1);
            var random = new SplittableRandom(1);
            var cutsByReplica = new HashMap<NodeId, Fault>();
            NodeId leader = cluster.findLeader(Role.COMMITLOG).getId();
            int changeCount = 0;
            for (int second = 0; second < 300; second++) {
                for (NodeId replica : cluster.servers.getNodeIds(Role.COMMITLOG)) {
                    if (random.nextInt(5) == 0) {
                        Fault cut = cutsByReplica.remove(replica);
                        if (cut == null) {
                            cutsByReplica.put(replica, cluster.links.blockBothWays(store, List.of(replica)));
                        } else {
                            cut.reversal().run();
                        }
                    }
                }
                cluster.runMillis(1000);
                NodeId newLeader = cluster.findLeader(Role.COMMITLOG).getId();
                changeCount += newLeader.equals(leader) ? 0 : 1;
                leader = newLeader;
            }

            assertThat(changeCount).isLessThanOrEqualTo(3);
        }
    }

    @Test
    void gatewayWithoutStoresIsNotReady() {
        try (var cluster = new TestCluster()) {
            cluster.logIn(1);
            ClusterNode gateway = cluster.servers.getNodes(Role.GATEWAY).getFirst();
            cluster.links.blockBothWays(List.of(gateway.getId()), cluster.servers.getNodeIds(Role.CHUNKSTORE));
            cluster.runMillis(RECOVERY_MILLIS);

            assertThat(gateway.isServing() && gateway.getProblems().isEmpty())
                    .as("gateway without stores is ready")
                    .isFalse();
        }
    }

    @Test
    void workerWithoutOnePartitionLosesItsAreas() {
        try (var cluster = new TestCluster()) {
            cluster.links.blockBothWays(List.of(FIRST_WORKER), cluster.listInitialStores(ResourceId.ofPlayer(1)));
            cluster.runMillis(RECOVERY_MILLIS);

            assertThat(cluster.findOwnedPosition(FIRST_WORKER))
                    .as("area of the worker without a partition")
                    .isEmpty();
        }
    }

    @Test
    void workerAnswersPingThatWaitsBehindSlowMessage() {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(1))) {
            NodeContext context = cluster.servers.startClientHost();
            var answers = new ArrayList<EditProtocol.Replies>();
            Connection<EditProtocol.Requests> connection = context.network()
                    .connect(FIRST_WORKER, EditProtocol.PROTOCOL, new ConnectionHandler<>() {
                        @Override
                        public void onMessage(EditProtocol.Replies message) {
                            answers.add(message);
                        }

                        @Override
                        public void onClose() {}
                    });
            cluster.simulation.getNetwork().getUplink(context.nodeId()).setBandwidth(1000);

            connection.send(new EditProtocol.Requests(List.of(new PlayerRequest.Edit(
                    1,
                    new Actor(1, new BlockPosition(0, 220, 0), List.of()),
                    1,
                    1,
                    1,
                    1,
                    new byte[8192],
                    new Preconditions(List.of(), 0),
                    ResourceId.ofChunk(0, 0),
                    false,
                    false,
                    false,
                    PlayerRequest.Pace.ORDINARY,
                    0))));
            connection.send(EditProtocol.Requests.PING);
            cluster.runMillis(1500);

            assertThat(answers).map(answer -> answer.withDeadlineClock(0)).containsOnly(EditProtocol.Replies.READY);
        }
    }

    @Test
    void workerWithOneCurrentCopyLosesItsAreas() {
        try (var cluster = new TestCluster()) {
            List<NodeId> stores = cluster.listInitialStores(ResourceId.ofPlayer(1));
            cluster.links.blockBothWays(stores.subList(0, 1), cluster.servers.getNodeIds(Role.COMMITLOG));
            Fault cut = cluster.links.blockBothWays(stores.subList(1, 2), List.of(FIRST_WORKER));
            cluster.runMillis(RECOVERY_MILLIS);

            assertThat(cluster.findOwnedPosition(FIRST_WORKER)).isEmpty();
            assertThat(cluster.getWorker(0).getProblems())
                    .singleElement()
                    .asString()
                    .contains(stores.get(1).toString());
            cut.reversal().run();
            cluster.waitUntilOwningAreas(FIRST_WORKER);
        }
    }

    @Test
    void outageOfOnePartitionKeepsPlayersAndAdmitsRestartedWorkers() {
        try (var cluster = new TestCluster()) {
            List<NodeId> stores = cluster.listInitialStores(ResourceId.ofPlayer(1));
            PlayerClient player = cluster.logIn(1);
            stores.forEach(store -> cluster.servers.getNode(store).pauseProcess());
            cluster.runMillis(RECOVERY_MILLIS);
            // This store is alone in its zone and has every partition, so some partitions have two copies again.
            cluster.servers.getNode(new NodeId(Role.CHUNKSTORE, 1)).ensureRunning();
            cluster.getWorker(0).crashProcess();
            cluster.getWorker(0).ensureRunning();
            cluster.waitUntil(cluster.getWorker(0)::isServing);
            stores.forEach(store -> cluster.servers.getNode(store).ensureRunning());
            cluster.runMillis(10_000);

            assertEditSaved(cluster, player, GRANT);
            assertThat(countLogins(cluster)).isEqualTo(1);
            assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
        }
    }

    /** The followers, the stores and two workers reach one another, but every replica lacks one worker. */
    @Test
    void savesEditsWhileLeadersShareNoUsableWorker() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<NodeId> workers = cluster.servers.getNodeIds(Role.WORKER);
            List<ClusterNode> leaders = List.of(cluster.findLeader(Role.LOCK), cluster.findLeader(Role.COMMITLOG));
            for (ClusterNode leader : leaders) {
                cluster.links.blockBothWays(List.of(leader.getId()), List.of(workers.get(leaders.indexOf(leader))));
                cluster.links.blockBothWays(listOtherReplicas(cluster, leader), List.of(workers.getLast()));
            }

            assertEditSaved(cluster, player, GRANT);
        }
    }

    @Test
    void keepsSlowWorkerWhileNoOtherHasSession() {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(2))) {
            PlayerClient player = cluster.logIn(1);
            cluster.links.blockBothWays(
                    List.of(TestCluster.getWorkerId(1)), cluster.servers.getNodeIds(Role.CHUNKSTORE));
            cluster.runMillis(12_000);
            cluster.simulation.getNetwork().getUplink(FIRST_WORKER).setDelay(Duration.ofMillis(100));
            cluster.runMillis(10_000);

            assertEditSaved(cluster, player, GRANT);
        }
    }

    @Test
    void pausedWorkerExpiresDespiteRepeatedLockElections() {
        try (var cluster = new TestCluster()) {
            cluster.getWorker(0).pauseProcess();
            for (int election = 0; election < 10; election++) {
                ClusterNode leader = cluster.findLeader(Role.LOCK);
                leader.pauseProcess();
                cluster.runMillis(700);
                leader.ensureRunning();
                cluster.runMillis(500);
            }

            assertThat(cluster.findOwnedPosition(FIRST_WORKER))
                    .as("area of the paused worker")
                    .isEmpty();
        }
    }

    @Test
    void savesEditsWhileNewLogLeaderReachesNoStore() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            ClusterNode oldLeader = cluster.findLeader(Role.COMMITLOG);
            cluster.links.blockBothWays(
                    listOtherReplicas(cluster, oldLeader), cluster.servers.getNodeIds(Role.CHUNKSTORE));
            oldLeader.pauseProcess();
            cluster.runMillis(1000);
            oldLeader.ensureRunning();

            assertEditSaved(cluster, player, GRANT);
        }
    }

    @Test
    void slowLeaderKeepsLeadingWhileNoFollowerReachesWorkers() {
        try (var cluster = new TestCluster()) {
            ClusterNode leader = cluster.findLeader(Role.COMMITLOG);
            cluster.links.blockBothWays(listOtherReplicas(cluster, leader), cluster.servers.getNodeIds(Role.WORKER));
            cluster.runMillis(12_000);
            cluster.simulation.getNetwork().getUplink(leader.getId()).setDelay(Duration.ofMillis(100));

            boolean hasResigned = cluster.simulation.runUntil(() -> !leader.isLeader(), Duration.ofSeconds(10));

            assertThat(leader.getMachine().getContext().slowNodes().contains(leader.getId()))
                    .isTrue();
            assertThat(hasResigned).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void gatewayWithoutCurrentCopyReleasesPlayersAndNamesStores(boolean reachesStaleCopy) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            ClusterNode gateway = cluster.servers.getNodes(Role.GATEWAY).getFirst();
            List<NodeId> stores = cluster.listInitialStores(ResourceId.ofPlayer(1));
            cluster.links.blockBothWays(stores.subList(0, 1), cluster.servers.getNodeIds(Role.COMMITLOG));
            Fault cut =
                    cluster.links.blockBothWays(List.of(gateway.getId()), stores.subList(reachesStaleCopy ? 1 : 0, 3));
            assertEditSaved(cluster, player, GRANT);
            cluster.runMillis(RECOVERY_MILLIS);

            assertThat(gateway.getProblems())
                    .singleElement()
                    .asString()
                    .contains(stores.getLast().toString());
            assertThat(countLogins(cluster)).isEqualTo(2);
            cut.reversal().run();
            cluster.waitUntil(() -> gateway.getProblems().isEmpty());
        }
    }

    /** Edits in an area of each worker, while the two sides cannot reach each other. */
    private static void assertEditsSavedDuringCut(
            TestCluster cluster, int gatewayIndex, List<NodeId> firstSide, List<NodeId> secondSide) {
        PlayerClient player = cluster.startClient(1, gatewayIndex);
        cluster.waitUntil(player.getSdk()::isConnected);
        List<Action> edits = cluster.servers.getNodeIds(Role.WORKER).stream()
                .map(worker -> cluster.routeToWorker(worker.index(), GRANT))
                .toList();
        Fault cut = cluster.links.blockBothWays(firstSide, secondSide);
        cluster.runMillis(3000);

        edits.forEach(edit -> assertEditSaved(cluster, player, edit));
        cut.reversal().run();
        cluster.assertInvariantsHold();
    }

    private static void assertEditSaved(TestCluster cluster, PlayerClient player, Action edit) {
        var result = player.getSdk().submitAsync(edit);
        cluster.simulation.runUntil(result::isDone, Duration.ofMillis(RECOVERY_MILLIS));
        assertThat(result).as("edit is saved").isCompletedWithValueMatching(EditResult::isSaved);
    }

    private static long countLogins(TestCluster cluster) {
        return cluster.servers.getTrace().getCounts().getOrDefault("logins", 0L);
    }

    private static List<NodeId> listOtherReplicas(TestCluster cluster, ClusterNode replica) {
        return cluster.servers.getNodeIds(replica.getId().role()).stream()
                .filter(nodeId -> !nodeId.equals(replica.getId()))
                .toList();
    }

    private static List<NodeId> listZoneNodes(TestCluster cluster, NodeId member) {
        var topology = cluster.simulation.getTopology();
        return cluster.servers.getNodes().stream()
                .map(ClusterNode::getId)
                .filter(nodeId -> topology.getZone(nodeId).equals(topology.getZone(member)))
                .toList();
    }
}
