package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Players offer four times the load that one role's CPUs can carry. All durations are simulated. */
class CpuOverloadTest {
    private static final int PLAYER_COUNT = 120;

    /** Either role then saturates at 900 to 1,100 edits per second. */
    private static final CpuCosts SLOW_CPU = CpuCosts.MEASURED.scale(40);

    private static final int CAPACITY_EDITS_PER_SECOND = 700;
    private static final int PEAK_EDITS_PER_SECOND = 4000;
    private static final int NORMAL_EDITS_PER_SECOND = 400;

    @Test
    void keepsGoodputAndRecoversWhenGatewaysAreOverloaded() {
        checkOverload(Role.GATEWAY);
    }

    @Test
    void keepsGoodputAndRecoversWhenWorkersAreOverloaded() {
        checkOverload(Role.WORKER);
    }

    @Test
    void answersFirstEditsOfSuddenOverloadWithinTwoSeconds() {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            slowDownRole(cluster, Role.WORKER);

            OpenLoopLoad.Phase onset = load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(3));
            load.waitUntilResolved();

            assertThat(onset.getMaxLatency()).as("time to an outcome").isLessThan(Duration.ofSeconds(2));
        }
    }

    /** The town's players all edit one area, so one worker runs them however many are idle. */
    @Test
    void overloadedTownDoesNotDelayOtherPlayers() {
        try (var cluster = new TestCluster()) {
            var others = new OpenLoopLoad(cluster, PLAYER_COUNT / 2);
            var town = new OpenLoopLoad(
                    cluster,
                    12,
                    PLAYER_COUNT,
                    index -> TestCluster.createChunkPosition(index % 8, Town.BUILDING_HEIGHT));
            slowDownRole(cluster, Role.WORKER);

            OpenLoopLoad.Phase otherOnset = others.startPhase(PLAYER_COUNT, Duration.ofSeconds(8));
            town.runPhase(PEAK_EDITS_PER_SECOND / 4.0, Duration.ofSeconds(8));
            OpenLoopLoad.Phase otherPhase = others.startPhase(PLAYER_COUNT, Duration.ofSeconds(7));
            OpenLoopLoad.Phase townPhase = town.runPhase(PEAK_EDITS_PER_SECOND / 4.0, Duration.ofSeconds(7));
            finishRun(cluster, town, others);

            assertThat(townPhase.getFailedCount()).as("refusals in the town").isPositive();
            assertThat(townPhase.computeLowestShare())
                    .as("lowest share in the town: %s", townPhase)
                    .isGreaterThan(0.5);
            assertThat(otherOnset.getFailedCount() + otherPhase.getFailedCount())
                    .as("failures outside the town")
                    .isZero();
            assertThat(otherPhase.getMaxLatency())
                    .as("latency outside the town")
                    .isLessThan(Duration.ofMillis(200));
        }
    }

    /** Each edit in the market needs its player's chunk and one chunk that all workers want. */
    @Test
    void contendedMarketDoesNotDelayOtherPlayers() {
        try (var cluster = new TestCluster()) {
            int chunkCount = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;
            IntFunction<Position> selectPosition =
                    index -> TestCluster.createChunkPosition(index * chunkCount / 85, Town.BUILDING_HEIGHT);
            var others = new OpenLoopLoad(cluster, 56, 0, index -> selectPosition.apply(29 + index));
            var market = new OpenLoopLoad(
                    cluster, 28, PLAYER_COUNT, index -> selectPosition.apply(1 + index), selectPosition.apply(0));
            slowDownRole(cluster, Role.WORKER);

            OpenLoopLoad.Phase otherOnset = others.startPhase(PLAYER_COUNT, Duration.ofSeconds(8));
            OpenLoopLoad.Phase onset = market.runPhase(PEAK_EDITS_PER_SECOND / 4.0, Duration.ofSeconds(8));
            OpenLoopLoad.Phase otherPhase = others.startPhase(PLAYER_COUNT, Duration.ofSeconds(7));
            OpenLoopLoad.Phase marketPhase = market.runPhase(PEAK_EDITS_PER_SECOND / 4.0, Duration.ofSeconds(7));
            finishRun(cluster, market, others);

            assertThat(onset.getMaxLatency()).as("time to an outcome").isLessThan(Duration.ofSeconds(5));
            assertThat(marketPhase.getFailedCount())
                    .as("refusals in the market")
                    .isPositive();
            assertThat(marketPhase.computeLowestShare())
                    .as("lowest share in the market: %s", marketPhase)
                    .isGreaterThan(0.5);
            assertThat(otherOnset.getFailedCount() + otherPhase.getFailedCount())
                    .as("failures outside the market")
                    .isZero();
            assertThat(otherPhase.getMaxLatency())
                    .as("latency outside the market")
                    .isLessThan(Duration.ofMillis(200));
        }
    }

    /** Neither a gateway nor a worker has a queue. The log's cost per byte is not amortized by larger batches. */
    @Test
    void boundsLatencyWhenCommitLogIsOverloaded() {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            var logCosts = new CpuCosts(0, 0, 3000, 0);
            cluster.servers
                    .getNodes(Role.COMMITLOG)
                    .forEach(node -> node.getMachine().setCpuCosts(logCosts));

            OpenLoopLoad.Phase peak = load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(10));
            finishRun(cluster, load);

            assertThat(peak.getMaxLatency()).as("time to an outcome: %s", peak).isLessThan(Duration.ofSeconds(5));
            assertThat(peak.getFailedCount()).as("refusals").isPositive();
            assertThat(peak.computeLowestShare()).as("lowest share: %s", peak).isGreaterThan(0.5);
        }
    }

    /** The backlog of the outage overloads the slow role for seconds afterwards. */
    @ParameterizedTest
    @CsvSource({"GATEWAY, COMMITLOG", "WORKER, COMMITLOG", "WORKER, LOCK", "WORKER, GATEWAY"})
    void refusesNoEditThatWaitsForOutage(Role slowRole, Role pausedRole) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            slowDownRole(cluster, slowRole);

            OpenLoopLoad.Phase phase = load.startPhase(NORMAL_EDITS_PER_SECOND, Duration.ofSeconds(12));
            cluster.runMillis(1000);
            cluster.servers.getNodes(pausedRole).forEach(ClusterNode::pauseProcess);
            cluster.runMillis(4000);
            cluster.servers.getNodes(pausedRole).forEach(ClusterNode::ensureRunning);
            cluster.runMillis(7000);
            finishRun(cluster, load);

            assertThat(phase.getMaxLatency()).isGreaterThan(Duration.ofMillis(3900));
            assertThat(phase.getFailedCount()).as("failures: %s", phase).isZero();
        }
    }

    /** The workers save about 850 edits per second, so the backlog drains more slowly than some players' grows by chance. */
    @Test
    @KnownBug(id = "hang-29", failure = "failures near the capacity")
    void refusesNoEditAfterOutageNearCapacity() {
        // Whether an edit is refused at one rate depends on the timing of every message.
        List.of(750, 770, 790, 810).forEach(CpuOverloadTest::assertOutageRefusesNoEdit);
    }

    private static void assertOutageRefusesNoEdit(int editsPerSecond) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            slowDownRole(cluster, Role.WORKER);

            OpenLoopLoad.Phase phase = load.startPhase(editsPerSecond, Duration.ofSeconds(20));
            cluster.runMillis(2000);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(ClusterNode::pauseProcess);
            cluster.runMillis(3000);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(ClusterNode::ensureRunning);
            cluster.runMillis(15_000);
            load.waitUntilResolved();

            assertThat(phase.getFailedCount())
                    .as("failures near the capacity: %s", phase)
                    .isZero();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKER", "GATEWAY", "COMMITLOG"})
    void keepsPromisesAndGoodputWhenNodeCrashesUnderOverload(Role crashedRole) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            slowDownRole(cluster, Role.WORKER);
            load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(3));

            ClusterNode node = crashedRole == Role.COMMITLOG
                    ? cluster.findLeader(crashedRole)
                    : cluster.servers.getNodes(crashedRole).getFirst();
            node.losePower();
            OpenLoopLoad.Phase outage = load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(2));
            node.ensureRunning();
            OpenLoopLoad.Phase restart = load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(8));
            finishRun(cluster, load);

            assertThat(outage.getMaxLatency())
                    .as("time to an outcome: %s", outage)
                    .isLessThan(ClientSettings.DEFAULTS.editTimeout());
            assertThat(restart.computeGoodput())
                    .as("goodput: %s", restart)
                    .isGreaterThan(0.6 * CAPACITY_EDITS_PER_SECOND);
        }
    }

    private static void slowDownRole(TestCluster cluster, Role slowRole) {
        cluster.servers.setCpuCosts(CpuCosts.MEASURED);
        cluster.servers.getNodes(slowRole).forEach(node -> node.getMachine().setCpuCosts(SLOW_CPU));
    }

    private static void finishRun(TestCluster cluster, OpenLoopLoad... loads) {
        List.of(loads).forEach(OpenLoopLoad::waitUntilResolved);
        cluster.servers.setCpuCosts(CpuCosts.FREE);
        cluster.assertInvariantsHold();
    }

    private static void checkOverload(Role slowRole) {
        try (var cluster = new TestCluster()) {
            var load = new OpenLoopLoad(cluster, PLAYER_COUNT);
            slowDownRole(cluster, slowRole);

            OpenLoopLoad.Phase capacity = load.runPhase(CAPACITY_EDITS_PER_SECOND, Duration.ofSeconds(5));
            load.waitUntilResolved();
            OpenLoopLoad.Phase peak = load.runPhase(PEAK_EDITS_PER_SECOND, Duration.ofSeconds(15));
            load.runPhase(NORMAL_EDITS_PER_SECOND, Duration.ofSeconds(3));
            OpenLoopLoad.Phase recovered = load.runPhase(NORMAL_EDITS_PER_SECOND, Duration.ofSeconds(5));
            finishRun(cluster, load);

            assertThat(capacity.getFailedCount())
                    .as("failures at capacity: %s", capacity)
                    .isZero();
            assertThat(capacity.getMaxLatency()).as("latency at capacity").isLessThan(Duration.ofSeconds(1));
            assertThat(peak.computeGoodput()).as("the peak is an overload").isLessThan(PEAK_EDITS_PER_SECOND / 2.0);
            assertSoftly(softly -> {
                softly.assertThat(peak.computeGoodput())
                        .as("goodput at the peak: %s", peak)
                        .isGreaterThanOrEqualTo(capacity.computeGoodput());
                softly.assertThat(peak.computeLowestShare())
                        .as("lowest player's share at the peak")
                        .isGreaterThan(0.5);
                softly.assertThat(peak.getMaxLatency())
                        .as("time to an outcome at the peak")
                        .isLessThan(Duration.ofSeconds(5));
                softly.assertThat(recovered.getFailedCount())
                        .as("failures after the peak: %s", recovered)
                        .isZero();
                softly.assertThat(recovered.getMaxLatency())
                        .as("latency after the peak")
                        .isLessThan(Duration.ofMillis(500));
            });
        }
    }
}
