package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each machine's period exceeds the idle timeout of its lease, so each step loads a chunk. */
class MachineLoadTest {
    private static final int MACHINE_COUNT = 1200;
    private static final int PERIOD_TICKS = 120;
    private static final int PERIOD_MILLIS = PERIOD_TICKS * 50;

    private final TestCluster cluster = new TestCluster(TestCluster.createSettings(Duration.ofSeconds(2), 40_000));

    @BeforeEach
    void installMachines() {
        cluster.saveEdits(
                cluster.logIn(1),
                IntStream.range(0, MACHINE_COUNT)
                        .mapToObj(MachineLoadTest::createInstallation)
                        .toList());
        cluster.runMillis(PERIOD_MILLIS);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void startsFewLoadsWhileStoresStallAndRunsEveryStepAfterwards() {
        List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
        long initialStepCount = countSavedSteps();
        stores.forEach(ClusterNode::pauseProcess);
        cluster.runMillis(500);
        long initialGrantCount = cluster.servers.sumMetric("worker_lease_grants_total");
        cluster.runMillis(1500);

        assertThat(cluster.servers.sumMetric("worker_lease_grants_total") - initialGrantCount)
                .as("loads started during the stall; 300 fell due")
                .isLessThan(30);
        stores.forEach(ClusterNode::ensureRunning);
        cluster.runMillis(PERIOD_MILLIS - 2000);
        assertThat(countSavedSteps() - initialStepCount).isBetween(MACHINE_COUNT - 10L, MACHINE_COUNT + 10L);
        cluster.assertInvariantsHold();
    }

    private long countSavedSteps() {
        return cluster.servers.sumMetric("machine_steps_total", "outcome", "saved");
    }

    private static Action createInstallation(int index) {
        return Actions.installMachine(InstallMachine.newBuilder()
                .setPosition(TestCluster.createChunkPosition(3 * index, Town.BUILDING_HEIGHT))
                .setPeriodTicks(PERIOD_TICKS)
                .setPhaseTicks(index % PERIOD_TICKS)
                .setLabel("timer")
                .setProducer(InstallMachine.Producer.newBuilder().setCreatedPerStep(TestCluster.createStone(1)))
                .build());
    }
}
