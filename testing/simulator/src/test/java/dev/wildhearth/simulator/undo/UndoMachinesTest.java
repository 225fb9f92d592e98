package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static dev.wildhearth.simulator.ScriptedWorld.createPump;
import static dev.wildhearth.simulator.ScriptedWorld.destroyItems;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.NaturalBlocks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos among running machines and block rules, and their effect on quotas. */
class UndoMachinesTest {
    private static final BlockPosition PUMP = createPosition(40);

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld(createSettings());

    private final BlockPosition chest = world.createChest(4, GOLD, 250);
    private final BlockPosition otherChest = world.createChest(20, GOLD, 0);

    @BeforeEach
    void delayMessages() {
        world.cluster.simulation.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(15));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresCollapsedSandAsPreviewed(boolean isInterrupted) {
        List<BlockPosition> supports =
                IntStream.range(50, 60).mapToObj(ScriptedWorld::createPosition).toList();
        List<BlockPosition> sand = supports.stream()
                .flatMap(support ->
                        IntStream.range(241, 246).mapToObj(y -> new BlockPosition(support.x(), y, support.z())))
                .toList();
        world.saveEdit(OWNER_ID, transaction -> {
            supports.forEach(support -> transaction.setBlock(support, STONE));
            supports.forEach(support -> transaction.setBlock(new BlockPosition(support.x(), 228, support.z()), STONE));
            sand.forEach(position -> transaction.setBlock(position, NaturalBlocks.SAND));
        });
        world.startSelection();
        world.saveEdit(THIEF_ID, transaction -> supports.forEach(support -> transaction.setBlock(support, AIR)));
        world.cluster.runMillis(10_000);
        assertThat(world.readBlocks(sand)).containsOnly(AIR);
        UndoSelection selection = world.selectChunk(supports.getFirst());
        UndoReport preview = world.operator.undo.previewEdits(selection, _ -> {});
        if (isInterrupted) {
            interruptAfterFirstStep(selection);
            world.cluster.runMillis(3000);
        }

        UndoReport report = world.operator.revertEdits(selection);

        world.cluster.runMillis(3000);
        assertThat(world.readBlocks(sand)).containsOnly(NaturalBlocks.SAND);
        assertThat(report.changes()).isEqualTo(preview.changes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredMachineRunsForItsOwner(boolean isRemoved) {
        world.saveEdit(THIEF_ID, transaction -> transaction.setMachine(PUMP, createPump(chest, otherChest)));
        world.saveEdit(OWNER_ID, transaction -> {
            if (isRemoved) {
                transaction.removeMachine(PUMP);
            } else {
                Machine pump = createPump(chest, otherChest);
                transaction.setMachine(
                        PUMP,
                        new Machine(pump.ruleId(), pump.label(), new Machine.Schedule(4, 0), pump.configuration()));
            }
        });
        world.cluster.runMillis(2000);
        assertThat(world.operator.revertEdits(world.selectPlayer(OWNER_ID)).stoppedMachines())
                .isEmpty();
        long stolenCount = world.countItems(otherChest, GOLD);
        world.cluster.runMillis(2000);
        assertThat(world.countItems(otherChest, GOLD)).isGreaterThan(stolenCount);

        world.revertThief();

        assertThat(world.countItems(otherChest, GOLD)).isZero();
    }

    @Test
    void removesAMachineThatWasPlacedWithItsContainer() {
        world.grantItems(THIEF_ID, STONE, 1);
        world.saveEdit(THIEF_ID, transaction -> {
            destroyItems(transaction, transaction.getActorInventory(), STONE, 1);
            transaction.createContainer(PUMP, new ContainerSpec(4, 64, THIEF_ID));
            transaction.setMachine(PUMP, createPump(chest, PUMP));
        });
        world.cluster.runMillis(2000);
        assertThat(world.countItems(PUMP, GOLD)).isPositive();

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(250);
    }

    @Test
    void previewsRunningMachineWithoutConflicts() {
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.setBlock(PUMP, STONE);
            transaction.createContainer(PUMP, new ContainerSpec(4, 64, THIEF_ID));
        });
        world.saveEdit(THIEF_ID, transaction -> transaction.setMachine(createPosition(60), createPump(chest, PUMP)));
        world.cluster.runMillis(2000);

        UndoReport preview = world.operator.undo.previewEdits(world.selectPlayer(THIEF_ID), _ -> {});

        assertThat(world.countItems(chest, GOLD)).isBetween(1L, 249L);
        assertThat(preview.conflicts()).isEmpty();
        assertThat(preview.changes().blockCount()).isOne();
        assertThat(preview.changes().movedItemCount()).isPositive();
        assertThat(world.revertThief().conflicts()).isEmpty();
    }

    @Test
    void stopsAnOlderMachineUntilItIsSetAgain() {
        Consumer<ActionTransaction> installation =
                transaction -> transaction.setMachine(PUMP, createPump(chest, otherChest));
        world.withdrawItems(OWNER_ID, chest, GOLD, 250);
        world.saveEdit(THIEF_ID, installation);
        world.startSelection();
        world.depositItems(OWNER_ID, chest, GOLD, 8);
        world.cluster.runMillis(2000);

        assertThat(world.revertThief().stoppedMachines()).containsExactly("block" + PUMP);

        world.cluster.runMillis(2000);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(8);
        world.saveEdit(THIEF_ID, installation);
        world.cluster.runMillis(2000);
        assertThat(world.countItems(chest, GOLD)).isZero();
    }

    @Test
    void revertsMachineStepsAfterEndPosition() {
        world.saveEdit(THIEF_ID, transaction -> transaction.setMachine(PUMP, createPump(chest, otherChest)));
        world.cluster.runMillis(2000);
        UndoSelection selection = world.selectPlayer(THIEF_ID).withEndPosition(world.fetchLogPosition());
        world.cluster.runMillis(2000);

        world.operator.revertEdits(selection);

        assertThat(world.countItems(chest, GOLD))
                .as("gold in the victim's chest")
                .isEqualTo(250);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsStopOfRestoredMachine(boolean isRemoved) {
        world.withdrawItems(OWNER_ID, chest, GOLD, 250);
        world.saveEdit(THIEF_ID, transaction -> transaction.setMachine(PUMP, createPump(chest, otherChest)));
        world.startSelection();
        world.depositItems(OWNER_ID, chest, GOLD, 8);
        world.cluster.runMillis(2000);
        world.revertThief();
        world.saveEdit(THIEF_ID, transaction -> {
            if (isRemoved) {
                transaction.removeMachine(PUMP);
            } else {
                transaction.setMachine(PUMP, createPump(chest, otherChest));
            }
        });
        world.cluster.runMillis(1000);

        assertThat(world.revertThief().conflicts()).isEmpty();

        world.cluster.runMillis(2000);
        assertThat(world.countItems(chest, GOLD))
                .as("gold in the victim's chest")
                .isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"locked", BlockDataTable.PUBLIC_PREFIX + "locked"})
    void keepsBlockDataAfterEqualWrite(String key) {
        Consumer<ActionTransaction> write =
                transaction -> transaction.getBlockData(chest).setValue(key, new byte[1]);
        world.saveEdit(THIEF_ID, write);
        world.saveEdit(OWNER_ID, write);

        world.revertThief();

        byte[] value =
                world.runQuery(transaction -> transaction.getBlockData(chest).getValue(key));
        assertThat(value).as("block data of the kept edit").hasSize(1);
    }

    @Test
    void pauseOfAnAbandonedCommandIsReportedUntilAnAbort() {
        abandonUndoOfPumpedChest();
        world.cluster.simulation.runFor(Duration.ofMinutes(11));
        world.cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::losePower);
        world.cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::ensureRunning);
        assertThat(pollWarnings()).singleElement().asString().contains("undo --abort", "paused_resource_count=2");
        assertThat(world.countItems(otherChest, GOLD)).isZero();

        assertThat(world.operator.undo.abortOperation()).isEqualTo(2);

        assertThat(pollWarnings()).isEmpty();
        assertThat(world.countItems(otherChest, GOLD)).isPositive();
    }

    @Test
    void pauseEndsByARerunAndNotByAnotherUndo() {
        BlockPosition distantChest = world.createChest(100, GOLD, 1);
        world.withdrawItems(HOLDER_ID, distantChest, GOLD, 1);
        abandonUndoOfPumpedChest();

        assertThat(world.operator.revertEdits(world.selectPlayer(HOLDER_ID)).pausedResourceCount())
                .isEqualTo(2);
        world.cluster.runMillis(3000);
        assertThat(world.countItems(otherChest, GOLD)).isZero();

        assertThat(world.revertThief().pausedResourceCount()).isZero();
        assertThat(pollWarnings()).isEmpty();
        assertThat(world.countItems(otherChest, GOLD)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void pauseOutlastsAnotherUndoOfItsChunk(boolean selectsSamePlayer, boolean interruptsBoth) {
        UndoSelection firstSelection = world.selectPlayer(THIEF_ID);
        world.withdrawItems(THIEF_ID, chest, GOLD, 250);
        world.saveEdit(OWNER_ID, transaction -> transaction.setMachine(PUMP, createPump(chest, otherChest)));
        long playerId = selectsSamePlayer ? THIEF_ID : HOLDER_ID;
        UndoSelection secondSelection = world.selectPlayer(playerId).withAfterPosition(world.fetchLogPosition());
        world.saveEdit(playerId, transaction -> transaction.setBlock(createPosition(12), STONE));
        interruptAfterFirstStep(firstSelection);
        long movedCount = world.countItems(otherChest, GOLD);
        if (interruptsBoth) {
            world.saveEdit(playerId, transaction -> transaction.setBlock(createPosition(13), STONE));
            interruptAfterFirstStep(secondSelection);
        }

        UndoReport report = world.operator.revertEdits(secondSelection);

        world.cluster.runMillis(3000);
        assertThat(world.countItems(otherChest, GOLD)).isEqualTo(movedCount);
        assertThat(report.pausedResourceCount()).isEqualTo(2);
        assertThat(world.operator.revertEdits(firstSelection).pausedResourceCount())
                .isZero();
        world.cluster.runMillis(3000);
        assertThat(world.countItems(otherChest, GOLD)).isGreaterThan(movedCount);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, -1", "1, 1", "1, -1"})
    void pauseHoldsAfterAWorkersClockSteps(int workerIndex, int hourCount) {
        world.operator.undo.abortOperation();
        List<ClusterNode> workers = world.cluster.servers.getNodes(Role.WORKER);
        workers.get(workerIndex).getMachine().getClock().stepWallClock(Duration.ofHours(hourCount));
        abandonUndoOfPumpedChest();

        workers.get(workerIndex).getMachine().getClock().stepWallClock(Duration.ofHours(1));

        world.cluster.runMillis(10_000);
        assertThat(world.countItems(otherChest, GOLD)).isZero();
    }

    private void abandonUndoOfPumpedChest() {
        world.withdrawItems(THIEF_ID, chest, GOLD, 250);
        world.saveEdit(OWNER_ID, transaction -> transaction.setMachine(PUMP, createPump(chest, otherChest)));
        interruptAfterFirstStep(world.selectPlayer(THIEF_ID));
    }

    /** Asks the workers once a second for a minute, as their status reporters do, and returns the last answers. */
    private List<String> pollWarnings() {
        List<String> warnings = List.of();
        for (int count = 0; count < 60; count++) {
            world.cluster.runMillis(1000);
            warnings = world.cluster.servers.getNodes(Role.WORKER).stream()
                    .flatMap(worker -> worker.checkWarnings().stream())
                    .toList();
        }
        return warnings;
    }

    @Test
    void restoredContainerCountsTowardItsOwnersQuota() {
        assertThat(List.of(tryCreateContainer(8), tryCreateContainer(9))).containsOnly(true);
        world.startSelection();
        world.saveEdit(THIEF_ID, transaction -> transaction.removeContainer(createPosition(9)));
        world.revertThief();
        world.saveEdit(THIEF_ID, transaction -> transaction.removeContainer(createPosition(9)));

        assertThat(List.of(tryCreateContainer(10), tryCreateContainer(11))).containsExactly(true, false);
    }

    private boolean tryCreateContainer(int x) {
        return world.tryEdit(
                THIEF_ID,
                transaction -> transaction.createContainer(createPosition(x), new ContainerSpec(1, 1, THIEF_ID)));
    }

    private void interruptAfterFirstStep(UndoSelection selection) {
        assertThatThrownBy(() -> world.operator.undo.revertEdits(selection, progress -> {
                    if (progress.phase() == UndoProgress.Phase.REVERTING) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }

    /** A player may own two containers. */
    private static SimulationSettings createSettings() {
        WorkerLimits limits = SimulationSettings.DEFAULTS.worker().limits();
        return TestCluster.createSettings(
                2,
                new WorkerLimits(
                        limits.editBytes(),
                        limits.machineCount(),
                        limits.playerCostPerSecond(),
                        new Quotas(9600, 76_800, 2, 512)));
    }
}
