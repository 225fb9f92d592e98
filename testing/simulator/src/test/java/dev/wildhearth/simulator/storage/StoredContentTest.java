package dev.wildhearth.simulator.storage;

import static dev.wildhearth.simulator.PluginAssembly.createAction;
import static dev.wildhearth.simulator.PluginAssembly.createRule;
import static dev.wildhearth.simulator.TestCluster.createChunkPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.RejectionException;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Resource;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stored containers and machines that exceed a worker's memory, or that fail in every step. */
class StoredContentTest {
    private static final WorkerLimits LIMITS =
            SimulationSettings.DEFAULTS.worker().limits();
    private static final int INSTALL_ACTION_ID = 2000;
    private static final int MACHINE_RULE_ID = 2001;
    private static final int CONTAINER_Y = 230;
    private static final int THROWING = 0;
    private static final int REJECTING = 1;
    private static final Position MACHINE_POSITION = createChunkPosition(0, 250);

    /** The cache, two edits, and what is loaded between two checks. */
    private static final long MAX_CACHE_BYTES =
            SimulationSettings.DEFAULTS.worker().cacheBytes() + 2 * LIMITS.editBytes() + 2 * Resource.MAX_CONTENT_BYTES;

    private int failedStepCount;
    private int rejectedStepCount;

    @Test
    void suspendsConveyorAcrossTooManyBytesUntilItIsRemoved() {
        try (TestCluster cluster = startCluster(LIMITS)) {
            PlayerClient admin = cluster.logIn(1);
            List<Position> containers = fillChunks(cluster, admin, 64);

            cluster.saveEdit(admin, Town.installConveyor("huge", containers, true, 1));

            assertCacheStaysBounded(cluster);
            assertThat(countSuspendedMachines(cluster)).isOne();
            assertThat(cluster.servers.sumMetric("machine_steps_total", "outcome", "failed"))
                    .isOne();
            cluster.restartAfterPowerLoss();
            assertCacheStaysBounded(cluster);
            cluster.saveEdit(admin, Actions.breakBlock(createChunkPosition(0, CONTAINER_Y + 1)));
            cluster.waitUntil(() -> countSuspendedMachines(cluster) == 0);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void boundsMemoryOfManyMachinesThatEachFitTheLimit() {
        try (TestCluster cluster = startCluster(LIMITS)) {
            PlayerClient admin = cluster.logIn(1);
            List<Position> containers = fillChunks(cluster, admin, 64);

            cluster.saveEdits(
                    admin,
                    containers.stream()
                            .gather(Gatherers.windowFixed(4))
                            .map(group -> Town.installConveyor("large", group, true, 20))
                            .toList());

            assertCacheStaysBounded(cluster);
            assertThat(cluster.servers.sumMetric("machine_steps_total", "outcome", "failed"))
                    .isPositive();
            assertThat(cluster.servers.sumMetric("machine_steps_total", "outcome", "saved")
                            + cluster.servers.sumMetric("machine_steps_total", "outcome", "idle"))
                    .isPositive();
            cluster.saveEdit(admin, Town.changeAllChunks());
        }
    }

    @Test
    void rejectsEditThatLoadsTooManyBytes() {
        try (TestCluster cluster = startCluster(LIMITS)) {
            PlayerClient admin = cluster.logIn(1);
            List<Position> containers = fillChunks(cluster, admin, 8);

            assertThat(cluster.runEdit(admin, Actions.triggerExplosion(containers, 1))
                            .reason())
                    .isEqualTo("edit loads too much: maxEditBytes=" + LIMITS.editBytes());
            cluster.saveEdit(admin, Actions.triggerExplosion(containers.subList(0, 3), 1));
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void suspendsMachineThatThrowsAndResumesItsReplacement() {
        try (TestCluster cluster = startCluster(LIMITS)) {
            PlayerClient admin = cluster.logIn(1);
            cluster.saveEdit(admin, createAction(INSTALL_ACTION_ID, THROWING));
            cluster.runMillis(20_000);
            assertThat(failedStepCount).isEqualTo(3);
            assertThat(countSuspendedMachines(cluster)).isOne();
            cluster.runMillis(20_000);
            assertThat(failedStepCount).isEqualTo(4);

            cluster.saveEdit(admin, createAction(INSTALL_ACTION_ID, REJECTING));

            cluster.runMillis(10_000);
            assertThat(rejectedStepCount).isGreaterThan(50);
            assertThat(countSuspendedMachines(cluster)).isZero();
        }
    }

    @Test
    void runsNoMoreMachinesThanTheLimit() {
        try (TestCluster cluster =
                startCluster(new WorkerLimits(LIMITS.editBytes(), 2, LIMITS.playerCostPerSecond(), LIMITS.quotas()))) {
            PlayerClient admin = cluster.logIn(1);
            for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
                Position container = createChunkPosition(chunkIndex, CONTAINER_Y);
                cluster.saveEdit(admin, Town.installConveyor("line" + chunkIndex, List.of(container), false, 1));
                cluster.runMillis(300);
            }
            assertThat(cluster.servers.sumMetric("worker_unscheduled_machines")).isOne();
            assertThat(cluster.servers.sumMetric("machine_steps_total", "label", "line2"))
                    .isZero();

            cluster.saveEdit(admin, Actions.breakBlock(createChunkPosition(0, CONTAINER_Y + 1)));

            cluster.waitUntil(() -> cluster.servers.sumMetric("machine_steps_total", "label", "line2") > 0);
            assertThat(cluster.servers.sumMetric("worker_unscheduled_machines")).isZero();
        }
    }

    private TestCluster startCluster(WorkerLimits limits) {
        return PluginAssembly.startCluster(TestCluster.createSettings(1, limits), registry -> {
            registry.addAction(
                    INSTALL_ACTION_ID,
                    createRule(
                            (_, _) -> {},
                            (behaviour, transaction) -> transaction.setMachine(
                                    TestCluster.toBlockPosition(MACHINE_POSITION),
                                    new Machine(
                                            MACHINE_RULE_ID,
                                            "faulty",
                                            new Machine.Schedule(1, 0),
                                            PluginAssembly.encodePayload(behaviour)))));
            registry.addMachine(MACHINE_RULE_ID, createRule((_, _) -> {}, (behaviour, _) -> {
                if (behaviour == THROWING) {
                    failedStepCount++;
                    throw new IllegalStateException("injected rule failure");
                }
                rejectedStepCount++;
                throw new RejectionException("no fuel");
            }));
        });
    }

    /** Fills each chunk with 15 containers of the largest size, and returns the top one of each. */
    private static List<Position> fillChunks(TestCluster cluster, PlayerClient admin, int chunkCount) {
        cluster.saveEdits(
                admin,
                IntStream.range(0, 15 * chunkCount)
                        .mapToObj(index -> Actions.installContainer(InstallContainer.newBuilder()
                                .setPosition(createChunkPosition(index / 15, CONTAINER_Y - index % 15))
                                .setSlotCount(ContainerSpec.MAX_SLOT_COUNT)
                                .setStackLimit(64)
                                .addItems(TestCluster.createStone(1))
                                .build()))
                        .toList());
        return IntStream.range(0, chunkCount)
                .mapToObj(index -> createChunkPosition(index, CONTAINER_Y))
                .toList();
    }

    private static void assertCacheStaysBounded(TestCluster cluster) {
        for (int count = 0; count < 3000; count++) {
            cluster.runMillis(1);
            assertThat(cluster.servers.sumMetric("worker_cache_bytes")).isLessThanOrEqualTo(MAX_CACHE_BYTES);
        }
    }

    private static long countSuspendedMachines(TestCluster cluster) {
        return cluster.getWorker(0).getMachine().getMetrics().getValue("worker_suspended_machines");
    }
}
