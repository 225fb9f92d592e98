package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExitDetectionTest {
    private static final int WORKER_COUNT = 8;

    /** Shorter than the time from a fault to an ordinary expiry. */
    private static final long OBSERVATION_MILLIS = 1000;

    private final LockCluster cluster = new LockCluster(1, 3, WORKER_COUNT);
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private final SimulatedNode workerNode = cluster.getNode(cluster.workers.getFirst());
    private final NodeId workerId = workerNode.getId();

    @Test
    void endsSessionOfCrashedWorkerEarly() {
        workerNode.crash();

        assertThat(cluster.waitUntil(() -> countEndedSessions() == 1)).isLessThan(Duration.ofMillis(100));
        assertThat(cluster.placement.getLiveWorkers()).doesNotContain(workerId);
    }

    @Test
    void endsSessionEarlyWhenLeaderCrashesWithWorker() {
        cluster.awaitLeader().crash();
        workerNode.crash();

        assertThat(cluster.waitUntil(() -> countEndedSessions() == 1)).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void limitsEarlyExpiriesToMinorityOfWorkers() {
        cluster.workers.forEach(worker -> cluster.getNode(worker).crash());

        cluster.runMillis(OBSERVATION_MILLIS);

        assertThat(countEndedSessions()).isBetween(1, WORKER_COUNT / 4);
        cluster.waitUntil(() -> countEndedSessions() == WORKER_COUNT);
    }

    @Test
    void keepsSessionOfPausedWorkerWhoseConnectionsAreReset() {
        workerNode.pause();
        network.resetConnections(workerId);

        assertThatSessionsSurvive();
    }

    @Test
    void keepsSessionOfMachineWithoutPower() {
        workerNode.losePower();

        assertThatSessionsSurvive();
    }

    @Test
    void keepsSessionOfConnectedWorkerWhoseFirewallRejectsReplicas() {
        rejectConnections(cluster.replicas);

        assertThatSessionsSurvive();
    }

    @Test
    void keepsSessionWhenOnlyLeaderIsRefused() {
        rejectConnections(List.of(cluster.awaitLeader()));
        workerNode.pause();
        network.resetConnections(workerId);

        assertThatSessionsSurvive();
    }

    @Test
    void keepsSessionOfRestartedWorker() {
        workerNode.crash();
        cluster.waitUntil(() -> countEndedSessions() == 1);
        var successor = new RecordingWorker(workerNode.start());
        cluster.waitUntil(() -> successor.session.isValid() && countEndedSessions() == 0);

        cluster.runMillis(3 * OBSERVATION_MILLIS);

        assertThat(cluster.sumMetric("lock_expired_sessions_total")).isOne();
    }

    private void rejectConnections(List<SimulatedNode> replicas) {
        replicas.forEach(replica -> network.rejectConnections(replica.getId(), workerId));
    }

    private void assertThatSessionsSurvive() {
        cluster.runMillis(OBSERVATION_MILLIS);
        assertThat(cluster.sumMetric("lock_expired_sessions_total")).isZero();
    }

    private int countEndedSessions() {
        return WORKER_COUNT - cluster.placement.getLiveWorkers().size();
    }
}
