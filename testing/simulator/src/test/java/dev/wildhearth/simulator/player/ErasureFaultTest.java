package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.cluster.edit.ErasureClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.cluster.UpgradeOperator;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.EntityWorkload;
import dev.wildhearth.simulator.workload.Workload;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Erases players who keep playing, trading and logging in, under random faults, undos and an upgrade. */
class ErasureFaultTest {
    @ParameterizedTest
    @MethodSource("listSeeds")
    void erasesPlayersAndConservesAllOtherItems(long seed) {
        var simulation = new Simulation(seed);
        boolean hasUpgrade = seed % 2 == 0;
        SimulatedCluster cluster = createCluster(simulation, hasUpgrade);
        Optional<UpgradeOperator> upgrade = hasUpgrade ? Optional.of(new UpgradeOperator(cluster)) : Optional.empty();
        try (var evidence = new RunEvidence(cluster)) {
            EntityWorkload entities = EntityWorkload.createForUndos(cluster);
            cluster.startNodes();
            var workload = new Workload(cluster, evidence.getHistory(), Optional.of(entities));
            var faults = new FaultSchedule(cluster);
            var operator = new UndoOperator(cluster);
            NodeContext admin = cluster.startClientHost();
            var erasures = new ErasureClient(admin, new PlacementClient(admin));
            List<Long> targetIds =
                    workload.getPlayerIds().stream().skip(1).limit(2).toList();
            var confirmedIds = new HashSet<Long>();
            workload.startPlayers();
            faults.startFaults();
            upgrade.ifPresent(UpgradeOperator::startOperations);
            for (long playerId : targetIds) {
                simulation.schedule(cluster.getChoices().drawDuration(2000, 9000), () -> {
                    workload.expectErasure(playerId);
                    repeatErasure(simulation, erasures, playerId, confirmedIds);
                });
            }

            simulation.runFor(Duration.ofSeconds(6));
            UndoSelection selection = UndoSelection.ofAuthors(
                    List.of(), IntStream.rangeClosed(1, 20).boxed().toList());
            simulation.schedule(Duration.ofSeconds(15), () -> workload.setPaused(true));
            try {
                operator.revertEdits(selection);
            } catch (UndoException _) {
                // The next command resumes.
            }
            simulation.runFor(Duration.ofSeconds(4));
            faults.stopFaults();
            faults.startPendingComparison();
            upgrade.ifPresent(UpgradeOperator::finishUpgrade);
            cluster.waitUntil(
                    () -> confirmedIds.containsAll(targetIds),
                    () -> "erasures do not finish: confirmedIds=" + confirmedIds);
            targetIds.forEach(workload::confirmErasure);
            workload.stopPlayers();
            cluster.waitUntilServing();
            cluster.waitUntilReplicated();
            entities.finishOperations();
            operator.revertEdits(selection);
            entities.stopMobs();
            simulation.runFor(Duration.ofSeconds(5));
            workload.recordFinalViews();

            CheckResult result = evidence.verifyRun();
            assertThat(result.violations())
                    .allMatch(violation -> faults.getUndecidableInvariants().contains(violation.invariant()));
            assertThat(result.statistics()).containsKey("erasure_count");
            assertThat(operator.readErasedPlayers().playerIds()).isEqualTo(confirmedIds);
            targetIds.forEach(
                    playerId -> assertTombstone((PlayerRecord) operator.readResource(ResourceId.ofPlayer(playerId))));
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("erasure.seedCount", 2));
    }

    private static SimulatedCluster createCluster(Simulation simulation, boolean hasUpgrade) {
        if (!hasUpgrade) {
            return new SimulatedCluster(simulation, SimulationSettings.DEFAULTS, ServerAssembly::new);
        }
        simulation.setDefaultRelease(UpgradeOperator.NEW_RELEASE);
        return new SimulatedCluster(
                simulation, SimulationSettings.DEFAULTS, ServerAssembly::new, UpgradeOperator.INITIAL_VERSION);
    }

    private static void repeatErasure(
            Simulation simulation, ErasureClient erasures, long playerId, Set<Long> confirmedIds) {
        var _ = erasures.erasePlayer(playerId).whenComplete((_, failure) -> {
            if (failure == null) {
                confirmedIds.add(playerId);
            } else {
                simulation.schedule(
                        Duration.ofMillis(200), () -> repeatErasure(simulation, erasures, playerId, confirmedIds));
            }
        });
    }

    private static void assertTombstone(PlayerRecord player) {
        assertThat(player.isErased()).isTrue();
        assertThat(player.hasLoggedIn()).isFalse();
        assertThat(player.getInventory().getSlots()).allMatch(ItemStack::isEmpty);
        assertThat(player.getCustomData().keySet())
                .allMatch(key -> key.startsWith(Ban.KEY_PREFIX) || key.startsWith("wildhearth/quota/"));
    }
}
