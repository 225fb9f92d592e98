package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker that starts with a wrong wall clock numbers its ticks like the rest of the cluster. */
class WorkerClockTest {
    private static final int ACTION_ID = 1000;
    private static final int BLOCK_TYPE = 500;

    private long lastTick;

    @Test
    @KnownBug(id = "hang-19", failure = "block update has run")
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
            ClockSteps.restartWorker(cluster, Duration.ofHours(1));
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
            cluster.waitUntil(() -> updateCount.get() > 3);

            ClockSteps.restartWorker(cluster, Duration.ofHours(-1));
            updateCount.set(0);
            cluster.runMillis(30_000);

            assertThat(updateCount).as("block update has run").hasPositiveValue();
        }
    }

    @ParameterizedTest
    @CsvSource({"WORKER, 1", "WORKER, -1", "LOCK, 1", "WORKER LOCK, 1"})
    void oneWrongClockShiftsNoTick(String hostRoles, int offsetHours) {
        try (TestCluster cluster = PluginAssembly.startCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(1),
                registry -> registry.addAction(
                        ACTION_ID,
                        PluginAssembly.createRule(
                                (_, _) -> {}, (_, transaction) -> lastTick = transaction.getCurrentTick())))) {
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
