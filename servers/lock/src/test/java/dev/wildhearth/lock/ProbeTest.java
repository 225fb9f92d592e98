package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProbeTest {
    private final LockCluster cluster = new LockCluster(1, 3, 1);
    private final RecordingWorker worker = cluster.workers.getFirst();

    @Test
    void replacesReplicaThatIsSlowButNotLateEnoughForHedge() {
        for (SimulatedNode replica : cluster.replicas) {
            cluster.simulation.getNetwork().setIngressDelay(replica.getId(), Duration.ofMillis(3));
            for (int count = 0; count < 32; count++) {
                assertThat(isProbeConfirmedWithin(10)).isTrue();
            }

            assertThat(isProbeConfirmedWithin(2)).isTrue();
            cluster.simulation.getNetwork().setIngressDelay(replica.getId(), Duration.ZERO);
            cluster.runMillis(10);
        }
    }

    @Test
    void confirmsProbeWithoutElectionWhileAnyReplicaIsPaused() {
        for (SimulatedNode replica : cluster.replicas) {
            assertThat(isProbeConfirmedWithin(10)).isTrue();
            replica.pause();
            assertThat(isProbeConfirmedWithin(10)).isTrue();
            replica.resume();
        }
    }

    @Test
    void doesNotConfirmProbeThatOnlyLeaderAnswers() {
        assertThat(isProbeConfirmedWithin(10)).isTrue();
        cluster.getFollowers()
                .forEach(follower -> cluster.simulation.getNetwork().blockLink(worker.nodeId, follower.getId()));

        assertThat(isProbeConfirmedWithin(3000)).isFalse();

        assertThat(worker.session.isValid()).isTrue();
        cluster.simulation.getNetwork().heal();
        cluster.waitUntil(() -> worker.confirmedProbeNumber == 2);
    }

    @Test
    void movesAreasAndLeasesOfWorkersThatCannotPassProbes() {
        var largerCluster = new LockCluster(1, 3, 3);
        RecordingWorker healthyWorker = largerCluster.workers.getFirst();
        ResourceId resourceId = ResourceId.ofChunk(1, 1);
        largerCluster.acquireLease(largerCluster.workers.getLast(), resourceId);
        for (RecordingWorker cutOffWorker : largerCluster.workers.subList(1, 3)) {
            largerCluster
                    .getFollowers()
                    .forEach(follower ->
                            largerCluster.simulation.getNetwork().blockLink(cutOffWorker.nodeId, follower.getId()));
            cutOffWorker.session.sendProbe();
        }

        largerCluster.waitUntil(() -> largerCluster.placement.getLiveWorkers().size() == 1);
        largerCluster.acquireLease(healthyWorker, resourceId);
        largerCluster.runMillis(10_000);
        assertThat(largerCluster.placement.getLiveWorkers()).containsExactly(healthyWorker.nodeId);

        largerCluster.simulation.getNetwork().heal();
        largerCluster.waitUntil(() -> largerCluster.areSessionsValid()
                && largerCluster.placement.getLiveWorkers().size() == 3);
    }

    @Test
    void doesNotCountRecoveringReplica() {
        List<SimulatedNode> followers = cluster.getFollowers();
        followers.getFirst().pause();
        followers.getLast().crash();
        cluster.startReplica(followers.getLast());

        assertThat(isProbeConfirmedWithin(3000)).isFalse();
    }

    @Test
    void doesNotCountListedReplicaThatIsNoMember() {
        cluster.getFollowers().forEach(SimulatedNode::pause);
        cluster.startReplica(cluster.simulation.addNode(new NodeId(Role.LOCK, 3)));
        cluster.startReplica(cluster.simulation.addNode(new NodeId(Role.LOCK, 4)));

        assertThat(isProbeConfirmedWithin(3000)).isFalse();
    }

    @Test
    void countsReplacementReplica() {
        List<SimulatedNode> followers = cluster.getFollowers();
        followers.getFirst().crash();
        cluster.simulation.getTopology().removeNode(followers.getFirst().getId());
        cluster.startReplica(cluster.simulation.addNode(new NodeId(Role.LOCK, 3)));
        for (int step = 0; step < 100; step++) {
            assertThat(isProbeConfirmedWithin(200)).isTrue();
            cluster.runMillis(50);
        }

        followers.getLast().crash();

        assertThat(isProbeConfirmedWithin(200)).isTrue();
    }

    private boolean isProbeConfirmedWithin(int timeoutMillis) {
        long probeNumber = worker.session.sendProbe();
        return cluster.simulation.runUntil(
                () -> worker.confirmedProbeNumber >= probeNumber, Duration.ofMillis(timeoutMillis));
    }
}
