package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A machine's tick is saved at most once, whichever workers attempt it. */
class MachineTickTest {
    private static final int ACTION_ID = 1000;
    private static final int MACHINE_ID = 1001;
    private static final BlockPosition POSITION = new BlockPosition(40, 220, 40);

    private final List<Long> repeatedTicks = new ArrayList<>();

    /** Added to the world time of the next worker process. */
    private Duration clockError = Duration.ZERO;

    private final TestCluster cluster = new TestCluster(
            SimulationSettings.DEFAULTS.withWorkerCount(1),
            (context, world) -> new ShiftedClockAssembly(context, world, registry -> {
                registry.addAction(ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> {
                    transaction.createRecord("test/ticks");
                    transaction.setMachine(
                            POSITION,
                            new Machine(
                                    MACHINE_ID, "test", new Machine.Schedule(2, 0), PluginAssembly.encodePayload(0)));
                }));
                registry.addMachine(
                        MACHINE_ID,
                        PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> recordTick(transaction)));
            }));

    @BeforeEach
    void installMachine() {
        cluster.saveEdit(cluster.logIn(1), PluginAssembly.createAction(ACTION_ID, 0));
        cluster.runMillis(10_000);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void newOwnerSkipsSavedTicks() {
        restartWorker(Duration.ofSeconds(-8));

        assertThat(repeatedTicks).isEmpty();
        cluster.assertInvariantsHold();
    }

    @Test
    void machineContinuesAfterClockThatWasAheadIsCorrected() {
        restartWorker(Duration.ofDays(365));
        restartWorker(Duration.ofDays(-365).minusSeconds(8));

        assertThat(repeatedTicks).isEmpty();
    }

    @Test
    void machineContinuesAfterItHasPausedUnderClockThatWasAhead() {
        restartWorker(Duration.ofHours(1));
        for (int count = 0; count < 3; count++) {
            restartWorker(Duration.ofMinutes(2));
        }
        restartWorker(Duration.ofMinutes(-66));

        assertThat(repeatedTicks).isEmpty();
        restartWorker(Duration.ofSeconds(-8));
        assertThat(repeatedTicks).isEmpty();
    }

    /** Returns once the new process has saved some steps. */
    private void restartWorker(Duration clockStep) {
        clockError = clockError.plus(clockStep);
        cluster.getWorker(0).crashProcess();
        cluster.getWorker(0).ensureRunning();
        LongSupplier stepCount = () -> cluster.servers.sumMetric("machine_steps_total", "outcome", "saved");
        long initialCount = stepCount.getAsLong();
        cluster.waitUntil(() -> stepCount.getAsLong() > initialCount + 5);
    }

    /** Gives a worker a wrong world time, as the wall clocks could in earlier releases, whose ticks are still stored. */
    private final class ShiftedClockAssembly extends PluginAssembly {
        private final NodeContext node;

        ShiftedClockAssembly(NodeContext node, WorldSettings world, GamePlugin plugin) {
            super(node, world, plugin);
            this.node = node;
        }

        @Override
        protected WorkerClients createWorkerClients() {
            WorkerClients clients = super.createWorkerClients();
            var shiftedClock = new WorldClock(node.loop());
            shiftedClock.advanceTo(
                    clockError.plusMillis(node.loop().getWallClockMillis()).toNanos());
            return new WorkerClients(
                    listener -> Proxies.replaceMethod(
                            LockSession.class,
                            clients.lockSessionFactory().apply(listener),
                            "getWorldClock",
                            _ -> shiftedClock),
                    clients.commitStreamFactory(),
                    clients.resourceReader(),
                    clients.machineIndex(),
                    clients.placement());
        }
    }

    private void recordTick(MachineTransaction transaction) {
        CustomData savedTicks = transaction.getRecord("test/ticks").getData();
        String key = Long.toString(transaction.getTick());
        if (savedTicks.getValue(key).length > 0) {
            repeatedTicks.add(transaction.getTick());
        }
        savedTicks.setValue(key, new byte[] {1});
    }
}
