package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinTest {
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(10);

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "empty", "corrupt"})
    void refillsFollowerUnderTheSameIdleLeader(String damage) {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode follower = group.getFollowers().getFirst();
        SimulatedDisk disk = follower.getDisk();
        var oldImage = disk.copyImage();
        group.commitCommands(300);
        group.waitUntilConverged();

        follower.crash();
        switch (damage) {
            case "rollback" -> disk.restoreImage(oldImage);
            case "empty" -> disk.wipe();
            default -> disk.listFiles().forEach(name -> disk.corruptByte(name, 0));
        }
        group.startNode(follower);
        assertThat(group.getService(follower).isServing()).isFalse();
        group.waitUntilConverged();

        assertThat(group.getService(follower).getRestoreCount()).isEqualTo(1);
        assertThat(disk.listFiles().stream().anyMatch(name -> name.startsWith("raft-corrupt-")))
                .isEqualTo(damage.equals("corrupt"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void waitsForCrashedLeaderInsteadOfTrustingRolledBackVoter(int replicaCount) {
        var group = SimulatedGroup.startServing(replicaCount);
        group.startNode(rollBackLastCopyOfCommand(group));

        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), OBSERVATION_PERIOD))
                .isFalse();

        group.getNodes().stream().filter(node -> !node.isRunning()).forEach(group::startNode);
        group.commitCommands(1);
        group.waitUntilConverged();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void losesCommandWithoutTheRejoinRule(int replicaCount) {
        var group = SimulatedGroup.startServing(replicaCount);
        group.startNodeWithOverride(rollBackLastCopyOfCommand(group));

        assertThatThrownBy(() -> group.commitCommands(1)).hasStackTraceContaining("committed command was lost");
    }

    /** The rolled-back replica may have voted for a candidate that the two unreachable replicas can still elect. */
    @Test
    void neitherCommitsNorRejoinsOnMajorityThatIncludesRolledBackReplica() {
        var group = SimulatedGroup.startServing(5);
        CheckedService leader = group.getService(group.waitForLeader());
        List<SimulatedNode> followers = group.getFollowers();
        SimulatedNode rolledBackNode = followers.get(0);
        var oldImage = rolledBackNode.getDisk().copyImage();
        group.commitCommands(1);

        followers.subList(2, 4).forEach(node -> group.simulation.getNetwork().isolateNode(node.getId()));
        rolledBackNode.crash();
        rolledBackNode.getDisk().restoreImage(oldImage);
        group.startNode(rolledBackNode);
        leader.proposeCommand(0);
        leader.confirmLeadership();
        group.simulation.runFor(OBSERVATION_PERIOD);

        assertThat(group.getService(rolledBackNode).getAppliedCount()).isEqualTo(6);
        assertThat(group.getService(rolledBackNode).isServing()).isFalse();
        assertThat(group.history.getSize()).isEqualTo(6);
        assertThat(leader.getConfirmationCount()).isZero();
    }

    @Test
    @KnownBug(id = "hang-9", failure = "a running majority with current disks elects a leader")
    void electsLeaderAfterRestartWhileAnotherReplicaIsDown() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode leader = group.waitForLeader();
        group.getFollowers().getFirst().crash();
        leader.crash();

        group.startNode(leader);

        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), OBSERVATION_PERIOD))
                .as("a running majority with current disks elects a leader")
                .isTrue();
    }

    /** {@code SERVING} tells an operator that the next disk may be replaced. */
    @Test
    void reportsServingOnlyOnceRefilledLogIsDurable() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode follower = group.getFollowers().getFirst();
        group.commitCommands(1);
        follower.crash();
        follower.getDisk().wipe();
        // Only the term fits. The rejoin entry commits during its fsync, so one request then carries the whole log.
        follower.getDisk().setCapacityBytes(100);
        follower.getDisk().setSyncDelay(Duration.ofMillis(500));
        group.startNode(follower);
        group.simulation.runFor(OBSERVATION_PERIOD);
        assertThat(group.getService(follower).getAppliedCount()).isPositive();
        assertThat(group.getService(follower).isServing()).isFalse();

        follower.getDisk().setCapacityBytes(Long.MAX_VALUE);
        assertThat(group.simulation.runUntil(() -> group.getService(follower).isServing(), OBSERVATION_PERIOD))
                .isTrue();

        SimulatedNode leader = group.waitForLeader();
        group.getNodes().forEach(SimulatedNode::losePower);
        leader.getDisk().wipe();
        group.getNodes().forEach(group::startNode);

        group.commitCommands(1);
        group.waitUntilConverged();
    }

    /** Two of any four restarted replicas may have been rolled back, which leaves no majority. */
    @Test
    void resumesWithAllFiveAfterPowerLoss() {
        var group = SimulatedGroup.startServing(5);
        group.getNodes().forEach(SimulatedNode::losePower);

        group.getNodes().subList(0, 4).forEach(group::startNode);
        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), OBSERVATION_PERIOD))
                .isFalse();

        group.startNode(group.getNodes().get(4));
        group.commitCommands(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keepsCommandsWhenTwoOfItsThreeCopiesAreLost(int wipedCount) {
        var group = SimulatedGroup.startServing(5);
        List<SimulatedNode> followers = group.getFollowers();
        List<SimulatedNode> lostNodes = List.of(group.waitForLeader(), followers.get(0));
        SimulatedNode lastCopy = followers.get(1);
        var oldImages =
                lostNodes.stream().map(node -> node.getDisk().copyImage()).toList();
        followers.subList(2, 4).forEach(node -> group.simulation.getNetwork().isolateNode(node.getId()));
        group.commitCommands(20);
        lastCopy.pause();
        lostNodes.forEach(SimulatedNode::losePower);
        group.simulation.runFor(SimulatedGroup.TIMEOUT);
        group.simulation.getNetwork().heal();
        IntStream.range(0, 2).forEach(index -> lostNodes.get(index).getDisk().restoreImage(oldImages.get(index)));
        lostNodes.subList(0, wipedCount).forEach(node -> node.getDisk().wipe());

        lostNodes.forEach(group::startNode);
        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), OBSERVATION_PERIOD))
                .isFalse();

        lastCopy.resume();
        group.commitCommands(1);
        group.waitUntilConverged();
        assertThat(group.history.getSize()).isEqualTo(26);
    }

    /** The stale majority's log is shorter than the committed one with 0 new entries, and longer with 40. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "40, false", "40, true"})
    void stopsAtEveryStartInsteadOfTruncatingCommittedEntries(int staleEntryCount, boolean isRestarted) {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode lastCopy = group.waitForLeader();
        List<SimulatedNode> lostNodes = group.getFollowers();
        var oldImages =
                lostNodes.stream().map(node -> node.getDisk().copyImage()).toList();
        group.commitCommands(10);
        group.simulation.getNetwork().isolateNode(lastCopy.getId());
        if (isRestarted) {
            lastCopy.losePower();
            group.startNode(lastCopy);
        }
        // Each restart adds a term and at least two entries, but no command that the history would object to.
        for (int count = 0; count <= staleEntryCount / 2; count++) {
            lostNodes.forEach(SimulatedNode::crash);
            if (count == 0) {
                IntStream.range(0, 2)
                        .forEach(index -> lostNodes.get(index).getDisk().restoreImage(oldImages.get(index)));
            }
            lostNodes.forEach(group::startNodeWithOverride);
            group.simulation.runFor(Duration.ofSeconds(2));
        }
        group.simulation.getNetwork().heal();

        for (int count = 0; count < 2; count++) {
            assertThatThrownBy(() -> group.simulation.runFor(SimulatedGroup.TIMEOUT))
                    .hasMessageContainingAll("nodeId=" + lastCopy.getId(), "the leader lacks committed entries");
            group.startNode(lastCopy);
        }
    }

    @Test
    void overrideResumesBareMajorityForOneStartOnly() {
        var group = SimulatedGroup.startServing(3);
        List<SimulatedNode> survivors = group.getNodes().subList(0, 2);
        group.getNodes().forEach(SimulatedNode::losePower);

        survivors.forEach(group::startNodeWithOverride);
        group.commitCommands(1);
        survivors.forEach(SimulatedNode::losePower);
        survivors.forEach(group::startNode);

        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), OBSERVATION_PERIOD))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void electsNoLeaderWithSeveralEmptyDisks(int emptyDiskCount) {
        var group = SimulatedGroup.startServing(3);
        group.getNodes().forEach(SimulatedNode::crash);

        group.getNodes()
                .subList(0, emptyDiskCount)
                .forEach(node -> node.getDisk().wipe());
        group.getNodes().forEach(group::startNode);

        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), OBSERVATION_PERIOD))
                .isFalse();
    }

    /** Commits a command on a bare majority, crashes that majority, and returns one of it with an older disk. */
    private static SimulatedNode rollBackLastCopyOfCommand(SimulatedGroup group) {
        List<SimulatedNode> followers = group.getFollowers();
        List<SimulatedNode> minority = followers.subList(0, followers.size() / 2);
        SimulatedNode rolledBackNode = followers.getLast();
        var oldImage = rolledBackNode.getDisk().copyImage();
        minority.forEach(node -> group.simulation.getNetwork().isolateNode(node.getId()));
        group.commitCommands(1);
        group.getNodes().stream().filter(node -> !minority.contains(node)).forEach(SimulatedNode::losePower);
        // The connections must time out, or healing would deliver the command to the minority.
        group.simulation.runFor(SimulatedGroup.TIMEOUT);
        group.simulation.getNetwork().heal();
        rolledBackNode.getDisk().restoreImage(oldImage);
        return rolledBackNode;
    }
}
