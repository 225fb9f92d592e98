package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each version's rule stores its number in one record, and rejects the edit if a later version has run before it. */
class PluginRolloutTest {
    private static final int ACTION_ID = 2000;

    /** Replies with the version, and uses no shared resource. */
    private static final int REPLY_ACTION_ID = 2001;

    private final Set<NodeId> workersWithoutJars = new HashSet<>();
    private final TestCluster cluster = new TestCluster(
            SimulationSettings.DEFAULTS.withWorkerCount(3), (context, world) -> new ServerAssembly(context, world) {
                @Override
                public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
                    return createWorker(
                            settings,
                            lock,
                            createRules("0"),
                            version -> workersWithoutJars.contains(getContext().nodeId())
                                    ? Optional.empty()
                                    : Optional.of(createRules(version)));
                }
            });
    private final PlacementClient placement = new PlacementClient(cluster.servers.getAdminContext());
    private final List<EditResult> results = new ArrayList<>();
    private boolean isStopped;

    @BeforeEach
    void startPlayers() {
        for (int index = 0; index < 3; index++) {
            submitRepeatedly(
                    cluster.logIn(index + 1), cluster.routeToWorker(index, PluginAssembly.createAction(ACTION_ID, 0)));
        }
        cluster.runMillis(500);
    }

    @AfterEach
    void assertVersionsNeverMixed() {
        try (cluster) {
            isStopped = true;
            cluster.assertInvariantsHold();
            assertThat(results).allMatch(EditResult::isSaved);
        }
    }

    @Test
    void switchesAllWorkersTogether() {
        for (int number = 1; number <= 5; number++) {
            int version = number;
            assertThat(cluster.measureDuration(() -> activateVersion(version))).isLessThan(Duration.ofMillis(300));
            cluster.runMillis(500);
        }
    }

    @Test
    void switchesDespiteLostWorkerAndKeepsVersionAfterPowerLoss() {
        cluster.getWorker(1).losePower();
        activateVersion(1);
        cluster.restartAfterPowerLoss();

        waitForEdits();
    }

    @Test
    void movesWorkAwayFromWorkerThatLacksJars() {
        NodeId workerId = TestCluster.getWorkerId(1);
        workersWithoutJars.add(workerId);
        activateVersion(1);
        cluster.waitUntil(() -> !placement.getLiveWorkers().contains(workerId));
        activateVersion(2);

        workersWithoutJars.clear();
        cluster.waitUntilOwningAreas(workerId);
        waitForEdits();
    }

    @Test
    void savesNoBatchOfExpiredSessionAfterEditOfNewVersion() {
        isStopped = true;
        PlayerClient delayedPlayer = cluster.logIn(10);
        PlayerClient otherPlayer = cluster.logIn(11);
        Action delayedAction = cluster.routeToWorker(1, PluginAssembly.createAction(REPLY_ACTION_ID, 0));
        Action otherAction = cluster.routeToWorker(0, delayedAction);
        cluster.saveEdit(delayedPlayer, delayedAction);
        cluster.saveEdit(otherPlayer, otherAction);
        cluster.runMillis(500);
        List<NodeId> worker = List.of(TestCluster.getWorkerId(1));
        List<NodeId> lockReplicas = cluster.servers.getNodeIds(Role.LOCK);
        List<NodeId> logReplicas = cluster.servers.getNodeIds(Role.COMMITLOG);
        Fault logIsolation = cluster.links.blockBothWays(logReplicas, lockReplicas);
        Fault batchDelay = cluster.links.blockBothWays(worker, logReplicas);
        var _ = cluster.startEdit(delayedPlayer, delayedAction);
        // Without its gateway, no resend fences the batch.
        delayedPlayer.getSdk().close();
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::crashProcess);
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::ensureRunning);
        Fault workerIsolation = cluster.links.blockBothWays(worker, lockReplicas);

        placement.sendRequest(new PlacementProtocol.ActivatePlugins(1, "1", ""));
        cluster.waitUntil(() ->
                placement.getRollout().number() == 1 && placement.getRollout().isComplete());
        assertThat(cluster.runEdit(otherPlayer, otherAction).payload().toStringUtf8())
                .isEqualTo("1");
        batchDelay.reversal().run();
        cluster.runMillis(5000);
        logIsolation.reversal().run();
        workerIsolation.reversal().run();

        var record = (PlayerRecord) new UndoOperator(cluster.servers).readResource(ResourceId.ofPlayer(10));
        assertThat(record.getLastSequenceNumber()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void logRecordsRolloutOfEveryEditDespiteClockStepsAndLeaderChanges(long seed) {
        var random = new Random(seed);
        List<ClusterNode> nodes = cluster.servers.getNodes();
        for (int number = 1; number <= 4; number++) {
            nodes.forEach(node ->
                    node.getMachine().getClock().stepWallClock(Duration.ofSeconds(random.nextInt(-3600, 3600))));
            ClusterNode leader = cluster.findLeader(Role.COMMITLOG);
            placement.sendRequest(new PlacementProtocol.ActivatePlugins(number, Integer.toString(number), ""));
            cluster.runMillis(random.nextInt(30));
            leader.losePower();
            activateVersion(number);
            leader.ensureRunning();
            cluster.runMillis(1000);
        }
        cluster.restartAfterPowerLoss();
        waitForEdits();

        var log = new LogAdminClient(cluster.servers.getAdminContext());
        var head = new CompletableFuture<LogHead>();
        log.fetchHead(head::complete);
        cluster.waitUntil(head::isDone);
        log.close();
        List<RolloutStart> starts = head.join().rolloutStarts();
        assertThat(starts).map(RolloutStart::number).containsExactly(0L, 1L, 2L, 3L, 4L);
        NavigableMap<Long, Long> numbersByPosition =
                readVersionsByPosition(head.join().position());
        assertThat(numbersByPosition.values()).contains(0L, 1L, 2L, 3L, 4L);
        numbersByPosition.forEach((position, number) -> assertThat(starts.get(number.intValue()))
                .isEqualTo(starts.stream()
                        .filter(start -> start.position() < position)
                        .toList()
                        .getLast()));
    }

    /** Returns the version that each batch up to {@code endPosition} has stored in the rule's record. */
    private NavigableMap<Long, Long> readVersionsByPosition(long endPosition) {
        var admin = cluster.servers.getAdminContext();
        var world = cluster.servers.getSettings().world();
        var versionsByPosition = new TreeMap<Long, Long>();
        CompletableFuture<Long> reading = new StoreAdminClient(admin, world, new PartitionViewClient(admin))
                .readAuditTrail(
                        cluster.listInitialStores(ResourceId.ofRecord("versions"))
                                .getFirst(),
                        world.getPartition(ResourceId.ofRecord("versions")),
                        AuditQuery.ofPositions(0, endPosition),
                        record -> record.decodeDeltas().stream()
                                .flatMap(delta -> delta.mutations().stream())
                                .forEach(mutation -> {
                                    if (mutation instanceof Mutation.SetCustomData(String key, byte[] value)
                                            && key.equals("last")) {
                                        versionsByPosition.put(
                                                record.position(),
                                                Long.valueOf(new String(value, StandardCharsets.UTF_8)));
                                    }
                                }));
        cluster.waitUntil(reading::isDone);
        return versionsByPosition;
    }

    private void waitForEdits() {
        int expectedCount = results.size() + 100;
        cluster.waitUntil(() -> results.size() >= expectedCount);
    }

    private void activateVersion(int number) {
        placement.sendRequest(new PlacementProtocol.ActivatePlugins(number, Integer.toString(number), ""));
        cluster.waitUntil(() -> results.getLast().payload().toStringUtf8().equals(Integer.toString(number)));
    }

    private void submitRepeatedly(PlayerClient client, Action action) {
        client.getSdk().submit(action, result -> {
            results.add(result);
            if (!isStopped) {
                submitRepeatedly(client, action);
            }
        });
    }

    private static RuleRegistry createRules(String version) {
        byte[] encoding = version.getBytes(StandardCharsets.UTF_8);
        GamePlugin plugin = registry -> registry.addAction(
                ACTION_ID, PluginAssembly.createRule((payload, resources) -> {}, (payload, transaction) -> {
                    CustomData data = transaction.getOrCreateRecord("versions").getData();
                    if (Arrays.compare(data.getValue("last"), encoding) > 0) {
                        throw new RejectionException("a later version has run: version=" + version);
                    }
                    data.setValue("last", encoding);
                    transaction.setReply(encoding);
                }));
        GamePlugin replyPlugin = registry -> registry.addAction(
                REPLY_ACTION_ID,
                PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> transaction.setReply(encoding)));
        return new RuleRegistry(List.of(plugin, replyPlugin));
    }
}
