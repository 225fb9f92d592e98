package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Uplink;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow nodes under edits that need every role. All durations are simulated. */
class SlowNodeTest {
    enum Slowness {
        NETWORK,
        CPU,
        DISK
    }

    private static final Duration DELAY = Duration.ofMillis(100);
    private static final Duration MAX_HEALTHY_LATENCY = Duration.ofMillis(60);
    private static final Duration MAX_RETURN_LATENCY = Duration.ofMillis(100);
    private static final int PLAYER_COUNT = 4;
    private static final int CHUNK_COUNT = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;

    private final TestCluster cluster = new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(6));
    private final List<PlayerClient> players =
            LongStream.rangeClosed(1, PLAYER_COUNT).mapToObj(cluster::logIn).toList();
    private int editCount;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "COMMITLOG,  true,  NETWORK",
        "COMMITLOG,  true,  CPU",
        "COMMITLOG,  true,  DISK",
        "COMMITLOG,  false, NETWORK",
        "LOCK,       true,  NETWORK",
        "LOCK,       true,  CPU",
        "LOCK,       false, CPU",
        "WORKER,     false, NETWORK",
        "WORKER,     false, CPU",
        "CHUNKSTORE, false, NETWORK",
    })
    void workLeavesSlowNodeWithinFiveSecondsAndReturnsWithoutSpike(Role role, boolean isLeader, Slowness slowness) {
        assertAvoidedAndReadmitted(List.of(findNode(role, isLeader)), slowness);
    }

    @Test
    void workLeavesMachineWithBothLeadersAndTwoWorkers() {
        List<ClusterNode> nodes = List.of(
                findNode(Role.LOCK, true), findNode(Role.COMMITLOG, true), cluster.getWorker(0), cluster.getWorker(1));
        nodes.forEach(node -> cluster.simulation.getTopology().setHost(node.getId(), "slow-host"));

        assertAvoidedAndReadmitted(nodes, Slowness.NETWORK);
    }

    @ParameterizedTest
    @CsvSource({"LOCK, 40, 60", "LOCK, 100, 50", "COMMITLOG, 800, 100", "GATEWAY, 50, 50", "GATEWAY, 100, 900"})
    void stallsOfAnyPeriodUpToOneSecondAreJudgedInTime(Role role, int runningMillis, int stoppedMillis) {
        ClusterNode node = findNode(role, role != Role.GATEWAY);

        node.getMachine().startThrottling(Duration.ofMillis(runningMillis), Duration.ofMillis(stoppedMillis));

        assertThat(cluster.measureDuration(() -> cluster.waitUntil(() -> isSlow(node))))
                .isLessThan(Duration.ofMillis(4500));
    }

    @Test
    void viewsLeaveSlowStore() {
        PlayerClient viewer = cluster.startClient(PLAYER_COUNT + 1, 1);
        cluster.waitUntil(viewer.getSdk()::isConnected);
        String gatewayZone = cluster.simulation.getTopology().getZone(new NodeId(Role.GATEWAY, 1));
        NodeId store = cluster.listInitialStores(ResourceId.ofPlayer(viewer.getPlayerId())).stream()
                .filter(copy -> cluster.simulation.getTopology().getZone(copy).equals(gatewayZone))
                .findFirst()
                .orElseThrow();
        cluster.runMillis(12_000);

        cluster.simulation.getNetwork().getUplink(store).setDelay(Duration.ofMillis(80));
        cluster.runMillis(1000);
        assertThat(measureVisibility(viewer)).isGreaterThan(Duration.ofMillis(70));
        cluster.runMillis(4000);

        assertThat(measureVisibility(viewer)).isLessThan(Duration.ofMillis(70));
    }

    @ParameterizedTest
    @CsvSource({"WORKER, 6", "WORKER, 2", "COMMITLOG, 2", "LOCK, 2", "LOCK, 3", "CHUNKSTORE, 4", "GATEWAY, 2"})
    void sharedSlownessMovesNothing(Role role, int slowCount) {
        List<ClusterNode> leaders = listLeaders();

        cluster.servers.getNodes(role).subList(0, slowCount).forEach(node -> startSlowness(node, Slowness.NETWORK));
        runEdits(Duration.ofSeconds(10));

        assertThat(countVerdicts()).isZero();
        assertThat(listLeaders()).isEqualTo(leaders);
    }

    @Test
    void pauseIsNoSlowness() {
        ClusterNode worker = cluster.getWorker(0);

        worker.pauseProcess();
        cluster.runMillis(3000);
        worker.ensureRunning();
        runEdits(Duration.ofSeconds(5));

        assertThat(countVerdicts()).isZero();
    }

    @Test
    void leadershipDoesNotOscillateWithIntermittentSlowness() {
        ClusterNode leader = findNode(Role.COMMITLOG, true);
        long term = leader.getMachine().getMetrics().getValue("raft_term");

        for (int cycle = 0; cycle < 8; cycle++) {
            Runnable reversal = startSlowness(leader, Slowness.NETWORK);
            cluster.runMillis(4000);
            reversal.run();
            cluster.runMillis(13_000);
        }

        assertThat(leader.getMachine().getMetrics().getValue("raft_term")).isEqualTo(term + 1);
        assertThat(countVerdicts()).isEqualTo(2);
    }

    /** The leader crashes while its verdict is in flight. The offset varies which replicas have it, and their phases. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250})
    void verdictOutlastsChangeOfLockLeader(int offsetMillis) {
        cluster.runMillis(offsetMillis);
        ClusterNode worker = cluster.getWorker(0);
        startSlowness(worker, Slowness.NETWORK);
        cluster.waitUntil(() -> isSlow(worker));

        findNode(Role.LOCK, true).crashProcess();
        cluster.runMillis(15_000);

        assertThat(isSlow(worker)).isTrue();
        assertThat(countVerdicts()).isOne();
    }

    private void assertAvoidedAndReadmitted(List<ClusterNode> nodes, Slowness slowness) {
        assertThat(runEdits(Duration.ofSeconds(2))).isLessThan(MAX_HEALTHY_LATENCY);

        List<Runnable> reversals =
                nodes.stream().map(node -> startSlowness(node, slowness)).toList();
        runEdits(Duration.ofSeconds(5));

        assertThat(runEdits(Duration.ofSeconds(5))).isLessThan(MAX_HEALTHY_LATENCY);
        assertThat(nodes).allMatch(SlowNodeTest::isSlow).noneMatch(ClusterNode::isLeader);
        List<ClusterNode> leaders = listLeaders();
        reversals.forEach(Runnable::run);
        assertThat(runEdits(Duration.ofSeconds(14))).isLessThan(MAX_RETURN_LATENCY);
        assertThat(nodes).noneMatch(SlowNodeTest::isSlow);
        assertThat(listLeaders()).isEqualTo(leaders);
        assertThat(countVerdicts()).isEqualTo(nodes.size());
        assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
        cluster.servers.getNodeIds(Role.WORKER).forEach(cluster::waitUntilOwningAreas);
        cluster.assertInvariantsHold();
    }

    /** Returns the action that ends the slowness. */
    private Runnable startSlowness(ClusterNode node, Slowness slowness) {
        return switch (slowness) {
            case NETWORK -> {
                Uplink uplink = cluster.simulation.getNetwork().getUplink(node.getId());
                uplink.setDelay(DELAY);
                yield uplink::clearFaults;
            }
            case CPU -> node.getMachine().startThrottling(Duration.ofMillis(40), DELAY);
            case DISK -> {
                node.getMachine().getDisk().setSyncDelay(DELAY);
                yield () -> node.getMachine().getDisk().setSyncDelay(Duration.ofMillis(1));
            }
        };
    }

    /** Each player edits in another area each time, so leases move and stores are read. Returns the longest latency. */
    private Duration runEdits(Duration duration) {
        long endNanos = cluster.simulation.getNowNanos() + duration.toNanos();
        Duration maxLatency = Duration.ZERO;
        while (cluster.simulation.getNowNanos() < endNanos) {
            PlayerClient player = players.get(editCount % PLAYER_COUNT);
            Position position = TestCluster.createChunkPosition(editCount * 331 % CHUNK_COUNT, Town.BUILDING_HEIGHT);
            Action edit = Town.installChest(position, 1, 0);
            editCount++;
            Duration latency = cluster.measureDuration(() -> cluster.saveEdit(player, edit));
            maxLatency = Collections.max(List.of(maxLatency, latency));
            cluster.runMillis(50);
        }
        return maxLatency;
    }

    /** Returns the time from the acknowledgement of another player's gift until {@code viewer} sees it. */
    private Duration measureVisibility(PlayerClient viewer) {
        long stoneCount = viewer.getView().countInventoryItems(NaturalBlocks.STONE);
        cluster.saveEdit(
                players.getFirst(),
                Actions.grantItemsToPlayer(viewer.getPlayerId(), List.of(TestCluster.createStone(1)), 0, 0));
        return cluster.measureDuration(
                () -> cluster.waitUntil(() -> viewer.getView().countInventoryItems(NaturalBlocks.STONE) > stoneCount));
    }

    private ClusterNode findNode(Role role, boolean isLeader) {
        return cluster.servers.getNodes(role).stream()
                .filter(node -> node.isLeader() == isLeader)
                .findFirst()
                .orElseThrow();
    }

    private List<ClusterNode> listLeaders() {
        return cluster.servers.getNodes().stream().filter(ClusterNode::isLeader).toList();
    }

    private long countVerdicts() {
        return cluster.servers.sumMetric("node_slow_verdicts_total");
    }

    private static boolean isSlow(ClusterNode node) {
        return node.getMachine().getMetrics().getValue("node_slow") == 1;
    }
}
