package dev.wildhearth.simulator.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.EscrowPlugin;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.workload.Workload;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class UndoFaultTest {
    private static final List<Integer> ALL_RULE_IDS = IntStream.concat(
                    IntStream.rangeClosed(1, 101), IntStream.of(EscrowPlugin.ACTION_ID))
            .boxed()
            .toList();
    private static final int MAX_FAULTY_RUN_COUNT = 12;

    private enum ClockSteps {
        NONE,
        AFTER_UNDO_STEPS,
        ALSO_DURING_SCANS
    }

    /** Ends an undo as the death of its process would. */
    private static final class InterruptedUndoException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void revertingEveryEditThroughFaultsAndInterruptionsYieldsTheNewWorld(long seed) {
        runUndos(seed, false, ClockSteps.NONE);
    }

    /** Machines that keep running make the order of reversal arbitrary, so only the invariants are promised. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void revertingStepsOfRunningMachinesConservesItems(long seed) {
        runUndos(seed, true, ClockSteps.NONE);
    }

    @Test
    void revertsEveryEditAfterManyInterruptions() {
        runUndos(22, false, ClockSteps.NONE);
    }

    @ParameterizedTest
    @MethodSource("listClockSeeds")
    void revertsEveryEditWhileAllWallClocksStep(long seed) {
        runUndos(seed, false, ClockSteps.AFTER_UNDO_STEPS);
    }

    @ParameterizedTest
    @MethodSource("listClockSeeds")
    void revertsEveryEditWhileAllWallClocksStepDuringScans(long seed) {
        runUndos(seed, false, ClockSteps.ALSO_DURING_SCANS);
    }

    private static void runUndos(long seed, boolean startsWithNewestEdits, ClockSteps clockSteps) {
        boolean stepsClocks = clockSteps != ClockSteps.NONE;
        var simulation = new Simulation(seed);
        var cluster = new SimulatedCluster(simulation, SimulationSettings.DEFAULTS, ServerAssembly::new);
        try (var evidence = new RunEvidence(cluster)) {
            simulation.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(10));
            cluster.startNodes();
            var operator = new UndoOperator(cluster);
            Map<String, Object> expectedContents = operator.readContents(streamPlayerIds());
            var workload = new Workload(cluster, evidence.getHistory());
            workload.startPlayers();
            simulation.runFor(Duration.ofSeconds(startsWithNewestEdits ? 15 : 60));
            workload.stopPlayers();
            workload.checkProgress();
            assertThat(operator.readContents(streamPlayerIds())).isNotEqualTo(expectedContents);

            var faults = new FaultSchedule(cluster);
            faults.startFaults();
            UndoSelection selection = UndoSelection.ofAuthors(List.of(), ALL_RULE_IDS);
            long endMillis = cluster.getClockMillis();
            var pausedPosition = new AtomicLong();
            Runnable onStep = () -> {
                if (stepsClocks) {
                    if (pausedPosition.get() == 0) {
                        pausedPosition.set(operator.clients.fetchLogPosition());
                    }
                    stepWallClocks(cluster);
                }
            };
            Runnable onScanPage = () -> {
                if (clockSteps == ClockSteps.ALSO_DURING_SCANS
                        && cluster.getChoices().drawEvent(0.02)) {
                    stepWallClocks(cluster);
                }
            };
            for (int runCount = 1; runCount <= MAX_FAULTY_RUN_COUNT; runCount++) {
                long startMillis = startsWithNewestEdits ? endMillis - runCount * 1200L : 0;
                runInterruptibleUndo(
                        operator,
                        selection.withTimeRange(startMillis, Long.MAX_VALUE),
                        cluster.getChoices(),
                        onStep,
                        onScanPage);
                if (!startsWithNewestEdits) {
                    simulation.runFor(cluster.getChoices().drawDuration(100, 1500));
                }
            }
            faults.stopFaults();
            faults.startPendingComparison();
            cluster.waitUntilServing();
            cluster.waitUntilReplicated();
            UndoReport report = operator.revertEdits(selection);

            if (stepsClocks) {
                assertThat(pausedPosition).hasPositiveValue();
                UndoReport laterEdits =
                        operator.undo.previewEdits(selection.withAfterPosition(pausedPosition.get()), _ -> {});
                assertThat(laterEdits.revertedEditCount() + laterEdits.skippedEditCount())
                        .as("edits during the pause")
                        .isZero();
            }
            if (!startsWithNewestEdits) {
                assertThat(report.conflicts()).isEmpty();
                assertThat(operator.readContents(streamPlayerIds())).isEqualTo(expectedContents);
            }
            simulation.runFor(Duration.ofSeconds(5));
            workload.recordFinalViews();
            CheckResult checkResult = evidence.verifyRun();
            assertThat(checkResult.violations())
                    .allMatch(violation -> faults.getUndecidableInvariants().contains(violation.invariant()));
            assertThat(checkResult.statistics())
                    .containsEntry("reverted_edit_count", report.revertedEditCount() - report.cancelledEditCount());
        }
    }

    static LongStream listClockSeeds() {
        return LongStream.concat(LongStream.rangeClosed(1, Long.getLong("undo.seedCount", 3)), LongStream.of(26))
                .distinct();
    }

    static LongStream listSeeds() {
        return LongStream.concat(
                        LongStream.rangeClosed(1, Long.getLong("undo.seedCount", 4)), LongStream.of(19, 32, 64))
                .distinct();
    }

    private static void runInterruptibleUndo(
            UndoOperator operator, UndoSelection selection, Choices choices, Runnable onStep, Runnable onScanPage) {
        try {
            operator.undo.revertEdits(selection, progress -> {
                if (progress.phase() == UndoProgress.Phase.REVERTING) {
                    onStep.run();
                } else {
                    onScanPage.run();
                }
                if (progress.phase() == UndoProgress.Phase.REVERTING && choices.drawEvent(0.3)) {
                    throw new InterruptedUndoException();
                }
            });
        } catch (InterruptedUndoException | UndoException _) {
            // The next run resumes.
        }
    }

    /** Steps the clock of each server with a probability of one half, by up to a day in either direction. */
    private static void stepWallClocks(SimulatedCluster cluster) {
        Choices choices = cluster.getChoices();
        for (Role role : EnumSet.complementOf(EnumSet.of(Role.ADMIN))) {
            for (ClusterNode node : cluster.getNodes(role)) {
                if (choices.drawEvent(0.5)) {
                    Duration step = choices.drawDuration(100, 86_400_000).multipliedBy(choices.drawEvent(0.5) ? 1 : -1);
                    node.getMachine().getClock().stepWallClock(step);
                    cluster.getTimeline()
                            .addClockStep(node.getId().toString(), cluster.getClockMillis(), cluster.getClockMillis());
                }
            }
        }
    }

    private static LongStream streamPlayerIds() {
        return LongStream.rangeClosed(1, 10)
                .flatMap(number -> LongStream.of(number, PlayerTransport.FIRST_TELEPORTING_PLAYER_ID + number));
    }
}
