package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.lock.planner.PlacementSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Machines on two workers share containers. The planner, which would merge their areas, may form no group here. */
class MachineHandoverTest {
    private final TestCluster cluster = new TestCluster(
            SimulationSettings.DEFAULTS.withPlacement(new PlacementSettings(100, 1, 1000, Duration.ofSeconds(30))));
    private final PlayerClient player = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void machinesOnTwoWorkersKeepOneItemAndResumeAfterPause() {
        List<Position> chests = IntStream.of(0, 1)
                .mapToObj(index -> cluster.findOwnedPosition(getWorkerId(index)).orElseThrow())
                .toList();
        cluster.saveEdit(player, Town.installChest(chests.getFirst(), 0, 1));
        cluster.saveEdit(player, Town.installChest(chests.getLast(), 0, 0));
        cluster.saveEdit(player, Town.installConveyor("forward", chests, false, 1));
        cluster.saveEdit(player, Town.installConveyor("backward", chests.reversed(), false, 1));
        cluster.waitUntil(() -> IntStream.of(0, 1)
                .allMatch(index -> cluster.getWorker(index)
                                .getMachine()
                                .getMetrics()
                                .getValue("machine_steps_total", "outcome", "saved")
                        > 1));

        cluster.getWorker(0).pauseProcess();
        cluster.runMillis(3000);
        assertBothMachinesMoveItems();
        cluster.getWorker(0).ensureRunning();
        assertBothMachinesMoveItems();

        CheckResult checkResult = cluster.verifyRun();
        assertThat(checkResult.violations()).isEmpty();
        assertThat(checkResult.statistics()).containsEntry("item_count", 1L);
    }

    private void assertBothMachinesMoveItems() {
        for (String label : List.of("forward", "backward")) {
            LongSupplier stepCount =
                    () -> cluster.servers.sumMetric("machine_steps_total", "label", label, "outcome", "saved");
            long initialCount = stepCount.getAsLong();
            cluster.runMillis(500);
            assertThat(stepCount.getAsLong()).isGreaterThan(initialCount);
        }
    }
}
