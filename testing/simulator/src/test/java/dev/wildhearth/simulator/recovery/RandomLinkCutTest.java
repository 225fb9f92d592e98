package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cuts random links of one node of each role, and keeps them cut across a leader change. The other nodes reach one
 * another: a gateway, most workers, both majorities and two copies of each partition. All durations are simulated.
 */
class RandomLinkCutTest {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);
    private static final int PLAYER_COUNT = 4;

    private final List<Fault> cuts = new ArrayList<>();
    private final List<Position> chests = new ArrayList<>();
    private int nextHeight = Town.BUILDING_HEIGHT;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("linkCut.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("linkCut.seedCount", 16));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void savesAndShowsEditsWhileLinksStayCut(long seed) {
        runScenario(seed, this::cutLinks);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void savesAndShowsEditsWhileEachLeaderLacksWorker(long seed) {
        runScenario(seed, this::cutWorkerLinks);
    }

    private void runScenario(long seed, BiConsumer<TestCluster, Choices> linkCutter) {
        try (var cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new)) {
            Choices choices = cluster.servers.getChoices();
            List<PlayerClient> players = LongStream.rangeClosed(1, PLAYER_COUNT)
                    .mapToObj(playerId -> cluster.startClient(playerId, (int) playerId % 2))
                    .toList();
            openChests(cluster, players);

            linkCutter.accept(cluster, choices);
            assertEditsSavedAndVisible(cluster, players, 1);
            ClusterNode leader = cluster.findLeader(choices.drawElement(List.of(Role.LOCK, Role.COMMITLOG)));
            leader.pauseProcess();
            cluster.runMillis(1000);
            leader.ensureRunning();
            assertEditsSavedAndVisible(cluster, players, 0);

            cuts.forEach(cut -> cut.reversal().run());
            cluster.assertInvariantsHold();
        }
    }

    private void cutLinks(TestCluster cluster, Choices choices) {
        for (Role role : List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY)) {
            boolean isLeaderAffected = (role == Role.LOCK || role == Role.COMMITLOG) && choices.drawEvent(0.5);
            List<NodeId> node = List.of(
                    isLeaderAffected
                            ? cluster.findLeader(role).getId()
                            : choices.drawElement(cluster.servers.getNodeIds(role)));
            double cutProbability = choices.drawElement(List.of(0.0, 0.1, 0.3, 0.5, 0.8));
            for (ClusterNode peerNode : cluster.servers.getNodes()) {
                List<NodeId> peer = List.of(peerNode.getId());
                if (!peer.equals(node) && choices.drawEvent(cutProbability)) {
                    cuts.add(
                            switch (choices.random().nextInt(4)) {
                                case 0 -> cluster.links.blockOneWay(node, peer);
                                case 1 -> cluster.links.blockOneWay(peer, node);
                                default -> cluster.links.blockBothWays(node, peer);
                            });
                }
            }
        }
    }

    /** Each leader lacks one of two workers, and the third worker lacks random followers, stores and gateways. */
    private void cutWorkerLinks(TestCluster cluster, Choices choices) {
        List<NodeId> workers = new ArrayList<>(cluster.servers.getNodeIds(Role.WORKER));
        Collections.shuffle(workers, choices.random());
        List<NodeId> outsider = List.of(workers.removeLast());
        for (Role role : List.of(Role.LOCK, Role.COMMITLOG)) {
            NodeId leader = cluster.findLeader(role).getId();
            cuts.add(cluster.links.blockBothWays(List.of(leader), List.of(choices.drawElement(workers))));
            for (NodeId replica : cluster.servers.getNodeIds(role)) {
                if (!replica.equals(leader) && choices.drawEvent(0.7)) {
                    cuts.add(cluster.links.blockBothWays(List.of(replica), outsider));
                }
            }
        }
        for (Role role : List.of(Role.CHUNKSTORE, Role.GATEWAY)) {
            if (choices.drawEvent(0.4)) {
                cuts.add(cluster.links.blockBothWays(outsider, cluster.servers.getNodeIds(role)));
            }
        }
    }

    private void openChests(TestCluster cluster, List<PlayerClient> players) {
        for (PlayerClient player : players) {
            Position chest = drawPosition(cluster);
            cluster.saveEdit(player, Town.installChest(chest, 2, 0));
            player.getSdk().openContainer(chest);
            cluster.waitUntil(() -> player.getView().getContainer(chest).isPresent());
            chests.add(chest);
        }
    }

    /** Each player edits a random chunk, and takes one stone from the chest that the next player has opened. */
    private void assertEditsSavedAndVisible(TestCluster cluster, List<PlayerClient> players, int expectedStoneCount) {
        long deadlineNanos = cluster.simulation.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
        cluster.simulation.runFor(cluster.servers.getChoices().drawDuration(50, 5000));
        for (int index = 0; index < PLAYER_COUNT; index++) {
            submitEdit(players.get(index), Town.installChest(drawPosition(cluster), 1, 0));
            submitEdit(
                    players.get(index),
                    Actions.exchangeItems(chests.get((index + 1) % PLAYER_COUNT), null, TestCluster.createStone(1)));
        }
        for (PlayerClient player : players) {
            assertByDeadline(
                    cluster,
                    deadlineNanos,
                    player + " has its results",
                    () -> player.getSdk().getPendingEditCount() == 0);
        }
        for (PlayerClient player : players) {
            Position chest = chests.get(players.indexOf(player));
            assertByDeadline(
                    cluster,
                    deadlineNanos,
                    player + " sees the edit",
                    () -> player.getView()
                            .getContainer(chest)
                            .filter(slots ->
                                    slots.stream().mapToInt(Items::getCount).sum() == expectedStoneCount)
                            .isPresent());
        }
    }

    /** Repeats an edit that has expired while it waited for a resource. */
    private static void submitEdit(PlayerClient player, Action edit) {
        player.getSdk().submit(edit, result -> {
            if (!result.isSaved()) {
                assertThat(result.status()).as(result.reason()).isEqualTo(EditResult.Status.EXPIRED);
                submitEdit(player, edit);
            }
        });
    }

    private Position drawPosition(TestCluster cluster) {
        int chunkCount = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;
        return TestCluster.createChunkPosition(cluster.simulation.getRandom().nextInt(chunkCount), nextHeight++);
    }

    private void assertByDeadline(
            TestCluster cluster, long deadlineNanos, String description, BooleanSupplier condition) {
        boolean holds = cluster.simulation.runUntil(
                condition, Duration.ofNanos(deadlineNanos - cluster.simulation.getNowNanos()));
        assertThat(holds)
                .as(
                        "%s: leaders=%s cuts=%s",
                        description,
                        cluster.servers.getNodes().stream()
                                .filter(ClusterNode::isLeader)
                                .toList(),
                        cuts.stream().map(Fault::target).toList())
                .isTrue();
    }
}
