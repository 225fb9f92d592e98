package dev.wildhearth.simulator.schematic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.schematic.ImportPlan;
import dev.wildhearth.schematic.ImportProgress;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.Workload;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.imports.ChunkImport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Imports replace the ground under a town while its players edit and view those chunks, and nodes fail. */
class ImportFaultTest {
    private static final int IMPORT_COUNT = 6;
    private static final int ATTEMPT_COUNT = 3;
    private static final int CENTER = SimulationSettings.WORLD_SIDE_CHUNKS * BlockPosition.CHUNK_SIDE / 2;
    private static final int FIRST_LAYER = 31;
    private static final ItemStack COINS = ItemStack.of(30_000, 40);
    private static final ItemStack RELIC = new ItemStack(30_001, 1, 1);

    @ParameterizedTest
    @MethodSource("listSeeds")
    void importsEachChunkOnceThroughFaultsAndInterruptions(long seed) {
        var simulation = new Simulation(seed);
        var cluster = new SimulatedCluster(simulation, SimulationSettings.DEFAULTS, ServerAssembly::new);
        try (var evidence = new RunEvidence(cluster)) {
            simulation.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(10));
            cluster.startNodes();
            var operator = new ImportOperator(cluster);
            var workload = new Workload(cluster, evidence.getHistory());
            workload.startPlayers();
            List<ImportPlan> plans = IntStream.range(0, IMPORT_COUNT)
                    .mapToObj(ImportFaultTest::createPlan)
                    .toList();
            var faults = new FaultSchedule(cluster);
            faults.startFaults();
            for (ImportPlan plan : plans) {
                for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                    CompletableFuture<ImportProgress> result = operator.startImport(plan);
                    simulation.runFor(cluster.getChoices().drawDuration(20, attempt == 0 ? 300 : 4000));
                    result.cancel(false);
                }
            }
            faults.stopFaults();
            faults.startPendingComparison();
            cluster.waitUntilServing();
            cluster.waitUntilReplicated();
            for (ImportPlan plan : plans) {
                assertThat(operator.runImport(plan).countFinishedChunks())
                        .isEqualTo(plan.chunks().size());
            }
            workload.stopPlayers();
            workload.checkProgress();

            var reader = new UndoOperator(cluster);
            plans.getFirst()
                    .chunks()
                    .forEach(chunk -> assertContents((Chunk) reader.readResource(chunk.chunkId()), chunk));
            workload.recordFinalViews();
            CheckResult result = evidence.verifyRun();
            assertThat(result.violations())
                    .allMatch(violation -> faults.getUndecidableInvariants().contains(violation.invariant()));
            assertThat(result.statistics())
                    .containsEntry(
                            "imported_chunk_count",
                            (long) IMPORT_COUNT * plans.getFirst().chunks().size());
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(Long.getLong("import.firstSeed", 1), Long.getLong("import.lastSeed", 4));
    }

    /** Import {@code number} fills one layer of 4 by 4 chunks, those at its edges in part, and has one chest in each. */
    private static ImportPlan createPlan(int number) {
        int y = FIRST_LAYER + number;
        return ImportOperator.createPlan(
                "layer-" + number,
                new BlockPosition(CENTER - 24, y, CENTER - 24),
                new BlockPosition(CENTER + 24, y, CENTER + 24),
                blockIndex -> selectBlockType(number, blockIndex),
                _ -> List.of(
                        new Mutation.SetContainer(getChestIndex(number), Optional.of(new ContainerSpec(4, 64, 0))),
                        new Mutation.SetSlot(getChestIndex(number), 0, COINS),
                        new Mutation.SetSlot(getChestIndex(number), 1, RELIC)));
    }

    private static void assertContents(Chunk chunk, ChunkImport firstImport) {
        var uniqueIds = new ArrayList<Long>();
        for (int number = 0; number < IMPORT_COUNT; number++) {
            Container chest = chunk.getContainer(getChestIndex(number));
            assertThat(chest.getSlots()).hasSize(2).startsWith(COINS);
            uniqueIds.add(chest.getSlot(1).uniqueId());
            for (int blockIndex = FIRST_LAYER << 8; blockIndex < (FIRST_LAYER + 1) << 8; blockIndex++) {
                int layerIndex = blockIndex + (number << 8);
                assertThat(chunk.getBlock(layerIndex) == selectBlockType(number, layerIndex))
                        .as("chunk=%s blockIndex=%d", chunk.getId(), layerIndex)
                        .isEqualTo(firstImport.box().contains(blockIndex));
            }
        }
        assertThat(uniqueIds).doesNotHaveDuplicates().doesNotContain(0L, RELIC.uniqueId());
    }

    private static int selectBlockType(int number, int blockIndex) {
        return 100 + 10 * number + blockIndex % 7;
    }

    private static int getChestIndex(int number) {
        return new BlockPosition(8, FIRST_LAYER + number, 8).getBlockIndex();
    }
}
