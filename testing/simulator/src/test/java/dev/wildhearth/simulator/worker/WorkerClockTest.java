package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.recovery.LogRollbackTest;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ticks follow the world time, which no wall clock affects and which never decreases. */
class WorkerClockTest {
    private static final int ACTION_ID = 1000;
    private static final int BLOCK_TYPE = 500;

    /** The restart itself, and the time that a new lock leader skips. */
    private static final long MAX_RESTART_TICKS = Duration.ofSeconds(15).dividedBy(Machine.Schedule.TICK_DURATION);

    private long lastTick;

    @Test
    void runsBlockUpdateThatWasScheduledWhileAllClocksWereAhead() {
        var position = new BlockPosition(40, 220, 40);
        var updateCount = new AtomicInteger();
        try (TestCluster cluster =
                PluginAssembly.startCluster(SimulationSettings.DEFAULTS.withWorkerCount(1), registry -> {
                    registry.addAction(
                            ACTION_ID,
                            PluginAssembly.createRule(
                                    (_, _) -> {}, (_, transaction) -> transaction.setBlock(position, BLOCK_TYPE)));
                    registry.addBlockRule(1001, Set.of(BLOCK_TYPE), (block, transaction) -> {
                        updateCount.incrementAndGet();
                        transaction.scheduleBlockUpdate(block, 20);
                    });
                })) {
            PlayerClient player = cluster.logIn(1);
            restartWithClockStep(cluster, Duration.ofHours(1));
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
            cluster.waitUntil(() -> updateCount.get() > 3);

            restartWithClockStep(cluster, Duration.ofHours(-1));
            updateCount.set(0);
            cluster.runMillis(30_000);

            assertThat(updateCount).as("block update has run").hasPositiveValue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-90, 0, 90})
    void ticksContinueAfterPowerLoss(int stepDays) {
        try (TestCluster cluster = startTickReader()) {
            PlayerClient player = cluster.logIn(1);
            for (int runMillis = 500; runMillis < 7000; runMillis += 1500) {
                cluster.runMillis(runMillis);
                long initialTick = readTick(cluster, player);
                cluster.stepWallClocks(Duration.ofDays(stepDays));
                cluster.servers.getNodes().forEach(ClusterNode::losePower);
                cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

                assertThat(readTick(cluster, player) - initialTick).isBetween(1L, MAX_RESTART_TICKS);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK", "LOCK COMMITLOG"})
    void ticksContinueAfterRollback(String rolledBackRoles) throws IOException {
        try (TestCluster cluster = startTickReader()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            cluster.runMillis(60_000);
            long initialTick = readTick(cluster, player);
            cluster.runMillis(3000);
            player.getSdk().close();
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.stepWallClocks(Duration.ofDays(-90));
            for (String role : rolledBackRoles.split(" ", -1)) {
                cluster.servers.getNodes(Role.valueOf(role)).forEach(disks::rollBackDisk);
            }
            if (rolledBackRoles.contains("COMMITLOG")) {
                LogRollbackTest.acceptRollback(cluster, true);
            }
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

            assertThat(readTick(cluster, cluster.logIn(2)) - initialTick).isBetween(60L, 2 * MAX_RESTART_TICKS);
        }
    }

    @Test
    void runningWorkerKeepsTimeThroughOutageOfLockService() {
        try (TestCluster cluster = startTickReader()) {
            PlayerClient player = cluster.logIn(1);
            long initialTick = readTick(cluster, player);

            Duration elapsedTime = cluster.measureDuration(() -> {
                cluster.servers.getNodes(Role.LOCK).forEach(ClusterNode::losePower);
                cluster.runMillis(30_000);
                cluster.servers.getNodes(Role.LOCK).forEach(ClusterNode::ensureRunning);
                cluster.runMillis(5000);
                cluster.getWorker(0).crashProcess();
                cluster.getWorker(0).ensureRunning();
                readTick(cluster, player);
            });

            assertThat(lastTick - initialTick)
                    .isCloseTo(elapsedTime.dividedBy(Machine.Schedule.TICK_DURATION), within(2L));
        }
    }

    @Test
    void ticksContinueAfterFullLockDisksAndPowerLoss() {
        try (TestCluster cluster = startTickReader()) {
            PlayerClient player = cluster.logIn(1);
            readTick(cluster, player);
            cluster.servers.getNodes(Role.LOCK).forEach(node -> node.setDiskFull(true));
            editFor(cluster, player, 25_000);
            long initialTick = lastTick;

            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes(Role.LOCK).forEach(node -> node.setDiskFull(false));
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

            assertThat(readTick(cluster, player)).isGreaterThanOrEqualTo(initialTick);
        }
    }

    /** The restarted worker sends its request as soon as it connects, and the others only at their next tick. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1300, 2600, 3900})
    void newWorkerAtNewLockLeaderShiftsNoTick(int delayMillis) {
        try (TestCluster cluster = startTickReader(3)) {
            PlayerClient player = cluster.logIn(1);
            cluster.runMillis(delayMillis);
            long initialTick = readTick(cluster, player);

            Duration elapsedTime = cluster.measureDuration(() -> {
                cluster.findLeader(Role.LOCK).crashProcess();
                cluster.getWorker(0).crashProcess();
                cluster.getWorker(0).ensureRunning();
                cluster.runMillis(5000);
                readTick(cluster, player);
            });

            assertThat(lastTick - initialTick)
                    .isCloseTo(elapsedTime.dividedBy(Machine.Schedule.TICK_DURATION), within(2L));
        }
    }

    /** A paused worker keeps a clock that has missed the others' skips. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void savedTicksNeverDecreaseUnderRandomFaults(int seed) {
        var random = new Random(seed);
        try (TestCluster cluster = startTickReader(2)) {
            PlayerClient player = cluster.logIn(1);
            for (int round = 0; round < 6; round++) {
                long initialTick = readTick(cluster, player);
                List<ClusterNode> lockNodes = cluster.servers.getNodes(Role.LOCK);
                if (random.nextInt(3) == 0) {
                    lockNodes.forEach(node -> node.setDiskFull(true));
                    editFor(cluster, player, random.nextInt(15_000));
                    initialTick = lastTick;
                }
                int crashedIndex = random.nextInt(2);
                ClusterNode otherWorker = cluster.getWorker(1 - crashedIndex);
                otherWorker.pauseProcess();
                cluster.getWorker(crashedIndex).crashProcess();
                lockNodes.forEach(ClusterNode::losePower);
                lockNodes.forEach(node -> node.setDiskFull(false));
                lockNodes.forEach(ClusterNode::ensureRunning);
                cluster.getWorker(crashedIndex).ensureRunning();
                assertThat(readTick(cluster, player)).isGreaterThanOrEqualTo(initialTick);

                cluster.runMillis(random.nextInt(5000));
                initialTick = readTick(cluster, player);
                cluster.getWorker(crashedIndex).crashProcess();
                lockNodes.forEach(ClusterNode::losePower);
                lockNodes.forEach(ClusterNode::ensureRunning);
                otherWorker.ensureRunning();
                assertThat(readTick(cluster, player)).isGreaterThanOrEqualTo(initialTick);
                cluster.getWorker(crashedIndex).ensureRunning();
            }
        }
    }

    /** Keeps editing resources that a worker already holds, and stops at the first edit that is not saved in time. */
    private void editFor(TestCluster cluster, PlayerClient player, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 500) {
            long savedTick = lastTick;
            var result = cluster.startEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
            cluster.runMillis(500);
            if (!result.isDone()) {
                lastTick = savedTick;
                return;
            }
        }
    }

    private TestCluster startTickReader() {
        return startTickReader(1);
    }

    private TestCluster startTickReader(int workerCount) {
        return PluginAssembly.startCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(workerCount),
                registry -> registry.addAction(
                        ACTION_ID,
                        PluginAssembly.createRule(
                                (_, _) -> {}, (_, transaction) -> lastTick = transaction.getCurrentTick())));
    }

    private long readTick(TestCluster cluster, PlayerClient player) {
        cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
        return lastTick;
    }

    private static void restartWithClockStep(TestCluster cluster, Duration step) {
        cluster.getWorker(0).crashProcess();
        cluster.stepWallClocks(step);
        cluster.getWorker(0).ensureRunning();
    }

    @ParameterizedTest
    @CsvSource({"WORKER, 1", "WORKER, -1", "LOCK, 1", "WORKER LOCK, 1"})
    void oneWrongClockShiftsNoTick(String hostRoles, int offsetHours) {
        try (TestCluster cluster = startTickReader()) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
            long initialTick = lastTick;

            Duration restartTime = cluster.measureDuration(() -> {
                cluster.getWorker(0).crashProcess();
                for (String role : hostRoles.split(" ", -1)) {
                    cluster.servers
                            .getNodes(Role.valueOf(role))
                            .getFirst()
                            .getMachine()
                            .getClock()
                            .stepWallClock(Duration.ofHours(offsetHours));
                }
                cluster.getWorker(0).ensureRunning();
                cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
            });

            assertThat(lastTick - initialTick).isBetween(0L, restartTime.dividedBy(Machine.Schedule.TICK_DURATION) + 2);
        }
    }
}
