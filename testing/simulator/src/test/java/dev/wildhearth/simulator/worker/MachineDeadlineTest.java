package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.lock.planner.PlacementSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two machines on workers in distant zones use the same two chunks. The planner may form no group here. */
class MachineDeadlineTest {
    private static final List<String> LABELS = List.of("forward", "backward");

    @Test
    void machinesStepWithDefaultEditDeadline() {
        assertMachinesStep(WorkerSettings.DEFAULTS.editDeadline());
    }

    @Test
    void machinesStepIfHandoverExceedsEditDeadline() {
        assertMachinesStep(Duration.ofMillis(300));
    }

    private static void assertMachinesStep(Duration editDeadline) {
        try (var cluster = new TestCluster(createSettings(editDeadline))) {
            PlayerClient player = cluster.logIn(1);
            List<Position> chests = IntStream.of(0, 1)
                    .mapToObj(index ->
                            cluster.findOwnedPosition(getWorkerId(index)).orElseThrow())
                    .toList();
            cluster.saveEdit(player, Town.installChest(chests.getFirst(), 0, 1));
            cluster.saveEdit(player, Town.installChest(chests.getLast(), 0, 0));
            cluster.saveEdit(player, Town.installConveyor(LABELS.getFirst(), chests, false, 1));
            cluster.saveEdit(player, Town.installConveyor(LABELS.getLast(), chests.reversed(), false, 1));
            cluster.waitUntil(() -> LABELS.stream().allMatch(label -> countSteps(cluster, label) > 0));
            cluster.simulation.getNetwork().setZoneRoundTrip(Duration.ofMillis(30));
            cluster.simulation.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(10));
            cluster.runMillis(3000);
            List<Long> initialCounts =
                    LABELS.stream().map(label -> countSteps(cluster, label)).toList();

            cluster.runMillis(20_000);

            for (int index = 0; index < LABELS.size(); index++) {
                assertThat(countSteps(cluster, LABELS.get(index)))
                        .as("executed steps: label=%s", LABELS.get(index))
                        .isGreaterThan(initialCounts.get(index));
            }
        }
    }

    private static long countSteps(TestCluster cluster, String label) {
        return Stream.of("saved", "idle")
                .mapToLong(
                        outcome -> cluster.servers.sumMetric("machine_steps_total", "label", label, "outcome", outcome))
                .sum();
    }

    private static SimulationSettings createSettings(Duration editDeadline) {
        WorkerSettings defaults = SimulationSettings.DEFAULTS.worker();
        return SimulationSettings.DEFAULTS
                .withPlacement(new PlacementSettings(100, 1, 1000, Duration.ofSeconds(30)))
                .withWorker(new WorkerSettings(
                        defaults.partitionCheck(),
                        defaults.execution(),
                        defaults.batchInterval(),
                        editDeadline,
                        defaults.idleLeaseTimeout(),
                        defaults.maxQueuedRequests(),
                        defaults.cacheBytes(),
                        defaults.limits()));
    }
}
