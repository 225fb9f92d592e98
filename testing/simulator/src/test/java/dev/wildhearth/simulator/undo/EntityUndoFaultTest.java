package dev.wildhearth.simulator.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.EntityPlugin;
import dev.wildhearth.simulator.cluster.EscrowPlugin;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.workload.EntityWorkload;
import dev.wildhearth.simulator.workload.Workload;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.undo.Conflict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random play with entities, and undos under random faults. */
class EntityUndoFaultTest {
    private static final List<Integer> ALL_RULE_IDS = IntStream.concat(
                    IntStream.rangeClosed(1, 101),
                    IntStream.of(
                            EscrowPlugin.ACTION_ID,
                            EntityPlugin.ACTION_ID,
                            EntityPlugin.MOB_RULE_ID,
                            EntityPlugin.LOGIN_RULE_ID,
                            EntityPlugin.LOGOUT_RULE_ID))
            .boxed()
            .toList();
    private static final List<Long> PLAYER_IDS = LongStream.rangeClosed(1, 10)
            .mapToObj(number -> number % 2 == 0 ? PlayerTransport.FIRST_TELEPORTING_PLAYER_ID + number : number)
            .toList();

    @ParameterizedTest
    @MethodSource("listSeeds")
    void revertingEveryEditRemovesEveryEntity(long seed) {
        try (var run = new Run(seed)) {
            Map<String, Object> expectedContents = run.readContents();
            run.workload.startPlayers();
            run.simulation.runFor(Duration.ofSeconds(12));
            run.workload.stopPlayers();
            run.workload.checkProgress();
            assertThat(run.readContents().keySet()).anyMatch(key -> key.endsWith(" entity"));

            UndoSelection selection = UndoSelection.ofAuthors(List.of(), ALL_RULE_IDS);
            run.faults.startFaults();
            run.attemptUndo(selection);
            run.stopFaults();
            // A mob's own step, or a vetoed crossing, has replaced these motions.
            assertThat(run.operator.revertEdits(selection).conflicts())
                    .allMatch(conflict -> conflict.kind() == Conflict.Kind.CHANGED_SINCE
                            && conflict.location().endsWith(" motion"));
            assertThat(run.readContents()).isEqualTo(expectedContents);
            run.assertInvariantsHold();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void revertingPartsDuringPlayNeitherDuplicatesNorLosesAnything(long seed) {
        try (var run = new Run(seed)) {
            Choices choices = run.cluster.getChoices();
            run.workload.startPlayers();
            run.faults.startFaults();
            var selections = new ArrayList<UndoSelection>();
            for (int count = 0; count < 4; count++) {
                run.workload.setPaused(false);
                run.simulation.runFor(choices.drawDuration(500, 3000));
                // Faults prolong each undo, and unlimited play would give the next one ever more edits.
                int undoCount = count + 1;
                run.simulation.schedule(Duration.ofSeconds(30), () -> {
                    if (selections.size() == undoCount) {
                        run.workload.setPaused(true);
                    }
                });
                int center = SimulationSettings.WORLD_SIDE_CHUNKS / 2;
                selections.add(
                        switch (choices.random().nextInt(3)) {
                            case 0 -> UndoSelection.ofPlayers(List.of(choices.drawElement(PLAYER_IDS.subList(0, 3))));
                            case 1 ->
                                UndoSelection.ofAuthors(
                                        List.of(), List.of(EntityPlugin.ACTION_ID, EntityPlugin.LOGOUT_RULE_ID));
                            default -> UndoSelection.ofArea(new ChunkRectangle(center, center - 1, 1, 2));
                        });
                run.attemptUndo(selections.getLast());
            }
            run.stopFaults();
            run.workload.stopPlayers();
            run.entities.finishOperations();
            // An interrupted undo leaves its pauses.
            selections.forEach(run.operator::revertEdits);
            run.entities.stopMobs();
            run.assertInvariantsHold();
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("undo.seedCount", 2));
    }

    private static final class Run implements AutoCloseable {
        final Simulation simulation;
        final SimulatedCluster cluster;
        final RunEvidence evidence;
        final EntityWorkload entities;
        final Workload workload;
        final UndoOperator operator;
        final FaultSchedule faults;

        Run(long seed) {
            simulation = new Simulation(seed);
            cluster = new SimulatedCluster(simulation, SimulationSettings.DEFAULTS, ServerAssembly::new);
            evidence = new RunEvidence(cluster);
            entities = EntityWorkload.createForUndos(cluster);
            simulation.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(10));
            cluster.startNodes();
            operator = new UndoOperator(cluster);
            workload = new Workload(cluster, evidence.getHistory(), Optional.of(entities));
            faults = new FaultSchedule(cluster);
        }

        Map<String, Object> readContents() {
            return operator.readContents(PLAYER_IDS.stream().mapToLong(Long::longValue));
        }

        void attemptUndo(UndoSelection selection) {
            try {
                operator.revertEdits(selection);
            } catch (UndoException _) {
                // A later command resumes.
            }
        }

        void stopFaults() {
            faults.stopFaults();
            faults.startPendingComparison();
            cluster.waitUntilServing();
            cluster.waitUntilReplicated();
        }

        void assertInvariantsHold() {
            simulation.runFor(Duration.ofSeconds(5));
            workload.recordFinalViews();
            CheckResult result = evidence.verifyRun();
            assertThat(result.violations())
                    .allMatch(violation -> faults.getUndecidableInvariants().contains(violation.invariant()));
            assertThat(result.statistics()).containsKeys("reverted_edit_count", "entity_crossing_count");
        }

        @Override
        public void close() {
            evidence.close();
        }
    }
}
