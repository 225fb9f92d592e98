package dev.wildhearth.simulator;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.cluster.ClusterNode;
import java.time.Duration;

/** Changes the wall clock from which a worker numbers its ticks. */
final class ClockSteps {
    private ClockSteps() {}

    /** Restarts the first worker after its clock and those of all lock replicas have moved by {@code clockStep}. */
    static void restartWorker(TestCluster cluster, Duration clockStep) {
        ClusterNode worker = cluster.getWorker(0);
        worker.crashProcess();
        worker.getMachine().getClock().stepWallClock(clockStep);
        cluster.servers
                .getNodes(Role.LOCK)
                .forEach(node -> node.getMachine().getClock().stepWallClock(clockStep));
        worker.ensureRunning();
    }
}
