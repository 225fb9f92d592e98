package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server.State;
import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(10);
    /** Shorter than one fsync and a round trip, so that a crash follows every write of a change. */
    private static final Duration CRASH_INTERVAL = Duration.ofMillis(1);

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "5, 1, 1", "3, 2, 0", "5, 0, 2"})
    void finishesChangeAfterPowerLossAtAnyMoment(int replicaCount, int addedCount, int retiringCount) {
        boolean wasComplete = false;
        for (int stepCount = 0; !wasComplete; stepCount++) {
            var group = SimulatedGroup.startServing(replicaCount);
            SimulatedNode leader = group.waitForLeader();
            List<SimulatedNode> retiringNodes =
                    List.of(leader, group.getFollowers().getFirst()).subList(0, retiringCount);
            for (int count = 0; count < addedCount; count++) {
                group.startNode(group.addNode());
            }
            retiringNodes.forEach(node -> group.simulation.getTopology().markRetiring(node.getId()));
            for (int step = 0; step < stepCount; step++) {
                group.getLeaders().forEach(node -> group.getService(node).proposeCommand(50));
                group.simulation.runFor(CRASH_INTERVAL);
                group.unlistRetiredNodes();
            }
            wasComplete = group.getNodes().stream()
                    .allMatch(node ->
                            group.getService(node).getReplica().getMembers().equals(group.getListedIds()));

            group.simulation.getNodes().forEach(SimulatedNode::losePower);
            group.getNodes().forEach(group::startNode);

            group.waitUntilConverged();
            group.commitCommands(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsRemovedReplicaAlsoAfterItsDiskIsWiped(boolean isDownDuringRemoval) {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode oldNode = group.getFollowers().getFirst();
        if (isDownDuringRemoval) {
            oldNode.crash();
        }
        group.startNode(group.addNode());
        group.simulation.getTopology().markRetiring(oldNode.getId());
        group.waitUntilConverged();
        if (isDownDuringRemoval) {
            group.startNode(oldNode);
        }
        waitUntil(group, () -> group.isInState(oldNode, State.RETIRED));

        oldNode.crash();
        oldNode.getDisk().wipe();
        group.startNode(oldNode);

        waitUntil(group, () -> group.isInState(oldNode, State.RETIRED));
    }

    /** Two of the previous four voters are cut off at each step of a growth, and the other two are then rolled back. */
    @Test
    void keepsCommandsOfGrowingGroupWhenTwoDisksAreRolledBack() {
        int checkedCount = 0;
        boolean wasComplete = false;
        for (int stepCount = 0; !wasComplete; stepCount++) {
            var group = SimulatedGroup.startServing(3);
            SimulatedNode leader = group.waitForLeader();
            List<SimulatedNode> followers = group.getFollowers();
            List<SimulatedNode> newNodes = List.of(group.addNode(), group.addNode());
            List<SimulatedNode> lostNodes = List.of(leader, followers.getFirst());
            List<SimulatedNode> staleNodes = List.of(followers.getLast(), newNodes.getFirst());
            group.startNode(newNodes.getFirst());
            waitUntil(group, () -> group.isInState(newNodes.getFirst(), State.SERVING));
            var oldImages =
                    lostNodes.stream().map(node -> node.getDisk().copyImage()).toList();
            group.startNode(newNodes.getLast());
            group.simulation.runFor(CRASH_INTERVAL.multipliedBy(5L * stepCount));
            wasComplete = group.isInState(newNodes.getLast(), State.SERVING);

            staleNodes.forEach(node -> group.simulation.getNetwork().isolateNode(node.getId()));
            group.simulation.runFor(Duration.ofMillis(100));
            group.getService(leader).proposeCommand(50);
            group.simulation.runFor(Duration.ofSeconds(1));
            if (group.isInState(newNodes.getLast(), State.SERVING)) {
                checkedCount++;
                lostNodes.forEach(SimulatedNode::losePower);
                IntStream.range(0, 2)
                        .forEach(index -> lostNodes.get(index).getDisk().restoreImage(oldImages.get(index)));
                newNodes.getLast().pause();
                // The messages in flight to the stale nodes expire.
                group.simulation.runFor(SimulatedGroup.TIMEOUT);
                group.simulation.getNetwork().heal();
                lostNodes.forEach(group::startNode);
                group.simulation.runFor(OBSERVATION_PERIOD);
                assertThat(group.getLeaders()).as("stepCount=%d", stepCount).isEmpty();
                newNodes.getLast().resume();
            }
            group.simulation.getNetwork().heal();

            group.waitUntilConverged();
        }
        assertThat(checkedCount).isPositive();
    }

    @Test
    void keepsFourthReplicaUpToDateWithoutVote() {
        var group = SimulatedGroup.startServing(3);
        List<NodeId> voters = group.getListedIds();
        SimulatedNode newNode = group.addNode();
        group.startNode(newNode);

        waitUntil(group, () -> group.isInState(newNode, State.STANDBY));

        assertThat(group.getService(newNode).getAppliedCount()).isEqualTo(5);
        assertThat(group.getService(newNode).getReplica().getMembers()).isEqualTo(voters);
    }

    @Test
    void handsOverAtOnceWhenLeaderIsUnlistedAndItsReplacementIsDown() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode leader = group.waitForLeader();
        group.addNode();

        group.simulation.getTopology().removeNode(leader.getId());

        waitUntil(
                group,
                () -> !group.getLeaders().isEmpty() && !group.getLeaders().contains(leader));
    }

    @Test
    void keepsVoterWhenOlderFileListsAbandonedReplacement() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode oldNode = group.getFollowers().getFirst();
        SimulatedNode abandonedNode = group.addNode();
        group.simulation.getTopology().removeNode(abandonedNode.getId());
        SimulatedNode newNode = group.addNode();
        group.startNode(newNode);
        group.simulation.getTopology().removeNode(oldNode.getId());
        group.waitUntilConverged();
        List<NodeId> expectedVoters = group.getListedIds();

        group.simulation.getTopology().removeNode(newNode.getId());
        group.simulation.getTopology().addNode(abandonedNode.getId(), "zone");
        group.startNode(abandonedNode);
        group.simulation.runFor(OBSERVATION_PERIOD);

        assertThat(group.getService(group.waitForLeader()).getReplica().getMembers())
                .isEqualTo(expectedVoters);
    }

    @Test
    void shrinksOnlyOnceRemainingDisksKeepUp() {
        var group = SimulatedGroup.startServing(5);
        CheckedService leader = group.getService(group.waitForLeader());
        List<SimulatedNode> followers = group.getFollowers();
        followers.subList(0, 2).forEach(node -> node.getDisk().setSyncDelay(OBSERVATION_PERIOD.multipliedBy(2)));

        followers.subList(2, 4).forEach(node -> group.simulation.getTopology().markRetiring(node.getId()));
        group.simulation.runFor(OBSERVATION_PERIOD);

        assertThat(leader.getReplica().getMembers()).hasSize(5);
        assertThat(group.measureDuration(() -> group.commitCommands(1))).isLessThan(Duration.ofMillis(100));
        followers.forEach(node -> node.getDisk().setSyncDelay(Duration.ofMillis(1)));
        group.waitUntilConverged();
    }

    private static void waitUntil(SimulatedGroup group, BooleanSupplier condition) {
        group.simulation.waitUntil(condition, SimulatedGroup.TIMEOUT);
    }
}
