package dev.wildhearth.consensus.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecisionMonitorTest {
    private static final ConsensusSettings SETTINGS =
            new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(1), 8192, 20, 2048);
    private static final byte ORDINARY_AMOUNT = 1;
    private static final byte LARGE_AMOUNT = 100;

    /** Accepts amounts up to a limit, which is a constant of the release. It keeps no state. */
    private static final class LimitService implements DecidingStateMachine, Replica.LeadershipListener {
        int limit = 100;
        boolean isAccepted;
        final List<Double> progressValues = new ArrayList<>();
        final List<List<Double>> progressValuesBySnapshot = new ArrayList<>();

        @Override
        public void apply(byte[] command) {
            isAccepted = command[0] <= limit;
        }

        @Override
        public long getLastDecision() {
            return isAccepted ? 1 : 0;
        }

        @Override
        public void prepareSnapshot(double progress) {
            progressValues.add(progress);
        }

        @Override
        public List<Supplier<byte[]>> takeSnapshot() {
            progressValuesBySnapshot.add(List.copyOf(progressValues));
            progressValues.clear();
            return List.of(() -> new byte[] {1});
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            assertThat(parts).containsExactly(new byte[] {1});
        }

        @Override
        public void onLeadershipGained() {}

        @Override
        public void onLeadershipLost() {}
    }

    private final Simulation simulation = new Simulation(1);
    private final Map<SimulatedNode, LimitService> services = new HashMap<>();
    private final Map<SimulatedNode, Replica> replicas = new HashMap<>();

    @BeforeEach
    void startGroup() throws IOException {
        List<NodeId> members = IntStream.range(0, 3)
                .mapToObj(index -> new NodeId(Role.LOCK, index))
                .toList();
        members.forEach(simulation::addNode);
        for (SimulatedNode node : simulation.getNodes()) {
            RaftReplicaFactory.bootstrapGroup(node.getDisk(), 0, members);
            startReplica(node);
        }
        proposeCommands(ORDINARY_AMOUNT, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stopsOnlyTheReplicaWithAnotherDecisionUntilItsDiskIsEmptied(boolean isLeaderOdd) {
        SimulatedNode oddNode = isLeaderOdd ? waitForLeader() : getFollowers().getFirst();
        services.get(oddNode).limit = 99;
        proposeCommands(LARGE_AMOUNT, 1);

        assertStoppedByMajority(oddNode);
        oddNode.crash();
        proposeCommands(ORDINARY_AMOUNT, 2000);

        oddNode.getDisk().wipe();
        startReplica(oddNode);
        proposeCommands(ORDINARY_AMOUNT, 2000);
        assertThat(replicas.get(oddNode).getState()).isEqualTo(Replica.State.SERVING);
    }

    @Test
    void detectsDifferenceThatIsOnlyInSnapshot() {
        SimulatedNode oddNode = getFollowers().getFirst();
        services.get(oddNode).limit = 99;
        Replica leader = replicas.get(waitForLeader());
        leader.propose(new byte[] {LARGE_AMOUNT});
        // Enough entries for a snapshot, within one period of the monitor.
        for (int index = 0; index < 40; index++) {
            leader.propose(new byte[] {ORDINARY_AMOUNT});
            simulation.runFor(Duration.ofMillis(2));
        }
        simulation.runFor(Duration.ofMillis(20));

        oddNode.crash();
        startReplica(oddNode);

        assertStoppedByMajority(oddNode);
    }

    @Test
    void announcesEachSnapshotInSteps() {
        proposeCommands(ORDINARY_AMOUNT, 200);

        assertThat(services.values())
                .flatExtracting(service -> service.progressValuesBySnapshot)
                .isNotEmpty()
                .allSatisfy(values -> assertThat(values)
                        .hasSizeGreaterThan(2)
                        .isSorted()
                        .doesNotHaveDuplicates()
                        .endsWith(1.0));
    }

    @Test
    void stopsWhenNoMajorityDecides() {
        List<SimulatedNode> followers = getFollowers();
        followers.getFirst().crash();
        services.get(followers.getLast()).limit = 99;
        proposeCommands(LARGE_AMOUNT, 1);

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(15)))
                .hasStackTraceContaining("no majority decides");
    }

    @Test
    void beginsHashAtSameCommandAfterSnapshotWithoutOne() {
        var fromSnapshot = new HashedStateMachine(new LimitService());
        var fromLog = new HashedStateMachine(new LimitService());
        fromSnapshot.restoreSnapshot(List.of(new byte[] {1}));
        fromLog.apply(new byte[] {ORDINARY_AMOUNT});

        for (HashedStateMachine state : List.of(fromSnapshot, fromLog)) {
            state.apply(HashedStateMachine.START_COMMAND);
            state.apply(new byte[] {LARGE_AMOUNT});
            state.apply(HashedStateMachine.START_COMMAND);
        }

        assertThat(fromSnapshot.getLatestSample()).isEqualTo(fromLog.getLatestSample());
        assertThat(fromLog.getLatestSample().commandCount()).isEqualTo(2);
    }

    private void assertStoppedByMajority(SimulatedNode node) {
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(2)))
                .hasStackTraceContaining("differ from the majority's")
                .hasStackTraceContaining("node=" + node.getId());
    }

    private void startReplica(SimulatedNode node) {
        NodeContext context = node.start();
        var service = new LimitService();
        services.put(node, service);
        replicas.put(
                node,
                DecisionMonitor.startReplica(context, new RaftReplicaFactory(context, 0, SETTINGS), service, service));
    }

    private void proposeCommands(byte amount, int commandCount) {
        for (int index = 0; index < commandCount; index++) {
            replicas.get(waitForLeader()).propose(new byte[] {amount});
            simulation.runFor(Duration.ofMillis(commandCount == 1 ? 0 : 10));
        }
    }

    private SimulatedNode waitForLeader() {
        Supplier<List<SimulatedNode>> leaders = () -> simulation.getNodes().stream()
                .filter(node -> node.isRunning() && replicas.get(node).isLeader())
                .toList();
        simulation.waitUntil(() -> leaders.get().size() == 1, Duration.ofSeconds(30));
        return leaders.get().getFirst();
    }

    private List<SimulatedNode> getFollowers() {
        SimulatedNode leader = waitForLeader();
        return simulation.getNodes().stream()
                .filter(node -> !node.equals(leader))
                .toList();
    }
}
