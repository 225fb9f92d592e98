package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedMetrics;
import dev.wildhearth.simulator.EditLinks;
import dev.wildhearth.simulator.FenceInterceptingAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partial partitions, expiry, overload and graceful stops. All durations are simulated. */
class WorkerAvailabilityTest {
    private static final Duration MAX_HEALTHY_LATENCY = Duration.ofMillis(200);

    private static final Action GRANT = Actions.grantItems(List.of(createStone(1)), 0, 0);

    /** The transport's keepalive timeout plus one session term. */
    private static final Duration MAX_TAKEOVER_TIME = Duration.ofSeconds(8);

    @Test
    void workerThatWaitsOnlyForFencesReportsProblem() {
        var heldAnswers = new ArrayList<Runnable>();
        try (var cluster = new TestCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(1),
                (node, world) -> new FenceInterceptingAssembly(
                        node,
                        world,
                        (worker, resourceId, token, position) ->
                                heldAnswers.add(() -> worker.onFenced(resourceId, token, position))))) {
            cluster.startClient(1, 0);

            cluster.runMillis(5000);
            assertThat(cluster.getWorker(0).getProblems())
                    .singleElement()
                    .asString()
                    .contains("wait for the commit log");

            cluster.getWorker(0).getMachine().getContext().loop().execute(() -> heldAnswers.forEach(Runnable::run));
            cluster.runMillis(100);
            assertThat(cluster.getWorker(0).getProblems()).isEmpty();
        }
    }

    @Test
    void playersLeaveGatewayThatReachesNoWorker() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            Fault partition = cluster.links.blockBothWays(
                    List.of(new NodeId(Role.GATEWAY, 0)), cluster.servers.getNodeIds(Role.WORKER));

            assertThat(cluster.measureDuration(() -> cluster.saveEdit(player, Town.changeAllChunks())))
                    .isLessThan(MAX_TAKEOVER_TIME.multipliedBy(2));

            partition.reversal().run();
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void backlogFollowsItsAreaToNewOwner() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            NodeId owner = TestCluster.getWorkerId(0);
            Action edit = cluster.routeToWorker(owner.index(), Town.changeAllChunks());
            var position = cluster.findOwnedPosition(owner).orElseThrow();
            cluster.getWorker(0).crashProcess();
            cluster.waitUntil(() -> !owner.equals(cluster.findOwner(position)));
            Fault slowReads = cluster.links.blockOneWay(
                    List.of(cluster.findOwner(position)), cluster.servers.getNodeIds(Role.CHUNKSTORE));
            var results = Collections.nCopies(10, edit).stream()
                    .map(action -> cluster.startEdit(player, action))
                    .toList();

            cluster.getWorker(0).ensureRunning();
            cluster.waitUntil(() -> owner.equals(cluster.findOwner(position)));
            // The former owner receives the placement on another connection than this test does.
            cluster.runMillis(5);
            slowReads.reversal().run();

            results.forEach(cluster::waitUntilSaved);
            assertThat(cluster.getWorker(0).getMachine().getMetrics().getValue("worker_edits_total"))
                    .isEqualTo(results.size() - 1L);
            cluster.assertInvariantsHold();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMITLOG", "CHUNKSTORE", "GATEWAY"})
    void areasOfPartitionedWorkerBecomeAndStayAvailable(Role unreachableRole) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = buildTown(cluster);
            NodeId owner = cluster.findOwner(Town.MACHINE_CHESTS.getFirst());
            Action neighborEdit = cluster.routeToWorker((owner.index() + 1) % 3, Town.changeAllChunks());
            Fault partition = cluster.links.blockBothWays(List.of(owner), cluster.servers.getNodeIds(unreachableRole));
            // The neighbor takes the owner's cached chunks, so that the owner must read them again.
            Runnable saveBothEdits = () ->
                    List.of(neighborEdit, Town.changeAllChunks()).forEach(action -> cluster.saveEdit(player, action));

            Duration stall = cluster.measureDuration(saveBothEdits);
            assertThat(stall).isBetween(Duration.ofSeconds(1), MAX_TAKEOVER_TIME);
            cluster.simulation.runFor(MAX_TAKEOVER_TIME.minus(stall));

            for (int second = 0; second < 30; second++) {
                long stepCount = cluster.servers.sumMetric("machine_steps_total", "outcome", "saved");
                assertThat(cluster.measureDuration(saveBothEdits))
                        .as("second=%d", second)
                        .isLessThan(MAX_HEALTHY_LATENCY);
                cluster.runMillis(1000);
                assertThat(cluster.servers.sumMetric("machine_steps_total", "outcome", "saved"))
                        .isGreaterThan(stepCount);
            }
            partition.reversal().run();
            cluster.runMillis(5000);
            cluster.waitUntilOwningAreas(owner);
            SimulatedMetrics metrics =
                    cluster.servers.getNode(owner).getMachine().getMetrics();
            long editCount = metrics.getValue("worker_edits_total");
            cluster.saveEdit(player, cluster.routeToWorker(owner.index(), Town.changeAllChunks()));
            assertThat(metrics.getValue("worker_edits_total")).isEqualTo(editCount + 1);
            cluster.assertInvariantsHold();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMITLOG", "CHUNKSTORE"})
    void storageOutageExpiresNoSession(Role failedRole) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = buildTown(cluster);
            cluster.servers.getNodes(failedRole).forEach(ClusterNode::losePower);
            cluster.runMillis(12_000);
            cluster.servers.getNodes(failedRole).forEach(ClusterNode::ensureRunning);
            cluster.saveEdit(player, Town.changeAllChunks());

            cluster.assertInvariantsHold();
            assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void editExpiresWithoutEffectAndItsDuplicatesDelayNoLaterEdit(int duplicateCount) {
        Position chest = Town.CHESTS.getFirst();
        var isChunkUnavailable = new AtomicBoolean();
        var duplicatesNextMessage = new AtomicBoolean();
        BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory = (context, world) -> {
            NodeContext duplicatingContext = EditLinks.interceptRequests(context, (connection, message) -> {
                connection.send(message);
                if (!message.requests().isEmpty() && duplicatesNextMessage.getAndSet(false)) {
                    for (int count = 1; count <= duplicateCount; count++) {
                        context.loop().schedule(Duration.ofSeconds(2L * count), () -> connection.send(message));
                    }
                }
            });
            return new FenceInterceptingAssembly(duplicatingContext, world, (worker, resourceId, token, position) -> {
                if (!resourceId.isChunk() || !isChunkUnavailable.get()) {
                    worker.onFenced(resourceId, token, position);
                }
            });
        };
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS, assemblyFactory)) {
            PlayerClient player = cluster.logIn(1);
            PlayerClient otherPlayer = cluster.logIn(2);
            Action grant = cluster.routeToWorker(0, Actions.grantItems(List.of(createStone(1)), 0, 0));
            cluster.saveEdit(player, cluster.routeToWorker(1, Town.installChest(chest, 5, 0)));
            isChunkUnavailable.set(true);
            duplicatesNextMessage.set(true);

            var withdrawal = cluster.startEdit(
                    player, cluster.routeToWorker(0, Actions.exchangeItems(chest, null, createStone(5))));
            // These edits keep the gateway from substituting the worker.
            while (!cluster.simulation.runUntil(withdrawal::isDone, MAX_HEALTHY_LATENCY)) {
                cluster.saveEdit(otherPlayer, grant);
            }

            assertThat(withdrawal.join().status()).isEqualTo(EditResult.Status.EXPIRED);
            // The worker answers the transmission that a duplicate replaces with a retry.
            assertThat(cluster.servers.sumMetric("gateway_resends_total") > 0)
                    .as("gateway has resent the edit")
                    .isEqualTo(duplicateCount > 0);
            assertThat(cluster.measureDuration(() -> cluster.saveEdit(player, grant)))
                    .isLessThan(MAX_HEALTHY_LATENCY);
            assertThat(cluster.countItems(player, chest)).isEqualTo(5);
            cluster.assertInvariantsHold();
        }
    }

    /** The connection stays open and the worker answers pings, so only the timeout of 4 s reveals the loss. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 20", "3, 20"})
    void resendsRequestsThatWorkerHasNotReceived(int workerCount, int editCount) {
        var dropsEdits = new AtomicBoolean();
        try (var cluster = new TestCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(workerCount),
                (context, world) -> new ServerAssembly(
                        EditLinks.interceptRequests(context, (connection, message) -> {
                            if (!dropsEdits.get()) {
                                connection.send(message);
                            }
                        }),
                        world))) {
            PlayerClient player = cluster.logIn(1);
            dropsEdits.set(true);
            var results = Collections.nCopies(editCount, GRANT).stream()
                    .map(player.getSdk()::submitAsync)
                    .toList();
            cluster.runMillis(100);
            dropsEdits.set(false);

            assertThat(results).noneMatch(CompletableFuture::isDone);
            cluster.runMillis(4400);

            assertThat(results)
                    .as("edits after 4.5 s")
                    .allMatch(result -> result.isDone() && result.join().isSaved());
            assertThat(player.getView().countInventoryItems(NaturalBlocks.STONE))
                    .isEqualTo(editCount);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void resendsRequestThatBrokenLinkToOnlyWorkerHasLost() {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(1))) {
            PlayerClient player = cluster.logIn(1);
            Fault cut = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.GATEWAY), cluster.servers.getNodeIds(Role.WORKER));
            var result = cluster.startEdit(player, GRANT);
            cluster.getWorker(0).losePower();
            cluster.getWorker(0).ensureRunning();
            cut.reversal().run();

            assertThat(cluster.measureDuration(() -> cluster.waitUntilSaved(result)))
                    .isLessThan(MAX_TAKEOVER_TIME);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void resendsNoRequestThatWaitsForItsCommit() {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(1))) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, GRANT);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(ClusterNode::pauseProcess);
            var result = cluster.startEdit(player, GRANT);
            cluster.runMillis(9000);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(ClusterNode::ensureRunning);

            cluster.waitUntilSaved(result);
            assertThat(cluster.servers.sumMetric("gateway_resends_total")).isZero();
        }
    }

    @Test
    void overloadedWorkerAnswersRetryAndEveryEditIsSavedOnce() {
        try (var cluster = new TestCluster(TestCluster.createSettings(WorkerSettings.DEFAULTS.idleLeaseTimeout(), 4))) {
            List<PlayerClient> players =
                    LongStream.rangeClosed(1, 8).mapToObj(cluster::logIn).toList();
            Position chest = Town.CHESTS.getFirst();
            cluster.saveEdit(players.getFirst(), Town.installChest(chest, 100, 0));
            assertThat(cluster.servers.sumMetric("worker_retries_total")).isZero();

            players.stream()
                    .flatMap(player -> Collections.nCopies(10, player).stream())
                    .map(player -> player.getSdk().submitAsync(Actions.exchangeItems(chest, null, createStone(1))))
                    .toList()
                    .forEach(cluster::waitUntilSaved);

            assertThat(cluster.servers.sumMetric("worker_retries_total")).isPositive();
            assertThat(cluster.countItems(players.getFirst(), chest)).isEqualTo(20);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void stoppingWorkerHandsOverItsLeasesWithoutExpiryOrStall() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = buildTown(cluster);
            ClusterNode owner = cluster.servers.getNode(cluster.findOwner(Town.MACHINE_CHESTS.getFirst()));

            owner.stopProcess();
            for (int count = 0; count < 100; count++) {
                assertThat(cluster.measureDuration(() -> cluster.saveEdit(player, Town.changeAllChunks())))
                        .isLessThan(MAX_HEALTHY_LATENCY);
            }

            assertThat(owner.getMachine().isRunning()).isFalse();
            cluster.runMillis(3000);
            assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
            owner.ensureRunning();
            cluster.assertInvariantsHold();
        }
    }

    /** Installs a conveyor whose worker leases all four chunks in every step. */
    private static PlayerClient buildTown(TestCluster cluster) {
        PlayerClient player = cluster.logIn(1);
        Town.MACHINE_CHESTS.forEach(position -> cluster.saveEdit(player, Town.installChest(position, 0, 2)));
        cluster.saveEdit(player, Town.installConveyor("ring", Town.MACHINE_CHESTS, true, 4));
        cluster.runMillis(1000);
        return player;
    }
}
