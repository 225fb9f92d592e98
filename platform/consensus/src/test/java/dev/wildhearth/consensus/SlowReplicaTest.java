package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.simulation.CpuCosts;
import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowReplicaTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void slowLeaderHandsOverOnceAndNotToAnotherSlowReplica(long seed) {
        var group = SimulatedGroup.startServing(seed, 5);
        SimulatedNode leader = group.waitForLeader();
        SimulatedNode slowFollower = group.getFollowers().getFirst();
        int term = getTerm(group);

        announceVerdicts(group, leader, slowFollower);
        group.simulation.runFor(Duration.ofSeconds(10));

        assertThat(group.waitForLeader()).isNotIn(leader, slowFollower);
        assertThat(getTerm(group)).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void slowFollowerWithLowestIdLosesTheElection(long seed) {
        var group = SimulatedGroup.startServing(seed, 3);
        List<SimulatedNode> followers = group.getFollowers();
        announceVerdicts(group, followers.getFirst());

        group.waitForLeader().crash();

        assertThat(group.waitForLeader()).isEqualTo(followers.getLast());
    }

    @Test
    void slowFollowerWithLongestLogLeadsUntilAnotherHasCaughtUp() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode leader = group.waitForLeader();
        List<SimulatedNode> followers = group.getFollowers();
        announceVerdicts(group, followers.getFirst());
        group.simulation
                .getNetwork()
                .blockLink(leader.getId(), followers.getLast().getId());
        group.commitCommands(2);

        leader.crash();

        assertThat(group.waitForLeader()).isEqualTo(followers.getFirst());
        group.simulation.runFor(Duration.ofSeconds(2));
        assertThat(group.waitForLeader()).isEqualTo(followers.getLast());
    }

    @Test
    void transfersToNamedTargetUnlessItIsSlowOrDown() {
        var group = SimulatedGroup.startServing(5);
        NodeContext admin = group.simulation.addNode(new NodeId(Role.ADMIN, 0)).start();
        List<SimulatedNode> followers = group.getFollowers();
        announceVerdicts(group, followers.get(0));
        followers.get(1).crash();
        group.simulation.runFor(Duration.ofSeconds(2));

        assertThat(requestTransfer(group, admin, followers.get(0)))
                .get()
                .asString()
                .contains("is slow");
        assertThat(requestTransfer(group, admin, followers.get(1)))
                .get()
                .asString()
                .contains("keeps up");
        assertThat(requestTransfer(group, admin, followers.get(3))).isEmpty();
        group.simulation.runFor(Duration.ofMillis(100));

        assertThat(group.getLeaders()).containsExactly(followers.get(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void leaderWithStealTimeHandsOverOnceToTheLeastStarvedFollower(int followerIndex) {
        var group = SimulatedGroup.startServing(5);
        SimulatedNode expectedLeader = group.getFollowers().get(followerIndex);
        int term = getTerm(group);

        group.getFollowers().forEach(node -> node.setStealFraction(0.6));
        group.waitForLeader().setStealFraction(0.6);
        expectedLeader.setStealFraction(0.02);
        group.simulation.runFor(Duration.ofSeconds(30));

        assertThat(group.getLeaders()).containsExactly(expectedLeader);
        assertThat(getTerm(group)).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void slowLeaderPrefersTheFollowerWithLessStealTime(int followerIndex) {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode expectedLeader = group.getFollowers().get(1 - followerIndex);
        group.getFollowers().get(followerIndex).setStealFraction(0.35);
        group.simulation.runFor(Duration.ofSeconds(10));
        int term = getTerm(group);

        announceVerdicts(group, group.waitForLeader());
        group.simulation.runFor(Duration.ofSeconds(10));

        assertThat(group.getLeaders()).containsExactly(expectedLeader);
        assertThat(getTerm(group)).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @CsvSource({"0.12, 0", "0.5, 0.3", "0.5, 0.5"})
    void similarStealTimeAndARestartMoveNoLeadership(double leaderFraction, double followerFraction) {
        var group = SimulatedGroup.startServing(3);
        group.waitForLeader().setStealFraction(leaderFraction);
        group.getFollowers().forEach(node -> node.setStealFraction(followerFraction));
        int term = getTerm(group);
        group.simulation.runFor(Duration.ofSeconds(10));

        SimulatedNode follower = group.getFollowers().getFirst();
        follower.crash();
        group.startNode(follower);
        group.simulation.runFor(Duration.ofSeconds(20));

        assertThat(getTerm(group)).isEqualTo(term);
    }

    @Test
    void refusesATransferToAMachineWithFarMoreStealTime() {
        var group = SimulatedGroup.startServing(3);
        NodeContext admin = group.simulation.addNode(new NodeId(Role.ADMIN, 0)).start();
        SimulatedNode target = group.getFollowers().getFirst();
        target.setStealFraction(0.355);
        group.simulation.runFor(Duration.ofSeconds(10));

        assertThat(requestTransfer(group, admin, target)).get().asString().endsWith("steal_percent=35");
    }

    /** The slow follower needs 6 s to apply the log, and the group needs its answers before any replica counts. */
    @Test
    void followerThatAppliesItsLogSlowlyDoesNotDelayARestartOfAll() {
        var group = new SimulatedGroup(1, 3, UnaryOperator.identity(), ConsensusSettings.DEFAULTS);
        CheckedService firstLeader = group.getService(group.waitForLeader());
        for (int count = 0; count < 600; count++) {
            firstLeader.proposeCommand(32 << 10);
            group.simulation.runFor(Duration.ofMillis(5));
        }
        group.waitUntilConverged();
        int term = getTerm(group);
        SimulatedNode slowNode = group.getNodes().getLast();

        group.getNodes().forEach(SimulatedNode::crash);
        group.getNodes().forEach(group::startNode);
        group.getService(slowNode).setApplyAction(() -> {
            slowNode.setCpuCosts(new CpuCosts(0, 0, 0, Duration.ofMillis(10).toNanos()));
            slowNode.getContext().loop().getMonotonicNanos();
            slowNode.setCpuCosts(CpuCosts.FREE);
        });
        group.simulation.runFor(Duration.ofSeconds(2));

        assertThat(group.getLeaders()).hasSize(1).doesNotContain(slowNode);
        assertThat(group.getService(slowNode).getAppliedCount()).isBetween(1, 599);
        group.commitCommands(1);
        assertThat(group.getService(slowNode).getAppliedCount()).isLessThan(600);
        group.waitUntilConverged();
        assertThat(getTerm(group)).isEqualTo(term + 1);
    }

    /** On 1 Gbit/s, the command takes 190 ms to each of four followers. */
    @Test
    void largeAppendDoesNotDeposeTheLeader() {
        var group = new SimulatedGroup(1, 5, UnaryOperator.identity(), ConsensusSettings.DEFAULTS);
        group.commitCommands(1);
        group.waitUntilConverged();
        SimulatedNode leader = group.waitForLeader();
        int term = getTerm(group);
        group.simulation.getNetwork().getUplink(leader.getId()).setBandwidth(125_000_000);
        int appliedCount = group.getService(leader).getAppliedCount();

        group.getService(leader).proposeCommand(23 << 20);
        group.simulation.runFor(Duration.ofMillis(300));
        assertThat(group.getService(leader).getAppliedCount()).isEqualTo(appliedCount);
        group.simulation.runFor(Duration.ofSeconds(2));

        assertThat(getTerm(group)).isEqualTo(term);
        assertThat(group.getService(leader).getAppliedCount()).isEqualTo(appliedCount + 1);
    }

    private static int getTerm(SimulatedGroup group) {
        return group.getService(group.waitForLeader()).getReplica().getTerm();
    }

    private static void announceVerdicts(SimulatedGroup group, SimulatedNode... slowNodes) {
        List<SlowNodes.Verdict> verdicts = Arrays.stream(slowNodes)
                .map(node -> new SlowNodes.Verdict(node.getId(), SlowNodes.Signal.ROUND_TRIP, 60_000, 1000))
                .toList();
        group.getNodes().forEach(node -> node.getContext().slowNodes().replaceVerdicts(verdicts));
    }

    private static Optional<String> requestTransfer(SimulatedGroup group, NodeContext admin, SimulatedNode target) {
        var responses = new ArrayList<TransferProtocol.Response>();
        admin.network()
                .connect(group.waitForLeader().getId(), TransferProtocol.PROTOCOL, new ConnectionHandler<>() {
                    @Override
                    public void onMessage(TransferProtocol.Response response) {
                        responses.add(response);
                    }

                    @Override
                    public void onClose() {}
                })
                .send(new TransferProtocol.Request(target.getId()));
        group.simulation.waitUntil(() -> !responses.isEmpty(), SimulatedGroup.TIMEOUT);
        return responses.getFirst().refusal();
    }
}
