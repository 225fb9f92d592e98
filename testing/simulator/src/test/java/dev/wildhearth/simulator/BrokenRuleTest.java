package dev.wildhearth.simulator;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static dev.wildhearth.simulator.TestCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.fault.RowDamage;
import dev.wildhearth.simulator.storage.SingleCopyAssembly;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs each scenario twice. The checker must pass the production servers, and fail those with one broken rule. */
class BrokenRuleTest {
    private static final Position CHEST = Town.CHESTS.getFirst();
    private static final Action WITHDRAWAL = Actions.exchangeItems(CHEST, null, createStone(1));
    private static final SimulationSettings SHORT_IDLE_TIMEOUT =
            TestCluster.createSettings(Duration.ofSeconds(1), WorkerSettings.DEFAULTS.maxQueuedRequests());

    @Test
    void detectsMissingFenceCheck() {
        assertForkedHistory(SHORT_IDLE_TIMEOUT, (node, _) -> node, BrokenAssemblies::breakFenceCheck, cluster -> {
            PlayerClient first = cluster.logIn(1);
            PlayerClient second = cluster.logIn(2);
            cluster.saveEdit(first, cluster.routeToWorker(0, Town.installChest(CHEST, 1, 0)));
            Fault delay =
                    cluster.links.blockOneWay(List.of(getWorkerId(0)), cluster.servers.getNodeIds(Role.COMMITLOG));
            var zombieResult = cluster.startEdit(first, cluster.routeToWorker(0, WITHDRAWAL));
            cluster.getWorker(0).pauseProcess();
            cluster.waitForResult(cluster.startEdit(second, cluster.routeToWorker(1, WITHDRAWAL)));
            cluster.waitForResult(zombieResult);
            delay.reversal().run();
            cluster.getWorker(0).ensureRunning();
        });
    }

    @Test
    void detectsReadBeforeFence() {
        assertForkedHistory(
                SHORT_IDLE_TIMEOUT,
                (node, _) -> SingleCopyAssembly.restrictToStore(node, Role.WORKER, new NodeId(Role.CHUNKSTORE, 1)),
                BrokenAssemblies::breakFenceBeforeRead,
                cluster -> {
                    PlayerClient first = cluster.logIn(1);
                    PlayerClient second = cluster.logIn(2);
                    cluster.saveEdit(first, cluster.routeToWorker(0, Town.installChest(CHEST, 1, 0)));
                    cluster.runMillis(200);
                    Fault lag = cluster.links.blockOneWay(
                            cluster.servers.getNodeIds(Role.COMMITLOG), List.of(new NodeId(Role.CHUNKSTORE, 1)));
                    cluster.saveEdit(first, cluster.routeToWorker(0, WITHDRAWAL));
                    // While the log has the chunk's entry, its version check also refuses a write from an old copy.
                    cluster.servers.waitUntil(
                            () -> cluster.servers.sumMetric("log_fence_entries") > 0,
                            () -> "no fence entry is reported");
                    cluster.servers.waitUntil(
                            () -> cluster.servers.sumMetric("log_fence_entries") == 0,
                            () -> "fence entries are not evicted");
                    cluster.waitForResult(cluster.startEdit(second, cluster.routeToWorker(1, WITHDRAWAL)));
                    lag.reversal().run();
                });
    }

    @Test
    void detectsMissingDeduplication() {
        assertViolation(BrokenAssemblies::breakDeduplication, Invariant.EXACTLY_ONCE, cluster -> {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, cluster.routeToWorker(0, Town.installChest(CHEST, 2, 0)));
            Fault replyLoss =
                    cluster.links.blockOneWay(List.of(getWorkerId(0)), cluster.servers.getNodeIds(Role.GATEWAY));
            cluster.saveEdit(player, cluster.routeToWorker(0, WITHDRAWAL));
            replyLoss.reversal().run();
        });
    }

    @Test
    void detectsAcknowledgementBeforeFsync() {
        assertViolation(BrokenAssemblies::breakFsync, Invariant.DURABILITY, cluster -> {
            // A power loss may keep any one unsynced write, so there are several.
            for (int playerId = 2; playerId < 12; playerId++) {
                PlayerClient player = cluster.logIn(playerId);

                cluster.saveEdit(player, Town.changeAllChunks());
                player.getSdk().close();
                cluster.restartAfterPowerLoss();
            }
            cluster.logIn(1);
        });
    }

    @Test
    void detectsVoteBeforeRejoin() {
        assertViolation(BrokenAssemblies::breakRejoin, Invariant.DURABILITY, cluster -> {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, Town.changeAllChunks());
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG).stream()
                    .sorted(Comparator.comparing(ClusterNode::isLeader))
                    .toList();
            var disks = new DiskDamage(cluster.servers);
            cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::crashProcess);
            replicas.getFirst().crashProcess();
            cluster.saveEdit(player, Town.changeAllChunks());
            player.getSdk().close();

            // Only the crashed leader still has the edit.
            cluster.servers.getNodes().forEach(ClusterNode::crashProcess);
            disks.rollBackDisk(replicas.get(1));
            replicas.subList(0, 2).forEach(ClusterNode::ensureRunning);
            cluster.runMillis(3000);
            if (replicas.getFirst().isServing()) {
                // The edit is lost. The former leader might notice that and halt, before the checker can.
                disks.rollBackDisk(replicas.getLast());
            }
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
            cluster.logIn(2);
        });
    }

    @Test
    void detectsIgnoredViewCursor() {
        assertViolation(
                (node, world) -> SingleCopyAssembly.restrictGatewayToOtherStore(
                        node, world, TestCluster.toBlockPosition(CHEST).getChunkId()),
                BrokenAssemblies::breakViewCursor,
                Invariant.MONOTONIC_VIEWS,
                cluster -> {
                    List<NodeId> chunkStores =
                            cluster.listInitialStores(new BlockPosition(CHEST.getX(), 0, CHEST.getZ()).getChunkId());
                    PlayerClient player = cluster.logIn(cluster.findPlayerOnOtherStores(chunkStores));
                    cluster.startClient(1, 1);
                    cluster.runMillis(200);
                    // The second gateway keeps an old copy of the chunk, but can still read the player's record for the
                    // login.
                    Fault lag = cluster.links.blockOneWay(chunkStores, List.of(new NodeId(Role.GATEWAY, 1)));
                    cluster.saveEdit(player, Town.changeAllChunks());
                    cluster.runMillis(100);
                    player.getSdk().reconnect();
                    cluster.saveEdit(player, Town.changeAllChunks());
                    lag.reversal().run();
                });
    }

    @Test
    void detectsReplyDeltaThatSkipsAChange() {
        assertViolation(BrokenAssemblies::breakDeltaContiguity, Invariant.NO_UNSAVED_VIEWS, cluster -> {
            PlayerClient player = cluster.logIn(1);
            PlayerClient neighbor = cluster.startClient(2, 1);
            cluster.saveEdit(neighbor, Town.changeAllChunks());
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(200);

            Fault lag = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.CHUNKSTORE), cluster.servers.getNodeIds(Role.GATEWAY));
            cluster.saveEdit(neighbor, Actions.triggerExplosion(Town.listCorners(252), 1));
            cluster.saveEdit(player, Town.changeAllChunks());
            lag.reversal().run();
        });
    }

    @Test
    void detectsSnapshotThatIsOlderThanAReplyDelta() {
        assertViolation(BrokenAssemblies::breakDeltaPosition, Invariant.MONOTONIC_VIEWS, cluster -> {
            PlayerClient player = cluster.logIn(1);
            PlayerClient neighbor = cluster.logIn(2);
            cluster.saveEdit(player, cluster.routeToWorker(0, Town.changeAllChunks()));
            cluster.runMillis(200);

            Fault lag = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.COMMITLOG), cluster.servers.getNodeIds(Role.CHUNKSTORE));
            cluster.saveEdit(player, cluster.routeToWorker(0, Town.changeAllChunks()));
            cluster.runMillis(100);
            // The first container request in a chunk makes the gateway fetch that chunk again.
            neighbor.getSdk().openContainer(CHEST);
            cluster.runMillis(200);
            lag.reversal().run();
        });
    }

    @Test
    void detectsMigratedCopyThatIsServedWithoutComparison() {
        assertViolation(BrokenAssemblies::breakUpgradeComparison, Invariant.SINGLE_HISTORY, cluster -> {
            cluster.saveEdit(cluster.logIn(1), Town.installChest(CHEST, 1, 0));
            cluster.runMillis(5000);
            ResourceId chunkId = new BlockPosition(CHEST.getX(), 0, CHEST.getZ()).getChunkId();
            WorldSettings world = cluster.servers.getSettings().world();
            ClusterNode store =
                    cluster.servers.getNode(cluster.listInitialStores(chunkId).getFirst());
            store.losePower();
            var damage = new RowDamage(store, world);
            damage.markMigrated(world.getPartition(chunkId));
            damage.forgeContainers(world.getPartition(chunkId), () -> true);
            store.ensureRunning();
        });
    }

    @Test
    void detectsProbeBeforeArrival() {
        assertViolation(BrokenHandovers::breakProbeOrder, Invariant.NO_ISOLATED_SAVES, cluster -> {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, cluster.routeToWorker(0, Town.installChest(CHEST, 1, 0)));
            cluster.runMillis(50);
            Fault isolation = cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.LOCK), List.of(getWorkerId(0)));
            cluster.runMillis(100);
            var withdrawal = cluster.startEdit(player, cluster.routeToWorker(0, WITHDRAWAL));
            cluster.runMillis(100);
            isolation.reversal().run();
            cluster.waitUntilSaved(withdrawal);
        });
    }

    @Test
    void detectsProbeBeforeExecutionOfEditThatArrivedBeforeIsolation() {
        assertViolation(BrokenHandovers::breakProbeOrder, Invariant.NO_ISOLATED_SAVES, cluster -> {
            PlayerClient player = cluster.logIn(1);
            List<NodeId> worker = List.of(getWorkerId(0));
            Fault loadDelay = cluster.links.blockBothWays(worker, cluster.servers.getNodeIds(Role.CHUNKSTORE));
            var result = cluster.startEdit(player, cluster.routeToWorker(0, Town.installChest(CHEST, 1, 0)));
            Fault isolation = cluster.links.blockBothWays(worker, cluster.servers.getNodeIds(Role.LOCK));
            cluster.runMillis(100);
            loadDelay.reversal().run();
            cluster.runMillis(700);
            isolation.reversal().run();
            cluster.waitUntilSaved(result);
        });
    }

    @Test
    void detectsProbeBeforeResend() {
        assertViolation(BrokenHandovers::breakProbeOrder, Invariant.NO_ISOLATED_SAVES, cluster -> {
            PlayerClient player = cluster.logIn(1);
            List<NodeId> worker = List.of(getWorkerId(0));
            cluster.saveEdit(player, cluster.routeToWorker(0, Town.installChest(CHEST, 1, 0)));
            Fault requestLoss = cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.GATEWAY), worker);
            var withdrawal = cluster.startEdit(player, cluster.routeToWorker(0, WITHDRAWAL));
            cluster.simulation.getNetwork().resetConnections(worker.getFirst());
            cluster.runMillis(600);
            Fault isolation = cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.LOCK), worker);
            cluster.runMillis(100);
            requestLoss.reversal().run();
            cluster.runMillis(600);
            isolation.reversal().run();
            cluster.waitUntilSaved(withdrawal);
            assertThat(cluster.servers.sumMetric("gateway_resends_total")).isPositive();
        });
    }

    @Test
    void detectsProbeBeforeMachineStep() {
        assertViolation(BrokenHandovers::breakProbeOrder, Invariant.NO_ISOLATED_SAVES, cluster -> {
            PlayerClient player = cluster.logIn(1);
            Town.MACHINE_CHESTS.forEach(position -> cluster.saveEdit(player, Town.installChest(position, 0, 2)));
            cluster.saveEdit(player, Town.installConveyor("ring", Town.MACHINE_CHESTS, true, 4));
            NodeId owner = cluster.findOwner(Town.MACHINE_CHESTS.getFirst());
            Action grant =
                    cluster.routeToWorker((owner.index() + 1) % 3, Actions.grantItems(List.of(createStone(1)), 0, 0));
            cluster.saveEdit(player, grant);
            cluster.runMillis(1000);
            long stepCount = cluster.servers.sumMetric("machine_steps_total", "outcome", "saved");
            cluster.waitUntil(() -> cluster.servers.sumMetric("machine_steps_total", "outcome", "saved") > stepCount);

            Fault isolation = cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.LOCK), List.of(owner));
            cluster.runMillis(400);
            cluster.saveEdit(player, grant);
            cluster.runMillis(100);
            isolation.reversal().run();
        });
    }

    @Test
    void detectsUnconditionalTransfer() {
        assertForkedHistory(
                SimulationSettings.DEFAULTS,
                BrokenRuleTest::restrictToFirstPlayerStore,
                BrokenHandovers::breakTransferCondition,
                cluster -> {
                    WorldSettings world = cluster.servers.getSettings().world();
                    int partition = world.getPartition(ResourceId.ofPlayer(1));
                    List<ClusterNode> stores = cluster.listInitialStores(ResourceId.ofPlayer(1)).stream()
                            .map(cluster.servers::getNode)
                            .toList();
                    PlayerClient recipient = cluster.logIn(1);
                    cluster.runMillis(5000);
                    MemoryRowStore olderRows = stores.getFirst().getRows().copy();
                    cluster.saveEdit(recipient, Actions.grantItems(List.of(createStone(1)), 0, 0));
                    recipient.getSdk().close();
                    PlayerClient sender = cluster.logIn(LongStream.range(2, 100)
                            .filter(playerId -> world.getPartition(ResourceId.ofPlayer(playerId)) != partition)
                            .findFirst()
                            .orElseThrow());
                    cluster.runMillis(5000);

                    // Worker 0 reads the recipient's record from a store that has lost an edit, and does not write it.
                    cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
                    cluster.servers.waitUntil(
                            () -> cluster.servers.sumMetric("log_fence_entries") == 0,
                            () -> "fence entries are not evicted");
                    stores.forEach(ClusterNode::losePower);
                    new RowDamage(stores.getFirst(), world).revertRows(partition, olderRows, () -> true);
                    stores.forEach(ClusterNode::ensureRunning);
                    cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::ensureRunning);
                    cluster.servers.getNodeIds(Role.WORKER).forEach(cluster::waitUntilOwningAreas);
                    cluster.runEdit(sender, cluster.routeToWorker(0, Actions.acceptTrade(1, 1)));

                    // The comparison replaces that copy and evicts the fence, but worker 0 still has the image.
                    cluster.servers.waitUntilServing();
                    cluster.waitUntil(new ComparisonOperator(cluster.servers).compareCopies()::isDone);
                    cluster.servers.waitUntilReplicated();
                    cluster.saveEdit(
                            sender,
                            cluster.routeToWorker(1, Actions.offerTrade(1, List.of(), List.of(createStone(1)))));
                });
    }

    private static void assertViolation(
            BiFunction<NodeContext, WorldSettings, ServerAssembly> brokenAssembly,
            Invariant expectedInvariant,
            Consumer<TestCluster> scenario) {
        assertViolation((node, _) -> node, brokenAssembly, expectedInvariant, scenario);
    }

    private static void assertViolation(
            BiFunction<NodeContext, WorldSettings, NodeContext> contextDecorator,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> brokenAssembly,
            Invariant expectedInvariant,
            Consumer<TestCluster> scenario) {
        assertThat(runScenario(
                                SHORT_IDLE_TIMEOUT,
                                (node, world) -> new ServerAssembly(contextDecorator.apply(node, world), world),
                                scenario)
                        .violations())
                .isEmpty();
        assertThat(runScenario(
                                SHORT_IDLE_TIMEOUT,
                                (node, world) -> brokenAssembly.apply(contextDecorator.apply(node, world), world),
                                scenario)
                        .violationCounts())
                .containsKey(expectedInvariant);
    }

    private static NodeContext restrictToFirstPlayerStore(NodeContext node, WorldSettings world) {
        return SingleCopyAssembly.restrictToStore(
                node,
                Role.WORKER,
                SingleCopyAssembly.listStores(node, world, ResourceId.ofPlayer(1))
                        .getFirst());
    }

    /** A second write of one version stops its partition, so the checker cannot collect the final state. */
    private static void assertForkedHistory(
            SimulationSettings settings,
            BiFunction<NodeContext, WorldSettings, NodeContext> contextDecorator,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> brokenAssembly,
            Consumer<TestCluster> scenario) {
        assertThat(runScenario(
                                settings,
                                (node, world) -> new ServerAssembly(contextDecorator.apply(node, world), world),
                                scenario)
                        .violations())
                .isEmpty();
        assertThatThrownBy(() -> runScenario(
                        settings,
                        (node, world) -> brokenAssembly.apply(contextDecorator.apply(node, world), world),
                        scenario))
                .hasMessageContaining("partition is stopped because the history has forked");
    }

    private static CheckResult runScenario(
            SimulationSettings settings,
            BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory,
            Consumer<TestCluster> scenario) {
        try (var cluster = new TestCluster(settings, assemblyFactory)) {
            scenario.accept(cluster);
            return cluster.verifyRun();
        }
    }
}
