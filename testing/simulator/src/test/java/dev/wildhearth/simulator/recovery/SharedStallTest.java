package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.AreaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stalls that all nodes of a role share. The simulation has no garbage collector, compiler or cost of computation. */
class SharedStallTest {
    private static final int SIDE_AREAS = SimulationSettings.WORLD_SIDE_CHUNKS / AreaId.SIDE_CHUNKS;
    private static final int MAX_QUEUED_REQUESTS = 500;

    private final TestCluster cluster =
            new TestCluster(TestCluster.createSettings(Duration.ofMinutes(2), MAX_QUEUED_REQUESTS)
                    .withWorkerCount(4));
    private final List<CompletableFuture<EditResult>> areaResults = new ArrayList<>();
    private int editCount;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void backlogCausesNoResends() {
        PlayerClient player = cluster.logIn(1);
        pauseStores();
        var results = IntStream.range(0, 20)
                .mapToObj(_ -> player.getSdk().submitAsync(createEdit()))
                .toList();
        cluster.runMillis(4500);
        resumeStores();
        results.forEach(cluster::waitUntilSaved);

        assertThat(cluster.servers.sumMetric("gateway_resends_total"))
                .as("resends on healthy links")
                .isZero();
    }

    @Test
    void drainsBacklogWithoutResendsOrMoves() {
        List<PlayerClient> players = logInPlayerPerArea();
        List<NodeId> owners = listAreaOwners();

        for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
            pauseStores();
            runLoad(players, 5);
            resumeStores();
            cluster.runMillis(100);
        }
        runLoad(players, 5);

        assertThat(areaResults)
                .allMatch(result -> result.isDone() && result.join().isSaved());
        assertThat(cluster.servers.sumMetric("gateway_resends_total")).isZero();
        assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
        assertThat(listAreaOwners()).isEqualTo(owners);
    }

    @Test
    void resendsOnlyRefusedRequestsToFullWorker() {
        List<PlayerClient> players = logInPlayerPerArea();
        pauseStores();
        for (int index = 0; index < 35; index++) {
            submitAreaEdits(players);
            cluster.runMillis(20);
        }
        cluster.runMillis(3000);
        resumeStores();

        areaResults.forEach(cluster::waitUntilSaved);
        assertThat(cluster.servers.sumMetric("gateway_resends_total")).isLessThan(areaResults.size());
    }

    @Test
    void givesNoVerdictToSlowestWorkerDuringSharedBacklog() {
        List<PlayerClient> players = logInPlayerPerArea();
        pauseStores();
        runLoad(players, 2);

        cluster.getWorker(0).getMachine().startThrottling(Duration.ofMillis(20), Duration.ofMillis(200));
        runLoad(players, 5);

        assertThat(cluster.servers.sumMetric("node_slow_verdicts_total")).isZero();
        resumeStores();
        areaResults.forEach(cluster::waitUntilSaved);
        cluster.waitUntil(() -> cluster.servers.sumMetric("node_slow_verdicts_total") == 1);
    }

    private void pauseStores() {
        cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::pauseProcess);
    }

    private void resumeStores() {
        cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::ensureRunning);
    }

    private List<PlayerClient> logInPlayerPerArea() {
        return IntStream.rangeClosed(1, SIDE_AREAS * SIDE_AREAS)
                .mapToObj(cluster::logIn)
                .toList();
    }

    private List<NodeId> listAreaOwners() {
        return IntStream.range(0, SIDE_AREAS * SIDE_AREAS)
                .mapToObj(areaIndex -> cluster.findOwner(createAreaPosition(areaIndex, 0)))
                .toList();
    }

    /** Each player submits four edits per second. */
    private void runLoad(List<PlayerClient> players, int seconds) {
        for (int index = 0; index < 4 * seconds; index++) {
            submitAreaEdits(players);
            cluster.runMillis(250);
        }
    }

    /** Each player edits the next chunk of its area. */
    private void submitAreaEdits(List<PlayerClient> players) {
        for (int areaIndex = 0; areaIndex < players.size(); areaIndex++) {
            Action edit = Town.installChest(createAreaPosition(areaIndex, editCount), 1, 0);
            areaResults.add(players.get(areaIndex).getSdk().submitAsync(edit));
        }
        editCount++;
    }

    private static Position createAreaPosition(int areaIndex, int editIndex) {
        int sideChunks = AreaId.SIDE_CHUNKS;
        int chunkX = areaIndex % SIDE_AREAS * sideChunks + editIndex % sideChunks;
        int chunkZ = areaIndex / SIDE_AREAS * sideChunks + editIndex / sideChunks % sideChunks;
        return TestCluster.createChunkPosition(
                chunkZ * SimulationSettings.WORLD_SIDE_CHUNKS + chunkX,
                Town.BUILDING_HEIGHT + editIndex / (sideChunks * sideChunks));
    }

    /** Each edit is in another area than the previous one. */
    private Action createEdit() {
        int chunkCount = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;
        return Town.installChest(
                TestCluster.createChunkPosition(editCount++ * 331 % chunkCount, Town.BUILDING_HEIGHT), 1, 0);
    }
}
