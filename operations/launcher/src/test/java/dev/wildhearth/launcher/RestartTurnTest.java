package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTurnTest {
    private static final List<NodeId> NODE_IDS = IntStream.range(0, 3)
            .mapToObj(index -> new NodeId(Role.LOCK, index))
            .toList();

    private final Map<NodeId, NodeStatus.State> statesById = new HashMap<>();

    private List<String> obstacles = List.of();

    @TempDir
    private Path root;

    /** Other commands take steps between a command's reads of two peers, and between its last read and its claim. */
    @Test
    void grantsOneTurnAtOnceAndEveryTurnInTheEnd() {
        for (int seed = 0; seed < 200; seed++) {
            var commands = new InterleavedCommands(new SplittableRandom(seed));
            for (int stepCount = 0; !commands.turnsById.isEmpty(); stepCount++) {
                assertThat(stepCount).as("seed=%d", seed).isLessThan(1000);
                commands.runRandomStep();
            }
        }
    }

    @Test
    void refusesRestartWhilePeerIsFailing() {
        statesById.put(NODE_IDS.getFirst(), NodeStatus.State.FAILING);

        try (RestartTurn turn = createTurn(NODE_IDS.getLast(), () -> {})) {
            assertThatThrownBy(() -> Polling.pollUntil(turn::tryAcquire, Duration.ofMinutes(1)))
                    .hasMessageContaining("lock-0 is failing: disk is full");
        }
    }

    @Test
    void waitsWithoutClaimWhileServingPeersNeedTheNode() {
        obstacles = List.of("missing_links=[lock-0/lock-1]");

        try (RestartTurn turn = createTurn(NODE_IDS.getLast(), () -> {})) {
            assertThat(List.of(turn.tryAcquire(), turn.tryAcquire())).containsOnly(false);
            assertThat(ProcessLock.isHeld(root.resolve("lock-2"))).isFalse();
            obstacles = List.of();
            assertThat(List.of(turn.tryAcquire(), turn.tryAcquire())).containsExactly(false, true);
        }
    }

    /** Each read of the peers takes longer than the timeout. */
    @Test
    void timesOutOnlyOnceNoFurtherPeerHasItsTurn() {
        var readCount = new AtomicInteger();
        Supplier<List<NodeStatus>> peers = () -> List.of(NodeStatuses.createStatus(
                new NodeId(Role.WORKER, Math.min(readCount.incrementAndGet(), 30)),
                NodeStatus.State.RECOVERING,
                "0.1.0",
                true));

        try (var turn = new RestartTurn(NodeId.parse("worker-0"), root.resolve("worker-0"), peers, List::of)) {
            assertThatThrownBy(() -> turn.waitForTurn(Duration.ZERO)).hasMessageContaining("worker-30 is restarting");
        }
    }

    @Test
    void waitsForRetiringStoreThatIsDown() {
        assertThat(selectPeersWithRetiringNodeDown(Role.CHUNKSTORE)).hasSize(1);
        assertThat(selectPeersWithRetiringNodeDown(Role.WORKER)).isEmpty();
    }

    private static List<NodeStatus> selectPeersWithRetiringNodeDown(Role role) {
        var retiringId = new NodeId(role, 1);
        return RestartTurn.selectPeers(
                new NodeId(role, 0),
                List.of(NodeStatuses.createStatus(retiringId, NodeStatus.State.DOWN, "0.1.0", false)),
                retiringId::equals);
    }

    private RestartTurn createTurn(NodeId nodeId, Runnable afterEachRead) {
        return new RestartTurn(
                nodeId,
                root.resolve(nodeId.toString()),
                () -> {
                    var statuses = new ArrayList<NodeStatus>();
                    for (NodeId peer : NODE_IDS) {
                        if (!peer.equals(nodeId)) {
                            statuses.add(NodeStatuses.createStatus(
                                    peer,
                                    statesById.getOrDefault(peer, NodeStatus.State.SERVING),
                                    "0.1.0",
                                    ProcessLock.isHeld(root.resolve(peer.toString()))));
                            afterEachRead.run();
                        }
                    }
                    return statuses;
                },
                () -> obstacles);
    }

    private final class InterleavedCommands {
        private final SplittableRandom random;
        private final Map<NodeId, RestartTurn> turnsById = new HashMap<>();
        private final Set<NodeId> steppingNodes = new HashSet<>();
        private final Set<NodeId> turnHolders = new HashSet<>();

        InterleavedCommands(SplittableRandom random) {
            this.random = random;
            NODE_IDS.forEach(nodeId -> turnsById.put(nodeId, createTurn(nodeId, this::runRandomStep)));
        }

        void runRandomStep() {
            NodeId nodeId = NODE_IDS.get(random.nextInt(NODE_IDS.size()));
            if (!turnsById.containsKey(nodeId) || !steppingNodes.add(nodeId)) {
                return;
            }
            if (!turnHolders.contains(nodeId)) {
                if (turnsById.get(nodeId).tryAcquire()) {
                    assertThat(turnHolders).isEmpty();
                    turnHolders.add(nodeId);
                }
            } else if (statesById.remove(nodeId) == null) {
                statesById.put(nodeId, NodeStatus.State.UNREACHABLE);
            } else {
                turnHolders.remove(nodeId);
                turnsById.remove(nodeId).close();
            }
            steppingNodes.remove(nodeId);
        }
    }
}
