package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Views of busy chunks converge soon after gateways and stores have been starved, while players reconnected. */
class OverloadedViewTest {
    private static final int PLAYER_COUNT = 6;
    private static final int STEP_MILLIS = 20;
    private static final Duration MAX_CONVERGENCE = Duration.ofSeconds(3);

    private TestCluster cluster;
    private SplittableRandom random;
    private List<PlayerClient> players;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("wildhearth.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("wildhearth.seedCount", 2));
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void convergesAfterOverload(long seed) {
        random = new SplittableRandom(seed);
        cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new);
        players = IntStream.rangeClosed(1, PLAYER_COUNT)
                .mapToObj(playerId -> cluster.startClient(playerId, playerId % 2))
                .toList();
        players.forEach(player -> cluster.waitUntil(player.getSdk()::isConnected));

        for (int phase = 0; phase < 10; phase++) {
            runOverloadPhase();
        }
        cluster.waitUntil(() -> players.stream()
                .allMatch(player ->
                        player.getSdk().isConnected() && player.getSdk().getPendingEditCount() == 0));
        Duration convergence = measureConvergence();

        cluster.assertInvariantsHold();
        assertThat(convergence).isLessThan(MAX_CONVERGENCE);
    }

    private void runOverloadPhase() {
        List<ClusterNode> nodes = new ArrayList<>(cluster.servers.getNodes(Role.CHUNKSTORE));
        nodes.addAll(cluster.servers.getNodes(Role.GATEWAY));
        double[] runProbabilities = nodes.stream()
                .mapToDouble(node -> node.getId().role() == Role.GATEWAY
                        ? random.nextDouble(0.1, 1)
                        : Math.max(0, random.nextDouble(-0.4, 1)))
                .toArray();
        if (random.nextInt(3) == 0) {
            // A gateway that loses all of its players subscribes to their chunks again.
            players.forEach(player -> player.getSdk().reconnect());
        }
        Fault lag = cluster.links.blockOneWay(
                cluster.servers.getNodeIds(Role.COMMITLOG),
                cluster.servers.getNodeIds(Role.CHUNKSTORE).stream()
                        .filter(_ -> random.nextInt(3) == 0)
                        .toList());
        for (int step = random.nextInt(20, 120); step > 0; step--) {
            for (int index = 0; index < nodes.size(); index++) {
                if (random.nextDouble() < runProbabilities[index]) {
                    nodes.get(index).ensureRunning();
                } else {
                    nodes.get(index).pauseProcess();
                }
            }
            makeRandomCall();
            cluster.runMillis(STEP_MILLIS);
        }
        lag.reversal().run();
        nodes.forEach(ClusterNode::ensureRunning);
    }

    private void makeRandomCall() {
        PlayerClient player = players.get(random.nextInt(PLAYER_COUNT));
        if (random.nextInt(100) == 0) {
            player.getSdk().reconnect();
        } else if (player.getSdk().isConnected()) {
            player.getSdk().submit(Town.changeAllChunks(), _ -> {});
        }
    }

    /** Returns the time of the last change of a view, within a period that exceeds the longest wait of a read. */
    private Duration measureConvergence() {
        long lastChangeMillis = 0;
        List<Long> versions = listVersions();
        for (long elapsedMillis = 100; elapsedMillis <= 20_000; elapsedMillis += 100) {
            cluster.runMillis(100);
            List<Long> previousVersions = versions;
            versions = listVersions();
            lastChangeMillis = versions.equals(previousVersions) ? lastChangeMillis : elapsedMillis;
        }
        return Duration.ofMillis(lastChangeMillis);
    }

    private List<Long> listVersions() {
        List<Long> versions = new ArrayList<>();
        for (PlayerClient player : players) {
            for (Position corner : Town.listCorners(0)) {
                versions.add(player.getView()
                        .getChunkVersion(corner.getX() >> 4, corner.getZ() >> 4)
                        .orElse(-1));
            }
        }
        return versions;
    }
}
