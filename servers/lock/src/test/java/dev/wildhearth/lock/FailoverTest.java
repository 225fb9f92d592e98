package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private static final ResourceId CHUNK = ResourceId.ofChunk(3, 4);
    private static final Duration MAX_UNAVAILABILITY = Duration.ofSeconds(1);

    @Test
    void keeps200000LeasesAcrossTwoFailovers() {
        int leaseCount = 200_000;
        var cluster = new LockCluster(1, 3, 10, WorldSettings.DEFAULTS, LockSettings.DEFAULTS);
        for (int playerId = 1; playerId <= leaseCount; playerId++) {
            cluster.workers.get(playerId % 10).acquireLease(ResourceId.ofPlayer(playerId));
        }
        cluster.waitUntil(() -> countGrants(cluster) > leaseCount / 2);
        SimulatedNode firstLeader = cluster.awaitLeader();
        firstLeader.losePower();
        cluster.waitUntil(() -> countGrants(cluster) == leaseCount);
        firstLeader.getDisk().wipe();
        cluster.startReplica(firstLeader);
        cluster.waitUntil(cluster::areReplicasServing);
        long requestCount = cluster.sumMetric("lock_requests_total");

        cluster.awaitLeader().crash();
        cluster.runMillis(5000);

        assertThat(cluster.sumMetric("lock_requests_total")).isEqualTo(requestCount);
        assertThat(countGrants(cluster)).isEqualTo(leaseCount);
        assertThat(cluster.workers.stream()
                        .flatMap(worker -> worker.leases.values().stream())
                        .distinct()
                        .count())
                .isEqualTo(leaseCount);
        assertThat(cluster.awaitLeader().getMetrics().getValue("lock_outstanding_leases"))
                .isEqualTo(leaseCount);
        assertNoSessionEnded(cluster);

        // A release takes effect only if the new leader has the same holder and token as the worker.
        cluster.workers.forEach(worker -> List.copyOf(worker.leases.keySet()).forEach(worker::releaseLease));
        cluster.runMillis(1000);
        assertThat(cluster.awaitLeader().getMetrics().getValue("lock_outstanding_leases"))
                .isZero();
    }

    @RepeatedTest(20)
    void keepsSessionsValidWhenLeaderIsKilled(RepetitionInfo repetition) {
        var cluster = new LockCluster(repetition.getCurrentRepetition(), 3, 4);
        cluster.awaitLeader().crash();

        assertServiceContinues(cluster);
    }

    @RepeatedTest(20)
    void pausedLeaderExpiresNoSessionAfterResuming(RepetitionInfo repetition) {
        var cluster = new LockCluster(repetition.getCurrentRepetition(), 3, 4);
        SimulatedNode leader = cluster.awaitLeader();
        leader.pause();
        assertServiceContinues(cluster);

        leader.resume();
        cluster.runMillis(4000);

        assertNoSessionEnded(cluster);
    }

    @RepeatedTest(20)
    void keepsSessionsWhileAllReplicasAreIsolated(RepetitionInfo repetition) {
        int seed = repetition.getCurrentRepetition();
        var cluster = new LockCluster(seed, seed % 2 == 0 ? 3 : 5, 4);
        RecordingWorker worker = cluster.workers.getFirst();
        cluster.replicas.forEach(replica -> cluster.simulation.getNetwork().isolateNode(replica.getId()));
        worker.acquireLease(CHUNK);
        long probeNumber = worker.session.sendProbe();
        cluster.runMillis(4000);
        assertThat(worker.session.isValid()).isFalse();
        assertThat(worker.confirmedProbeNumber).isZero();

        cluster.simulation.getNetwork().heal();

        assertThat(cluster.waitUntil(() -> cluster.areSessionsValid()
                        && worker.grantCount == 1
                        && worker.confirmedProbeNumber == probeNumber))
                .isLessThan(Duration.ofSeconds(2));
        cluster.runMillis(4000);
        assertNoSessionEnded(cluster);
    }

    @RepeatedTest(20)
    void renewsSoonAfterSlowElection(RepetitionInfo repetition) {
        int seed = repetition.getCurrentRepetition();
        var cluster = new LockCluster(seed, 3, 1);
        cluster.runMillis(2000);
        cluster.getFollowers().forEach(follower -> follower.getDisk().setSyncDelay(Duration.ofMillis(10L * seed)));
        cluster.awaitLeader().pause();
        cluster.awaitLeader();

        var isRenewed = new AtomicBoolean();
        cluster.workers.getFirst().onLeaseUsable = () -> isRenewed.set(true);

        assertThat(cluster.waitUntil(isRenewed::get)).isLessThan(MAX_UNAVAILABILITY);
    }

    @Test
    void keepsSessionsWhenAllProcessesPause() {
        var cluster = new LockCluster(1, 3, 4);
        cluster.simulation.getNodes().forEach(SimulatedNode::pause);
        cluster.runMillis(4000);

        cluster.replicas.forEach(SimulatedNode::resume);
        cluster.runMillis(500);
        cluster.workers.forEach(worker -> cluster.getNode(worker).resume());
        cluster.runMillis(4000);

        assertNoSessionEnded(cluster);
    }

    @Test
    void leaderWithoutMajorityAnswersNoRenewal() {
        var cluster = new LockCluster(1, 3, 4);
        SimulatedNode leader = cluster.awaitLeader();
        List<NodeId> followers =
                cluster.getFollowers().stream().map(SimulatedNode::getId).toList();
        long partitionMillis = leader.getContext().loop().getWallClockMillis();

        cluster.simulation.getNetwork().partition(List.of(leader.getId()), followers);
        cluster.runMillis(4000);

        assertThat(cluster.readJournal(leader))
                .filteredOn(LeaseJournalEntry.Renewal.class::isInstance)
                .isNotEmpty()
                .allMatch(entry -> ((LeaseJournalEntry.Renewal) entry).receivedAtMillis() <= partitionMillis);
        cluster.simulation.getNetwork().heal();
        cluster.runMillis(4000);
        assertNoSessionEnded(cluster);
    }

    private static void assertServiceContinues(LockCluster cluster) {
        RecordingWorker worker = cluster.workers.getFirst();
        worker.acquireLease(CHUNK);
        assertThat(cluster.waitUntil(() -> worker.grantCount == 1 || !cluster.areSessionsValid()))
                .isLessThan(MAX_UNAVAILABILITY);
        assertThat(cluster.simulation.runUntil(() -> !cluster.areSessionsValid(), Duration.ofSeconds(4)))
                .as("a session became invalid")
                .isFalse();
    }

    private static void assertNoSessionEnded(LockCluster cluster) {
        assertThat(cluster.sumMetric("lock_expired_sessions_total")).isZero();
        assertThat(cluster.workers).allMatch(worker -> worker.session.isValid() && worker.sessionIds.size() == 1);
    }

    private static long countGrants(LockCluster cluster) {
        return cluster.workers.stream().mapToLong(worker -> worker.grantCount).sum();
    }

    @Test
    void expiresPausedWorkerDespiteRepeatedElections() {
        var cluster = new LockCluster(1, 3, 3);
        RecordingWorker worker = cluster.workers.getFirst();
        cluster.getNode(worker).pause();

        for (int count = 0; count < 10; count++) {
            SimulatedNode leader = cluster.awaitLeader();
            leader.pause();
            cluster.runMillis(500);
            leader.resume();
            cluster.runMillis(800);
        }

        assertThat(cluster.placement.hasSessionEnded(worker.sessionIds.getFirst()))
                .as("the paused worker's session has expired")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 5000})
    void unansweredRevocationEndsSessionDespiteRepeatedElections(int electionIntervalMillis) {
        var cluster = new LockCluster(1, 3, 3);
        RecordingWorker holder = cluster.workers.getFirst();
        RecordingWorker waiter = cluster.workers.getLast();
        ResourceId resourceId = ResourceId.ofPlayer(1);
        cluster.acquireLease(holder, resourceId);
        waiter.acquireLease(resourceId);

        for (int elapsedMillis = 0; elapsedMillis < 30_000; elapsedMillis += electionIntervalMillis + 500) {
            if (elapsedMillis < 8000) {
                assertThat(holder.sessionIds).hasSize(1);
            }
            cluster.runMillis(electionIntervalMillis);
            SimulatedNode leader = cluster.awaitLeader();
            leader.pause();
            cluster.runMillis(500);
            leader.resume();
        }

        assertThat(waiter.leases).as("leases of the waiter").containsKey(resourceId);
        assertThat(waiter.sessionIds).hasSize(1);
    }

    @Test
    void newLeaderCountsWholeTermAfterLateRenewal() {
        var cluster = new LockCluster(1, 3, 3);
        RecordingWorker worker = cluster.workers.getFirst();
        cluster.getNode(worker).pause();
        cluster.runMillis(1200);
        cluster.getNode(worker).resume();
        cluster.runMillis(200);

        cluster.getNode(worker).pause();
        cluster.awaitLeader().crash();
        cluster.runMillis(1200);
        cluster.getNode(worker).resume();
        cluster.runMillis(500);

        assertNoSessionEnded(cluster);
    }
}
