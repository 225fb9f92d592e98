package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static dev.wildhearth.simulator.ScriptedWorld.createPump;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.schematic.ImportOperator;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.JournalEntry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos of a range of which the audit trail lacks a part. */
class UndoCoverageTest {
    private static final BlockPosition SAND_POSITION = createPosition(4);
    private static final BlockPosition WALL = createPosition(6);

    @Test
    void keepsABlockThatDeletedBlockUpdatesMayHaveWritten() {
        try (var world = new ScriptedWorld(createSettings())) {
            world.saveEdit(
                    OWNER_ID,
                    transaction -> List.of(WALL, moveUp(-1), moveUp(-2))
                            .forEach(position -> transaction.setBlock(position, STONE)));
            world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(WALL, AIR));
            world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(SAND_POSITION, NaturalBlocks.SAND));
            world.saveEdit(OWNER_ID, transaction -> transaction.setBlock(moveUp(-1), AIR));
            world.saveEdit(OWNER_ID, transaction -> transaction.setBlock(moveUp(3), NaturalBlocks.SAND));
            world.cluster.runMillis(5000);
            evictMachineSteps(world);

            UndoReport report = world.revertThief();

            assertThat(world.readBlocks(List.of(SAND_POSITION, WALL))).containsExactly(NaturalBlocks.SAND, STONE);
            assertThat(report.conflicts())
                    .map(UndoReport.ConflictTotal::kind)
                    .containsExactly(Conflict.Kind.NOT_RECORDED);
            assertThat(report.trimmedUntil()).isNotNull();
        }
    }

    @Test
    void keepsAnImportWhoseRecordIsDeleted() {
        try (var world = new ScriptedWorld(createSettings())) {
            BlockPosition chest = world.createChest(5, GOLD, 0);
            BlockPosition outerWall = createPosition(9);
            world.grantItems(THIEF_ID, GOLD, 20);
            world.saveEdit(
                    OWNER_ID,
                    transaction -> List.of(WALL, outerWall).forEach(position -> transaction.setBlock(position, STONE)));
            world.saveEdit(
                    THIEF_ID,
                    transaction -> List.of(WALL, outerWall).forEach(position -> transaction.setBlock(position, AIR)));
            world.depositItems(THIEF_ID, chest, GOLD, 20);
            int key = chest.getBlockIndex();
            new ImportOperator(world.cluster.servers)
                    .runImport(ImportOperator.createPlan(
                            "town",
                            chest,
                            WALL,
                            _ -> AIR,
                            _ -> List.of(
                                    new Mutation.SetContainer(
                                            key, Optional.of(new ContainerSpec(4, 64, ContainerSpec.NO_OWNER))),
                                    new Mutation.SetSlot(key, 0, ItemStack.of(GOLD, 50)))));
            evictMachineSteps(world);

            assertThat(world.revertThief().trimmedUntil()).isNotNull();

            assertThat(world.readBlocks(List.of(WALL, outerWall))).containsExactly(AIR, STONE);
            assertThat(world.countItems(chest, GOLD)).isEqualTo(50);
        }
    }

    /** The theft follows the push if {@code isPushedFirst}, so the selected range then has no motion. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsACartWhoseCrossingsAreDeleted(boolean isPushedFirst) {
        try (var world = new ScriptedWorld(createSettings())) {
            var actions = new DropActions(world);
            BlockPosition start = DropActions.POSITION;
            long cartId = actions.buildCart(OWNER_ID, start);
            long otherCartId = actions.buildCart(OWNER_ID, start);
            BlockPosition end = createPosition(isPushedFirst ? 60 : 200);
            Runnable push = () -> world.saveEdit(
                    OWNER_ID,
                    transaction -> transaction.getEntity(cartId, start).moveTo(EntityPosition.ofBlock(end), 200));
            world.saveEdit(
                    ADMIN_ID,
                    transaction -> ScriptedWorld.createItems(
                            transaction, transaction.getEntity(cartId, start).getContainer(), GOLD, 40));
            if (isPushedFirst) {
                push.run();
            }
            world.saveEdit(
                    THIEF_ID,
                    transaction -> transaction
                            .getEntity(cartId, start)
                            .getContainer()
                            .moveItems(ItemStack.of(GOLD, 40), transaction.getActorInventory()));
            if (!isPushedFirst) {
                push.run();
            }
            world.cluster.runMillis(25_000);
            // A departure removes the older ones of its chunk.
            world.saveEdit(
                    OWNER_ID,
                    transaction -> transaction
                            .getEntity(otherCartId, start)
                            .teleportTo(EntityPosition.ofBlock(createPosition(20))));
            evictMachineSteps(world);

            assertThat(world.revertThief().conflicts()).isEmpty();

            assertThat(world.countItems(THIEF_ID, GOLD)).isZero();
        }
    }

    @Test
    void rangeAfterTheDeletedRecordsOfAnIdlePartitionIsComplete() {
        try (var world = new ScriptedWorld(createSettings())) {
            world.saveEdit(OWNER_ID, transaction -> transaction.setBlock(SAND_POSITION, NaturalBlocks.SAND));
            world.cluster.runMillis(20_000);
            evictMachineSteps(world);
            UndoSelection selection = world.selectChunk(SAND_POSITION);

            assertThat(findTrimmedUntil(world, selection)).isPresent();
            assertThat(findTrimmedUntil(
                            world, selection.withTimeRange(world.cluster.servers.getClockMillis(), Long.MAX_VALUE)))
                    .isEmpty();
        }
    }

    @Test
    void rangeBeforeTheRestoreOfAWorldIsIncomplete() {
        WorldSettings original = SimulationSettings.DEFAULTS.world();
        var restored = new WorldSettings(
                original.seed(), original.generatorVersion(), original.sideChunks(), original.partitionCount(), 1, 2);
        try (var world = new ScriptedWorld()) {
            // Only the command knows the generation, because simulated stores cannot load a backup.
            var undo = new Undo(new UndoClients(
                    world.cluster.servers.startClientHost(),
                    restored,
                    result -> world.cluster.waitUntil(result::isDone)));

            assertThat(undo.previewEdits(world.selectChunk(WALL), _ -> {}).trimmedUntil())
                    .isNotNull();
        }
    }

    @Test
    void revertsNothingBeforeUnconfirmedRecords() {
        try (var world = new ScriptedWorld(createOutageSettings())) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            BlockPosition targetChest = world.createChest(findXInOtherPartition(world, chest), GOLD, 0);
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
            ClusterNode stoppedStore = runWithUnconfirmedRecords(world, () -> {
                world.depositItems(THIEF_ID, targetChest, GOLD, 6);
                // The log drops these records, and the second store fetches them from a peer.
                world.saveEdit(
                        ADMIN_ID,
                        transaction -> transaction.getChunkData(targetChest).setValue("padding", new byte[200_000]));
            });

            Throwable failure = catchThrowable(world::revertThief);
            stoppedStore.ensureRunning();
            world.cluster.servers.waitUntilReplicated();
            world.cluster.runMillis(30_000);
            world.revertThief();

            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
            assertThat(failure).isInstanceOf(UndoException.class).hasMessageContaining("unavailable store");
        }
    }

    /** The last omission of each partition is a permanent deletion, which must not hide the unconfirmed records before it. */
    @Test
    void revertsNothingBeforeUnconfirmedRecordsThatPrecedeADeletion() {
        try (var world = new ScriptedWorld(
                createSettings(300 << 10).withCommitLog(createOutageSettings().commitLog()))) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            BlockPosition targetChest = world.createChest(findXInOtherPartition(world, chest), GOLD, 0);
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
            ClusterNode stoppedStore = runWithUnconfirmedRecords(world, () -> {
                world.depositItems(THIEF_ID, targetChest, GOLD, 6);
                world.saveEdit(
                        ADMIN_ID,
                        transaction -> transaction.getChunkData(targetChest).setValue("padding", new byte[200_000]));
            });
            runPumps(world, IntStream.range(0, 8).map(index -> 128 * index + 40));

            Throwable failure = catchThrowable(world::revertThief);
            stoppedStore.ensureRunning();
            world.cluster.servers.waitUntilReplicated();
            world.cluster.runMillis(30_000);
            world.revertThief();

            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
            assertThat(failure).isInstanceOf(UndoException.class).hasMessageContaining("unavailable store");
        }
    }

    @Test
    void revertsNothingIfRecordsAreConfirmedAfterTheScan() {
        try (var world = new ScriptedWorld(createOutageSettings())) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            BlockPosition targetChest = world.createChest(findXInOtherPartition(world, chest), GOLD, 0);
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
            runWithUnconfirmedRecords(world, () -> {
                world.depositItems(THIEF_ID, targetChest, GOLD, 6);
                world.saveEdit(
                        ADMIN_ID,
                        transaction -> transaction.getChunkData(targetChest).setValue("padding", new byte[200_000]));
            });
            // The second scan reads the deposit's other delta.
            Undo undo = createUndo(world, scanCount -> {
                if (scanCount == 2) {
                    restartStores(world);
                }
            });

            Throwable failure = catchThrowable(() -> undo.revertEdits(world.selectPlayer(THIEF_ID), _ -> {}));
            world.revertThief();

            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
            assertThat(failure).isInstanceOf(UndoException.class).hasMessageContaining("confirmed audit records");
        }
    }

    /** Every store answers some time before the records are confirmed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertsNothingWhileAReturnedStoreConfirmsRecords(boolean deletesLaterRecords) {
        try (var world = new ScriptedWorld(
                createSettings(300 << 10).withCommitLog(createOutageSettings().commitLog()))) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            BlockPosition targetChest = world.createChest(findXInOtherPartition(world, chest), GOLD, 0);
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
            ClusterNode stoppedStore = runWithUnconfirmedRecords(world, () -> {
                world.depositItems(THIEF_ID, targetChest, GOLD, 6);
                world.saveEdit(
                        ADMIN_ID,
                        transaction -> transaction.getChunkData(targetChest).setValue("padding", new byte[200_000]));
            });
            if (deletesLaterRecords) {
                runPumps(world, IntStream.range(0, 8).map(index -> 128 * index + 40));
            }

            // Both other stores fetch from the first, and each needs the other for its confirmation.
            ClusterNode otherStore =
                    world.cluster.servers.getNodes(Role.CHUNKSTORE).get(1);
            world.cluster.simulation.getNetwork().partition(List.of(otherStore.getId()), List.of(stoppedStore.getId()));
            stoppedStore.setRows(new MemoryRowStore());
            stoppedStore.ensureRunning();
            world.cluster.runMillis(20_000);

            Throwable failure = catchThrowable(world::revertThief);
            world.cluster.simulation.getNetwork().heal();
            restartStores(world);
            world.revertThief();

            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
            assertThat(failure).isInstanceOf(UndoException.class).hasMessageContaining("must confirm");
        }
    }

    /** The scans after the search for the edits read the journal and the later changes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void finishesAfterOneScanOmitsUnconfirmedRecords(int completeScanCount) {
        try (var world = new ScriptedWorld(createOutageSettings())) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            BlockPosition targetChest = world.createChest(findXInOtherPartition(world, chest), GOLD, 0);
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
            List<ClusterNode> stores = world.cluster.servers.getNodes(Role.CHUNKSTORE);
            world.cluster.runMillis(5000);
            stores.get(1).crashProcess();
            world.saveEdit(THIEF_ID, transaction -> {
                transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 6), transaction.getContainer(targetChest));
                transaction.getChunkData(targetChest).setValue("balance", new byte[] {6});
            });
            world.saveEdit(
                    ADMIN_ID,
                    transaction -> transaction.getChunkData(targetChest).setValue("padding", new byte[200_000]));
            world.cluster.runMillis(10_000);
            Undo undo = createUndo(world, scanCount -> {
                if (scanCount == completeScanCount) {
                    stores.get(2).crashProcess();
                    stores.get(1).ensureRunning();
                    world.cluster.runMillis(10_000);
                } else if (scanCount == completeScanCount + 1) {
                    restartStores(world);
                }
            });

            Throwable failure = catchThrowable(() -> undo.revertEdits(world.selectPlayer(THIEF_ID), _ -> {}));
            restartStores(world);

            assertThat(world.revertThief().conflicts())
                    .as("failure=%s", failure)
                    .isEmpty();
            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
        }
    }

    private static void restartStores(ScriptedWorld world) {
        world.cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::ensureRunning);
        world.cluster.servers.waitUntilReplicated();
        world.cluster.runMillis(30_000);
    }

    /** Returns an undo that calls {@code onScanEnd} with the number of its scans so far. */
    private static Undo createUndo(ScriptedWorld world, IntConsumer onScanEnd) {
        var scanCount = new AtomicInteger();
        return new Undo(new UndoClients(
                world.cluster.servers.startClientHost(),
                world.cluster.servers.getSettings().world(),
                result -> {
                    world.cluster.simulation.waitUntil(result::isDone, Duration.ofMinutes(5));
                    if (result.state() == Future.State.SUCCESS && result.resultNow() instanceof AuditScan.Coverage) {
                        onScanEnd.accept(scanCount.incrementAndGet());
                    }
                }));
    }

    /** With a negative step, the time omits a theft. With a positive one, it selects the older withdrawal. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void refusesATimeOnWhichClocksDisagree(int hourCount) {
        try (var world = new ScriptedWorld(SimulationSettings.DEFAULTS.withWorkerCount(1))) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            withdrawWithClockError(world, chest, Math.max(0, hourCount));
            world.grantItems(OWNER_ID, GOLD, 1);
            world.cluster.runMillis(10_000);
            world.startSelection();
            long startMillis = world.cluster.servers.getClockMillis();
            world.cluster.runMillis(10_000);
            world.withdrawItems(THIEF_ID, chest, GOLD, 1);
            withdrawWithClockError(world, chest, Math.min(0, hourCount));
            long lastPosition = world.fetchLogPosition();
            world.withdrawItems(THIEF_ID, chest, GOLD, 1);

            assertThat(catchThrowable(() -> world.operator.revertEdits(
                            UndoSelection.ofPlayers(List.of(THIEF_ID)).withTimeRange(startMillis, Long.MAX_VALUE))))
                    .isInstanceOf(UndoException.class)
                    .hasMessageContaining("clocks disagree");

            assertThat(world.countItems(chest, GOLD)).isEqualTo(6);
            world.operator.revertEdits(world.selectPlayer(THIEF_ID).withLastPosition(lastPosition));
            assertThat(world.countItems(chest, GOLD)).isEqualTo(8);
        }
    }

    private static void withdrawWithClockError(ScriptedWorld world, BlockPosition chest, int hourCount) {
        var clock = world.cluster
                .servers
                .getNodes(Role.WORKER)
                .getFirst()
                .getMachine()
                .getClock();
        clock.stepWallClock(Duration.ofHours(hourCount));
        world.withdrawItems(THIEF_ID, chest, GOLD, 1);
        clock.stepWallClock(Duration.ofHours(-hourCount));
    }

    @Test
    void revertsEditsAfterUnconfirmedRecords() {
        try (var world = new ScriptedWorld(createOutageSettings())) {
            BlockPosition chest = world.createChest(4, GOLD, 10);
            runWithUnconfirmedRecords(
                    world,
                    () -> world.saveEdit(
                            ADMIN_ID,
                            transaction -> transaction.getChunkData(chest).setValue("padding", new byte[200_000])));
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);

            assertThat(world.revertThief().trimmedUntil()).isNotNull();

            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
        }
    }

    @Test
    void revertsEditsBeforeDeletedRecordsWhileAStoreIsDown() {
        try (var world = new ScriptedWorld(createSettings())) {
            BlockPosition chest = world.createChest(20, GOLD, 10);
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
            evictMachineSteps(world);
            world.cluster.servers.getNodes(Role.CHUNKSTORE).getFirst().crashProcess();

            assertThat(world.revertThief().trimmedUntil()).isNotNull();

            assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
        }
    }

    /** Runs {@code edits} while one store is down, and restarts it after another has crashed. Returns the latter. */
    private static ClusterNode runWithUnconfirmedRecords(ScriptedWorld world, Runnable edits) {
        List<ClusterNode> stores = world.cluster.servers.getNodes(Role.CHUNKSTORE);
        world.cluster.runMillis(5000);
        stores.get(1).crashProcess();
        edits.run();
        world.cluster.runMillis(10_000);
        stores.get(2).crashProcess();
        stores.get(1).ensureRunning();
        world.cluster.runMillis(10_000);
        return stores.get(2);
    }

    /** Returns the x of a chunk whose partition has neither {@code position}, the thief nor the undo journal. */
    private static int findXInOtherPartition(ScriptedWorld world, BlockPosition position) {
        WorldSettings settings = world.cluster.servers.getSettings().world();
        List<Integer> excludedPartitions = Stream.of(
                        position.getChunkId(), ResourceId.ofPlayer(THIEF_ID), JournalEntry.RESOURCE_ID)
                .map(settings::getPartition)
                .toList();
        return IntStream.range(1, 8)
                .map(index -> 128 * index + 4)
                .filter(x -> !excludedPartitions.contains(
                        settings.getPartition(createPosition(x).getChunkId())))
                .findFirst()
                .orElseThrow();
    }

    private static SimulationSettings createOutageSettings() {
        CommitLogSettings defaults = SimulationSettings.DEFAULTS.commitLog();
        return createSettings(SimulationSettings.DEFAULTS.world(), SimulationSettings.DEFAULTS.chunkStore())
                .withCommitLog(new CommitLogSettings(
                        64 << 10, defaults.storeReplacementTimeout(), defaults.maxConcurrentMoves()));
    }

    private static Optional<String> findTrimmedUntil(ScriptedWorld world, UndoSelection selection) {
        return Optional.ofNullable(
                world.operator.undo.previewEdits(selection, _ -> {}).trimmedUntil());
    }

    /** Runs pumps in every partition but that of {@link #SAND_POSITION}. */
    private static void evictMachineSteps(ScriptedWorld world) {
        WorldSettings settings = world.cluster.servers.getSettings().world();
        int sandPartition = settings.getPartition(SAND_POSITION.getChunkId());
        runPumps(
                world,
                IntStream.range(1, 8)
                        .map(index -> 128 * index + 4)
                        .filter(x -> settings.getPartition(createPosition(x).getChunkId()) != sandPartition));
    }

    private static void runPumps(ScriptedWorld world, IntStream pumpXs) {
        for (int x : pumpXs.toArray()) {
            BlockPosition source = world.createChest(x, GOLD, 256);
            BlockPosition target = world.createChest(x + 1, GOLD, 0);
            world.saveEdit(ADMIN_ID, transaction -> transaction.setMachine(source, createPump(source, target)));
        }
        world.cluster.runMillis(30_000);
    }

    private static BlockPosition moveUp(int blockCount) {
        return new BlockPosition(SAND_POSITION.x(), SAND_POSITION.y() + blockCount, SAND_POSITION.z());
    }

    private static SimulationSettings createSettings() {
        return createSettings(16 << 10);
    }

    private static SimulationSettings createSettings(long auditBytes) {
        return createSettings(
                SimulationSettings.DEFAULTS.world(),
                new ChunkStoreSettings(
                        64 << 20, 1 << 20, Duration.ofMillis(500), 512, auditBytes, Duration.ofDays(30), 64 << 20, 1));
    }

    private static SimulationSettings createSettings(WorldSettings world, ChunkStoreSettings chunkStore) {
        SimulationSettings defaults = SimulationSettings.DEFAULTS;
        return new SimulationSettings(
                3,
                3,
                1,
                world,
                defaults.consensus(),
                defaults.lock(),
                defaults.commitLog(),
                chunkStore,
                defaults.worker(),
                defaults.gateway());
    }
}
