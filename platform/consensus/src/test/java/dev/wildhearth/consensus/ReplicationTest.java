package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.consensus.storage.Snapshot;
import dev.wildhearth.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations here are simulated time, so they do not depend on the machine. */
class ReplicationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsCommandsAcrossPowerLossWithBoundedDiskUse(int replicaCount) {
        var group = SimulatedGroup.startServing(replicaCount);
        group.commitCommands(2000);

        group.getNodes().forEach(SimulatedNode::losePower);
        group.getNodes().forEach(group::startNode);
        group.waitUntilConverged();

        for (SimulatedNode node : group.getNodes()) {
            assertThat(group.getService(node).getAppliedCount()).isEqualTo(2005);
            assertThat(node.getDisk().getUsedBytes()).isLessThan(3 * SimulatedGroup.SETTINGS.snapshotLogBytes());
        }
    }

    @Test
    void continuesPastTheLibrarySnapshotPeriodAndRingCapacity() {
        var group = SimulatedGroup.startServing(3);
        group.commitCommands(80_000);
        SimulatedNode follower = group.getFollowers().getFirst();

        follower.crash();
        follower.getDisk().wipe();
        group.startNode(follower);
        group.waitUntilConverged();

        assertThat(group.getService(follower).getAppliedCount()).isEqualTo(80_005);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void electsLeaderBeforeTheTimeoutWhenConnectionsClose(int replicaCount) {
        var group = SimulatedGroup.startServing(replicaCount);

        group.waitForLeader().crash();

        assertThat(group.measureDuration(() -> group.commitCommands(1))).isLessThan(Duration.ofMillis(150));
    }

    @Test
    void refillsEmptyFollowerWithoutWorkProportionalToTheLogIndex() throws IOException {
        var group = SimulatedGroup.startServing(3);
        var membership = new Membership(group.getListedIds(), group.getListedIds(), List.of());
        var parts = group.getService(group.waitForLeader()).takeSnapshot();
        var snapshot = new Snapshot(new Snapshot.Metadata(1L << 50, 2, 1, membership, parts.size()), parts);
        group.getNodes().forEach(SimulatedNode::crash);
        for (SimulatedNode node : group.getNodes()) {
            ReplicaStore.open(node.start(), group.identity, SimulatedGroup.SETTINGS.segmentBytes())
                    .store()
                    .installSnapshot(snapshot);
        }
        group.simulation.runFor(Duration.ofSeconds(1));
        group.getNodes().forEach(SimulatedNode::crash);

        group.getNodes().getFirst().getDisk().wipe();
        group.getNodes().forEach(group::startNode);
        group.commitCommands(1);
        group.waitUntilConverged();

        assertThat(group.getService(group.getNodes().getFirst()).getAppliedCount())
                .isEqualTo(6);
    }

    @Test
    void retainsLogForFollowerThatStallsWhileRestoringSnapshot() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode follower = group.getFollowers().getFirst();
        follower.crash();
        group.commitCommands(300);
        group.startNode(follower);
        group.simulation.waitUntil(() -> group.getService(follower).getRestoreCount() == 1, SimulatedGroup.TIMEOUT);

        follower.pause();
        group.simulation.runFor(Duration.ofSeconds(2));
        group.commitCommands(150);
        follower.resume();
        group.waitUntilConverged();

        assertThat(group.getService(follower).getRestoreCount()).isEqualTo(1);
    }

    @Test
    void transfersLeadershipOnStopWithoutDroppingCommands() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode leader = group.waitForLeader();
        var isStopped = new AtomicBoolean();

        group.getService(leader).proposeCommand(0);
        group.getService(leader).getReplica().stop(() -> isStopped.set(true));
        group.simulation.waitUntil(isStopped::get, Duration.ofMillis(100));

        assertThat(group.getLeaders()).hasSize(1).doesNotContain(leader);
        assertThat(group.history.getSize()).isEqualTo(6);
    }

    @Test
    void commitsEachOfManyCommandsInOneRoundTrip() {
        var group = SimulatedGroup.startServing(3);
        CheckedService leader = group.getService(group.waitForLeader());
        Duration oneWayDelay = Duration.ofMillis(20);
        group.simulation.getNetwork().setDelay(oneWayDelay, oneWayDelay);

        for (int count = 0; count < 10; count++) {
            leader.proposeCommand(50);
            group.simulation.runFor(Duration.ofMillis(2));
        }
        group.simulation.runFor(oneWayDelay.multipliedBy(2).plusMillis(5));

        assertThat(leader.getAppliedCount()).isEqualTo(15);
    }

    @Test
    void commitsWithoutTheLeadersSlowDisk() {
        var group = SimulatedGroup.startServing(3);

        group.waitForLeader().getDisk().setSyncDelay(Duration.ofSeconds(2));

        assertThat(group.measureDuration(() -> group.commitCommands(10))).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsOnlyAfterSecondDiskHasSynced(boolean isLeaderDiskFast) {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode fastNode =
                isLeaderDiskFast ? group.waitForLeader() : group.getFollowers().getFirst();
        Duration syncDelay = Duration.ofSeconds(2);

        group.getNodes().stream()
                .filter(node -> !node.equals(fastNode))
                .forEach(node -> node.getDisk().setSyncDelay(syncDelay));

        assertThat(group.measureDuration(() -> group.commitCommands(1))).isGreaterThan(syncDelay);
    }

    @Test
    void electsOnlyAfterCandidateAndThenVoterHaveSynced() {
        var group = SimulatedGroup.startServing(3);
        List<SimulatedNode> followers = group.getFollowers();
        Duration syncDelay = Duration.ofSeconds(1);
        followers.forEach(node -> node.getDisk().setSyncDelay(syncDelay));
        BooleanSupplier isElected = () -> followers.stream()
                .anyMatch(node ->
                        group.getService(node).getReplica().getLeaderHint().equals(Optional.of(node.getId())));

        group.waitForLeader().crash();

        assertThat(group.measureDuration(() -> group.simulation.waitUntil(isElected, SimulatedGroup.TIMEOUT)))
                .isGreaterThan(syncDelay.multipliedBy(2));
    }

    @Test
    void electsAndKeepsLeaderWhenEveryFsyncExceedsTheElectionTimeout() {
        var group = SimulatedGroup.startServing(5);
        group.getNodes().forEach(node -> node.getDisk().setSyncDelay(Duration.ofSeconds(1)));

        group.waitForLeader().crash();
        SimulatedNode leader = group.waitForLeader();
        group.commitCommands(3);

        assertThat(group.getLeaders()).containsExactly(leader);
    }

    @Test
    void keepsLeaderWhenPausedOrIsolatedFollowersReturn() {
        var group = SimulatedGroup.startServing(5);
        SimulatedNode leader = group.waitForLeader();
        List<SimulatedNode> followers = group.getFollowers();
        followers.get(0).pause();
        group.simulation.getNetwork().isolateNode(followers.get(1).getId());
        group.simulation.runFor(Duration.ofSeconds(3));
        long expectedTerm = leader.getMetrics().getValue("raft_term");

        followers.get(0).resume();
        group.simulation.getNetwork().heal();
        group.simulation.runFor(Duration.ofSeconds(3));

        assertThat(leader.getMetrics().getValue("raft_term")).isEqualTo(expectedTerm);
    }

    @Test
    void isolatedLeaderConfirmsNothingReportsOverloadAndStepsDown() {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode leader = group.waitForLeader();
        CheckedService service = group.getService(leader);
        service.confirmLeadership();
        group.simulation.waitUntil(() -> service.getConfirmationCount() == 1, Duration.ofMillis(10));

        group.simulation.getNetwork().isolateNode(leader.getId());
        service.confirmLeadership();
        IntStream.range(0, 33).forEach(_ -> service.proposeCommand(1 << 20));

        assertThat(service.getReplica().isOverloaded()).isTrue();
        group.simulation.waitUntil(() -> !service.getReplica().isLeader(), Duration.ofSeconds(2));
        assertThat(service.getConfirmationCount()).isEqualTo(1);
    }

    @Test
    void commitsNothingOnFullDisksAndResumesWhenSpaceReturns() {
        var group = SimulatedGroup.startServing(3);
        group.getNodes()
                .forEach(node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + 10));

        group.getService(group.waitForLeader()).proposeCommand(100);
        group.simulation.runFor(Duration.ofSeconds(5));
        assertThat(group.history.getSize()).isEqualTo(5);
        assertThat(group.getService(group.waitForLeader()).getReplica().isOverloaded())
                .isTrue();

        group.getNodes().forEach(node -> node.getDisk().setCapacityBytes(Long.MAX_VALUE));
        group.simulation.waitUntil(() -> group.history.getSize() == 6, Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesLeaderThatIsNoLongerListed(boolean isCrashed) {
        var group = SimulatedGroup.startServing(3);
        group.commitCommands(300);
        SimulatedNode oldNode = group.waitForLeader();
        if (isCrashed) {
            oldNode.crash();
        }

        group.simulation.getTopology().removeNode(oldNode.getId());
        SimulatedNode newNode = group.addNode();
        group.startNode(newNode);
        group.waitUntilConverged();
        oldNode.crash();
        group.waitForLeader().crash();
        group.commitCommands(1);

        assertThat(group.getService(newNode).getReplica().getMembers())
                .hasSize(3)
                .contains(newNode.getId())
                .doesNotContain(oldNode.getId());
    }
}
