package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Edits at a fixed rate while all nodes wait for cores. Periodic pauses model that wait, since simulated code takes no time. */
class CpuStarvationTest {
    private record EditSample(boolean isSaved, Duration latency) {}

    private static final int PLAYER_COUNT = 8;
    private static final int EDIT_COUNT = 300;
    private static final int EDIT_INTERVAL_MILLIS = 50;
    private static final int CHUNK_COUNT = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;

    private final TestCluster cluster = new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(6));
    private final List<PlayerClient> players = IntStream.rangeClosed(1, PLAYER_COUNT)
            .mapToObj(playerId -> cluster.startClient(
                    playerId, ClientSettings.DEFAULTS.withViewRadiusChunks(1).withInitialGatewayIndex(playerId % 2)))
            .toList();

    @BeforeEach
    void waitUntilLoggedIn() {
        players.forEach(player -> cluster.waitUntil(player.getSdk()::isConnected));
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    /** Each node loses 15% of its time, as with 5 of 32 cores stolen. Each pause is shorter than the 50 ms tick. */
    @Test
    @KnownBug(id = "hang-10", failure = "p99 of edit latency")
    void savesEditsWithinOneTickOnBusyCores() {
        throttleNodes(Duration.ofMillis(170), Duration.ofMillis(30));

        assertLatencyIsWithinOneTick();
    }

    @Test
    void savesEditsWithinOneTickOnIdleCores() {
        assertLatencyIsWithinOneTick();
    }

    /** Each restarted node waits for a core four times as long as it runs, as in a cold start on one machine. */
    @Test
    @KnownBug(id = "hang-8", failure = "failed edit count")
    void savesAllEditsAfterPowerLossOnBusyCores() {
        restartNodesAfterPowerLoss();
        throttleNodes(Duration.ofMillis(25), Duration.ofMillis(100));

        assertAllEditsAreSaved();
    }

    /** As in the benchmark's cold start, the replicas keep running, and share the saturated cores. */
    @Test
    @KnownBug(id = "hang-7", failure = "failed edit count")
    void savesAllEditsAfterColdStartOnBusyCores() {
        List<ClusterNode> restartedNodes = cluster.servers.getNodes().stream()
                .filter(node -> !List.of(Role.LOCK, Role.COMMITLOG)
                        .contains(node.getMachine().getId().role()))
                .toList();
        restartedNodes.forEach(ClusterNode::losePower);
        restartedNodes.forEach(ClusterNode::ensureRunning);
        throttleNodes(Duration.ofMillis(25), Duration.ofMillis(100));

        assertAllEditsAreSaved();
    }

    @Test
    void savesAllEditsAfterPowerLossOnIdleCores() {
        restartNodesAfterPowerLoss();

        assertAllEditsAreSaved();
    }

    private void restartNodesAfterPowerLoss() {
        cluster.servers.getNodes().forEach(ClusterNode::losePower);
        cluster.runMillis(1000);
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
    }

    /** Offsets the nodes' cycles, so that their pauses do not coincide. */
    private void throttleNodes(Duration runningTime, Duration stoppedTime) {
        long periodMillis = runningTime.plus(stoppedTime).toMillis();
        long offsetMillis = 0;
        for (ClusterNode node : cluster.servers.getNodes()) {
            cluster.simulation.schedule(
                    Duration.ofMillis(offsetMillis), () -> node.getMachine().startThrottling(runningTime, stoppedTime));
            offsetMillis = (offsetMillis + 37) % periodMillis;
        }
    }

    private void assertLatencyIsWithinOneTick() {
        List<EditSample> samples = runEdits();
        assertThat(samples).allMatch(EditSample::isSaved);
        List<Duration> latencies =
                samples.stream().map(EditSample::latency).sorted().toList();
        assertThat(latencies.get(EDIT_COUNT * 99 / 100 - 1))
                .as("p99 of edit latency")
                .isLessThan(Duration.ofMillis(50));
    }

    private void assertAllEditsAreSaved() {
        assertThat(runEdits().stream().filter(sample -> !sample.isSaved()).count())
                .as("failed edit count")
                .isZero();
    }

    private List<EditSample> runEdits() {
        var samples = new ArrayList<CompletableFuture<EditSample>>();
        for (int index = 0; index < EDIT_COUNT; index++) {
            long startNanos = cluster.simulation.getNowNanos();
            samples.add(players.get(index % PLAYER_COUNT)
                    .getSdk()
                    .submitAsync(createEdit(index))
                    .thenApply(result -> new EditSample(
                            result.isSaved(), Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos))));
            cluster.runMillis(EDIT_INTERVAL_MILLIS);
        }
        samples.forEach(sample -> cluster.waitUntil(sample::isDone));
        return samples.stream().map(CompletableFuture::join).toList();
    }

    /** Alternates between chunks all over the world and pairs of the town's contended chunks. */
    private static Action createEdit(int index) {
        if (index % 2 == 0) {
            return Town.installChest(
                    TestCluster.createChunkPosition(index * 331 % CHUNK_COUNT, Town.BUILDING_HEIGHT), 1, 0);
        }
        List<Position> corners = Town.listCorners(250);
        return Actions.triggerExplosion(
                List.of(corners.get(index / 2 % corners.size()), corners.get((index / 2 + 1) % corners.size())), 1);
    }
}
